package lodging

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/clock"
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A stream's first entry is its disk's record. Each of the others is a run of records, with a length before each.

// Cursor is how much of an account a stand-in or the peer has.
type Cursor struct {
	Last ledger.Position // of the lines
	// Bodies may be less, as a lagging peer confirms lines before it has their bodies.
	Bodies uint64
}

// Code implements codec.Record.
func (c *Cursor) Code(coder *codec.Coder) {
	codec.Nested(coder, 1, &c.Last)
	codec.Int(coder, 2, &c.Bodies)
}

// Stretch is a part of an account's log.
type Stretch struct {
	Lines   merge.Lodgment
	Deleted []ledger.Binned // the mail that those leave out
	Bodies  []mailbox.ContentID
	Next    Cursor
	More    bool
	Safe    bool         // the peer has all of the account
	Ticket  store.Ticket // nothing but the bodies may leave before this is durable
}

// record has one of these groups of fields.
type record struct {
	account string
	lines   merge.Lodgment
	cursor  Cursor // what the stream and those before it have of the account, with these lines if there are any
	deleted []ledger.Binned

	content mailbox.ContentID
	part    []byte // of the body's record in a segment
	offset  int64
	more    bool

	clock *clock.Record

	memo []byte

	entry uint64 // the one that it was read from; not coded
}

func (r *record) Code(c *codec.Coder) {
	codec.String(c, 1, &r.account)
	codec.Nested(c, 2, &r.lines)
	codec.Nested(c, 3, &r.cursor)
	codec.Array(c, 4, r.content[:])
	codec.Bytes(c, 5, &r.part)
	codec.Int(c, 6, &r.offset)
	codec.Bool(c, 7, &r.more)
	codec.Optional(c, 8, &r.clock)
	codec.Bytes(c, 9, &r.memo)
	codec.List(c, 10, &r.deleted)
}

const lengthBytes = 4

func appendRecord(entry []byte, r *record) []byte {
	start := len(entry) + lengthBytes
	entry = codec.Append(append(entry, 0, 0, 0, 0), r)
	binary.BigEndian.PutUint32(entry[start-lengthBytes:], uint32(len(entry)-start))
	return entry
}

func eachRecord(entry []byte, visit func(r *record, size int) error) error {
	for len(entry) > 0 {
		if len(entry) < lengthBytes || int64(binary.BigEndian.Uint32(entry)) > int64(len(entry)-lengthBytes) {
			return codec.ErrMalformed
		}
		end := lengthBytes + int(binary.BigEndian.Uint32(entry))
		var r record
		if codec.Decode(entry[lengthBytes:end], &r) != nil || strings.ContainsRune(r.account, 0) {
			return codec.ErrMalformed
		}
		if err := visit(&r, end); err != nil {
			return err
		}
		entry = entry[end:]
	}
	return nil
}

// note is what a keeper lists beside a stream.
type note struct {
	seq     uint64 // how far the run has durably got
	highest uint32 // see protocol.Disk
	mail    bool   // the stream has lines or bodies
	cursors uint64 // the entries from this one on name every account's cursor
	serial  uint64 // the stream's place among those of its run
	written int64  // when, in Unix seconds
	lacks   bool   // some bodies that its cursors cover are not in it
	memos   uint64 // no entry from this one on has any; 0 in a stream of 1.3.0
	cut     bool   // see cutshort.go
	rest    remainder
}

func (n *note) Code(c *codec.Coder) {
	codec.Int(c, 1, &n.seq)
	codec.Int(c, 2, &n.highest)
	codec.Bool(c, 3, &n.mail)
	codec.Int(c, 4, &n.cursors)
	codec.Int(c, 5, &n.serial)
	codec.Int(c, 6, &n.written)
	codec.Bool(c, 7, &n.lacks)
	codec.Int(c, 8, &n.memos)
	codec.Bool(c, 9, &n.cut)
	codec.String(c, 10, &n.rest.stream)
	codec.Int(c, 11, &n.rest.length)
}

// headEpochs keeps a head within standin.MaxHead, however often a side has been started.
const headEpochs = 1000

func encodeHead(d protocol.Disk) []byte {
	d.Epochs = d.Epochs[max(0, len(d.Epochs)-headEpochs):]
	d.PeerEpochs, d.PeerEnds, d.Silences = d.PeerEpochs[max(0, len(d.PeerEpochs)-1):], nil, nil
	return codec.Append(nil, &d)
}

func newStreamName(side mailbox.Side) string { return fmt.Sprintf("%v-%016x", side, rand.Uint64()) }

// stream is one that a keeper lists.
type stream struct {
	standin.Info
	side mailbox.Side
	// head has the last position that the stream has noted. It is nil if the stream is locked, or damaged there.
	head *protocol.Disk
	note note
}

func parseStream(info standin.Info) (s stream, isSides bool) {
	s.Info = info
	if strings.HasPrefix(info.Stream, mailbox.B.String()+"-") {
		s.side = mailbox.B
	} else if !strings.HasPrefix(info.Stream, mailbox.A.String()+"-") {
		return s, false
	}
	var head protocol.Disk
	if codec.Decode(info.Head, &head) == nil && len(head.Epochs) > 0 && head.Side == s.side && codec.Decode(info.Note, &s.note) == nil {
		head.Position().Seq, head.Highest = max(head.Position().Seq, s.note.seq), s.note.highest
		s.head = &head
	}
	return s, true
}

func list(ctx context.Context, k standin.Keeper, patience time.Duration) (streams []stream, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	infos, err := k.List(ctx)
	for _, info := range infos {
		if s, ok := parseStream(info); ok {
			streams = append(streams, s)
		}
	}
	return streams, err
}

func drop(ctx context.Context, k standin.Keeper, s *stream) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	return k.Drop(ctx, s.Stream, s.Length)
}

// isIn reports whether a data folder with these runs has all that the stream has. One that was rebuilt only says that it has all of an epoch.
func (s *stream) isIn(runs protocol.History) bool {
	at := s.head.Position()
	reached := runs.Reached(at.Epoch)
	return reached >= at.Seq && reached != math.MaxUint64
}

// compareAge orders the streams of one disk, and any others by the time of day.
func compareAge(a, b stream) int {
	switch {
	case a.head == nil || b.head == nil:
	case a.head.Position().Epoch == b.head.Position().Epoch:
		return int(a.note.serial) - int(b.note.serial)
	case b.head.Epochs.Reached(a.head.Position().Epoch) > 0:
		return -1
	case a.head.Epochs.Reached(b.head.Position().Epoch) > 0:
		return 1
	}
	return int(a.note.written - b.note.written)
}

// Witnessed returns what third machines know of a side's runs, for protocol.Disk.HearLodged. It waits for so long at most.
func Witnessed(machines []Place, side mailbox.Side, patience time.Duration) (heads []protocol.Disk) {
	answers := make(chan []stream, len(machines))
	for _, p := range machines {
		go func() {
			streams, _ := list(context.Background(), p.Keeper, patience) // the side goes on asking once it runs
			answers <- streams
		}()
	}
	for late := time.After(patience); len(machines) > 0; machines = machines[1:] {
		select {
		case streams := <-answers:
			for _, s := range streams {
				if s.head != nil && s.side == side {
					heads = append(heads, *s.head)
				}
			}
		case <-late:
			return heads
		}
	}
	return heads
}
