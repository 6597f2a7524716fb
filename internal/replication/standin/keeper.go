// Package standin keeps what a side lodges while its peer is away, so that the loss of that side's disk loses nothing.
//
// A Keeper holds streams of entries, and knows nothing of what they mean. A Folder keeps them on a disk, a Client in a
// Service on another machine, and Seal hides them from either.
package standin

import (
	"context"
	"errors"
	"fmt"
	"regexp"
)

// A Keeper is safe for many goroutines. A call to a Folder whose disk hangs may outlast its context.
type Keeper interface {
	// Begin appends a batch, and wait returns nil once that is durable. Batches take effect in the order in which their
	// calls of Begin return, so the next may be begun before the last has been waited for. Call wait once, from any
	// goroutine. The batch's bytes are the caller's again when Begin returns.
	//
	// After a LengthError, ErrFull or ErrDropped none of the batch is there. After any other error all of it may be.
	Begin(ctx context.Context, b Batch) (wait func() error)
	// List returns the streams in the order of their names, dropped ones too. It tells only of what is durable.
	List(ctx context.Context) ([]Info, error)
	// Read visits the durable entries from an index on. An entry's bytes last until visit returns. It passes over entries
	// that are damaged, and then ends with ErrDamaged.
	Read(ctx context.Context, stream string, from uint64, visit func(index uint64, entry []byte) error) error
	// Drop frees a stream's entries, if it still has that length. To drop it again is no error.
	// The head and the note stay, for the last KeptDropped streams whose names agree up to the first hyphen.
	Drop(ctx context.Context, stream string, length uint64) error
}

// Append returns once a batch is durable.
func Append(ctx context.Context, k Keeper, b Batch) error { return k.Begin(ctx, b)() }

// A Batch is appended whole or not at all. The first makes the stream, and its first entry is the stream's head.
type Batch struct {
	Stream  string // up to 64 of a-z, 0-9 and hyphens, which no other stream has ever had
	At      uint64 // the stream's length so far
	Entries [][]byte
	Note    []byte // replaces the stream's note, unless it is empty
}

// Info describes a stream.
type Info struct {
	Stream     string
	Head, Note []byte
	Length     uint64 // in entries, with the head
	Bytes      int64  // on the keeper's disk
	Dropped    bool
	// Damaged means that something durable is known to be lost. The head may then be missing, and the note an earlier one.
	Damaged bool
	// Locked means that none of our keys has sealed it, so it shows no head or note.
	Locked bool
	// OldKey means that it will be locked once the pair's older key is dropped, as the keeper has refused to take that, sealed with the new one.
	OldKey bool
}

// The limits on what a caller passes. A keeper allows for its sealing on top of them.
const (
	MaxBatch   = 8 << 20 // bytes in a batch's entries
	MaxEntries = 1 << 14 // in a batch
	MaxHead    = 64 << 10
	MaxNote    = 4 << 10

	// MaxStreams counts dropped ones too.
	MaxStreams  = 512
	KeptDropped = 32

	sealRoom   = 96 // for each entry
	maxPayload = MaxBatch + MaxNote + (MaxEntries+1)*(sealRoom+8)
)

// RefusedSuffix ends the name of a short stream in which a writer says that it has been refused. A few such may pass a full keeper's limits.
const RefusedSuffix = "-refused"

// What a keeper may answer.
var (
	ErrFull     = errors.New("the stand-in is full")
	ErrDropped  = errors.New("the stream has been dropped")
	ErrNoStream = errors.New("the stand-in has no such stream")
	ErrDamaged  = errors.New("the stream is damaged")
	ErrInvalid  = errors.New("no stand-in takes such a request")
	ErrClosed   = errors.New("the stand-in has been closed")
)

// LengthError means that a stream is not as long as the caller thought. One that isn't there has the length 0.
type LengthError struct{ Length uint64 }

func (e *LengthError) Error() string { return fmt.Sprintf("the stream has %d entries", e.Length) }

var streamName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,63}$`)

func (b *Batch) check() error {
	size := 0
	for _, e := range b.Entries {
		size += len(e)
	}
	switch {
	case !streamName.MatchString(b.Stream):
		return fmt.Errorf("%w: a stream can't be called %.80q", ErrInvalid, b.Stream)
	case len(b.Entries) > MaxEntries || size > MaxBatch+len(b.Entries)*sealRoom || len(b.Note) > MaxNote+sealRoom:
		return fmt.Errorf("%w: %d entries of %d bytes, with a note of %d", ErrInvalid, len(b.Entries), size, len(b.Note))
	case b.At == 0 && (len(b.Entries) == 0 || len(b.Entries[0]) > MaxHead+sealRoom):
		return fmt.Errorf("%w: a stream begins with a head of up to %d bytes", ErrInvalid, MaxHead)
	}
	return nil
}

func failed(err error) (wait func() error) { return func() error { return err } }

// lock is a mutex that is held while a disk or a network works. The tests' fake clock stands still for as long as
// anybody waits for a sync.Mutex.
type lock chan struct{}

func (l lock) Unlock() { <-l }

func (l lock) Lock(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
