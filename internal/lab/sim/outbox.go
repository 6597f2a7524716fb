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
}

func newOutbox() outbox {
	return outbox{copies: map[*account][][]byte{}, framed: map[*account]int{}}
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
func (s *server) recovered(acc *account) *ledger.Ledger {
	copies := make([]*ledger.Unconfirmed, s.outbox.framed[acc])
	for i := range copies {
		copies[i] = new(ledger.Unconfirmed)
		if err := codec.Decode(s.outbox.copies[acc][i], copies[i]); err != nil {
			s.w.fail(Records, "%s in %v's outbox: %v", acc.name, s.side, err)
		}
	}
	l := ledger.Open(new(memkv.KV), s.disk.Base)
	l.Recover(nil, copies, s.age(), s.timeOfDay().Unix())
	return l
}

// checkSecondCopy comes with each answer. Whatever the command has changed, and the peer has not stored, must be in the outbox.
func (r *request) checkSecondCopy() {
	if r.changed <= r.open[r.acc.index].Ledger.Stored {
		return
	}
	r.w.stats["outbox_recoveries"]++
	kept := map[uint64]mailbox.ID{}
	recovered := r.recovered(r.acc)
	recovered.Log(recovered.Stored, func(ch *ledger.Change) bool {
		if ch.Own {
			kept[ch.Seq] = ch.Message
		}
		return true
	})
	sound := ledger.Open(r.kvs[r.acc.index], 0)
	sound.Log(sound.Stored, func(ch *ledger.Change) bool {
		if ch.Seq > r.changed {
			return false
		}
		message, found := kept[ch.Seq]
		if ch.Own && (!found || message != ch.Message) {
			r.w.fail(StoredOnce, "line %d of %s on %v", ch.Seq, r.acc.name, r.side)
		}
		return true
	})
}
