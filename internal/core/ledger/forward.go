package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A forward is flags that have yet to follow their message to another account. It is listed among
// the handoffs. It is this side's own, and has a key of its own, so that it holds back no tombstone.

// noteForward is for a tombstone's departure that is being stored.
func (l *Ledger) noteForward(was, now *mailbox.Departure) {
	if now == nil || len(now.Flags) == 0 || was != nil && slices.Equal(was.Flags, now.Flags) {
		return
	}
	id := now.Forward()
	if l.Forward(id) == nil {
		l.Forwards++
		l.kv.Handoff(id, now.Account, true)
	}
	l.set(l.listKey(forwardKey, id), now)
}

// Forward returns one, or nil.
func (l *Ledger) Forward(id mailbox.ID) *mailbox.Departure {
	d := new(mailbox.Departure)
	if l.Forwards == 0 || !l.get(l.listKey(forwardKey, id), d) {
		return nil
	}
	return d
}

// EndForward drops one that is there.
func (l *Ledger) EndForward(d *mailbox.Departure) {
	l.Forwards--
	l.kv.Handoff(d.Forward(), d.Account, false)
	l.kv.Delete(l.listKey(forwardKey, d.Forward()))
}

func (l *Ledger) dropForwards() {
	l.scan(l.key(forwardKey), 0, func(key, value []byte) bool {
		d := new(mailbox.Departure)
		if l.decode(key, value, d) {
			l.EndForward(d)
		}
		return true
	})
}
