package transfer

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Bodies can cross as they are stored, so that neither end encodes them again. See journal/moving-stored-records.md.
const (
	runItem      = ".run"     // neighbours on the sender's disk, as a bodysync.Ferry packs them
	storedPrefix = ".stored-" // and a content id: one record
	maxRunSize   = 2 * body.Small
)

// SendStored writes all the bodies that are held, in the order of the disk. Only a server that says so in its outline takes them.
func (b *Bodies) SendStored(ctx context.Context, from *replica.Replica, w *Writer) error {
	var writing sync.Mutex
	ferry := from.Ferry()
	sendRun := func(parts [][]byte) error {
		var size int64
		for _, part := range parts {
			size += int64(len(part))
		}
		writing.Lock()
		defer writing.Unlock()
		return w.File(runItem, size, new(net.Buffers(parts)))
	}
	sendAlone := func(id mailbox.ContentID) error {
		record, err := ferry.Bodies.Export(id)
		writing.Lock()
		defer writing.Unlock()
		if err != nil {
			return SendBody(ctx, from, w, id, b.pins[id].Size()) // which turns to the peer
		}
		defer record.Close()
		return w.File(storedPrefix+hex.EncodeToString(id[:]), record.Size(), record)
	}
	inIndexOrder := slices.SortedFunc(maps.Keys(b.pins), func(a, b mailbox.ContentID) int { return bytes.Compare(a[:], b[:]) })
	return ferry.Pack(ctx, inIndexOrder, sendRun, sendAlone)
}

// takeRun reads a run, and returns the work of storing it.
func (b *Bodies) takeRun(to *replica.Replica, size int64, content io.Reader) (store func() error, _ error) {
	if size > maxRunSize {
		return nil, errors.New("a run of messages is too long")
	}
	return inMemory(size, content, func(packed []byte) error {
		pins, err := to.Ferry().Store(packed)
		b.Add(pins...)
		return err
	})
}

// takeStored is takeRun for one record of any length.
func (b *Bodies) takeStored(to *replica.Replica, name string, content io.Reader) (store func() error, _ error) {
	id, err := hex.DecodeString(strings.TrimPrefix(name, storedPrefix))
	if err != nil || len(id) != len(mailbox.ContentID{}) {
		return nil, errors.New("a stored message has a bad name")
	}
	bodies := to.Ferry().Bodies
	spool := bodies.Spool()
	if _, err := io.Copy(spool, content); err != nil {
		spool.Close()
		return nil, err
	}
	return func() error {
		defer spool.Close()
		pin, err := spool.Import(mailbox.ContentID(id), false)
		if err != nil {
			return err
		}
		b.Add(pin)
		return bodies.Verify(pin.Content())
	}, nil
}
