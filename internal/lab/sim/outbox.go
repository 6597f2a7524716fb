package sim

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// StoredOnce is the check of the outbox.
const StoredOnce judge.Promise = "an acknowledged change had no second copy"

// outbox is the second copy of what the peer has not confirmed. As in the server, what an earlier process wrote there doesn't count.
type outbox struct {
	copies map[*account][][]byte
	framed map[*account]int // how many of those are durable
	due    bool

	recoveries map[*account]recovery
}

// recovery is what an account's durable copies come to.
type recovery struct {
	*ledger.Ledger
	copies []*ledger.Unconfirmed
	lines  map[uint64]mailbox.ID // our own, by position
}

func newOutbox() outbox {
	return outbox{copies: map[*account][][]byte{}, framed: map[*account]int{}, recoveries: map[*account]recovery{}}
}

func (o *outbox) lacks(acc *account) bool { return len(o.copies[acc]) == 0 }

func (o *outbox) add(acc *account, w protocol.Writes) {
	if w.Copy != nil {
		o.copies[acc] = append(o.copies[acc], codec.Append(nil, w.Copy))
	}
	o.due = o.due || w.CopyDue || w.Marked
}

// sync is the outbox's part of a sync.
func (o *outbox) sync() {
	if o.due {
		o.frame()
	}
}

func (o *outbox) frame() {
	for acc, copies := range o.copies {
		o.framed[acc] = len(copies)
	}
	o.due = false
}

// recovered returns an account as it would be if nothing but the outbox could be read.
func (s *server) recovered(acc *account) recovery {
	r := s.outbox.recoveries[acc]
	unread := s.outbox.copies[acc][len(r.copies):s.outbox.framed[acc]]
	if r.Ledger != nil && len(unread) == 0 {
		return r
	}
	for _, coded := range unread {
		u := new(ledger.Unconfirmed)
		err := codec.Decode(coded, u)
		if err != nil {
			s.w.fail(Records, "%s in %v's outbox: %v", acc.name, s.side, err)
		}
		r.copies = append(r.copies, u)
	}
	l := ledger.Open(new(memkv.KV), s.disk.Base)
	l.Recover(nil, r.copies, s.age(), s.timeOfDay().Unix())
	r.Ledger, r.lines = l, make(map[uint64]mailbox.ID, l.Seq-l.Stored)
	l.Log(l.Stored, func(ch *ledger.Change) bool {
		if ch.Own {
			r.lines[ch.Seq] = ch.Message
		}
		return true
	})
	s.outbox.recoveries[acc] = r
	return r
}

// checkSecondCopy comes with each answer. Whatever the command has changed, and the peer has not stored, must be in the outbox.
func (r *request) checkSecondCopy() {
	if r.changed <= r.open[r.acc.index].Ledger.Stored {
		return
	}
	r.w.stats["outbox_recoveries"]++
	kept := r.recovered(r.acc).lines
	sound := ledger.Open(r.kvs[r.acc.index], 0)
	sound.Log(sound.Stored, func(ch *ledger.Change) bool {
		if ch.Seq > r.changed {
			return false
		}
		message, found := kept[ch.Seq]
		void := ch.AboutMessage() && !ch.Creates && !ch.Deletes && sound.Message(ch.Message) == nil &&
			sound.Doubted(ch.Message) != nil // a rebuild has set its message aside, so it never crosses
		if ch.Own && !void && (!found || message != ch.Message) {
			r.w.fail(StoredOnce, "line %d of %s on %v", ch.Seq, r.acc.name, r.side)
		}
		return true
	})
}
