package ledger

import (
	"cmp"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Promotion records which message a withdrawn number meant. It is kept for the retry
// window: for sessions that have not been told yet, and for support.
type Promotion struct {
	Place
	Message mailbox.ID
	Why     mailbox.Reason
	At      int64 // Unix seconds
	// Date and Saved are the entry's, if they are known. Another attempt at its delivery has others.
	Date, Saved int64
}

// Code implements codec.Record. The place is in the key.
func (p *Promotion) Code(c *codec.Coder) {
	codec.Array(c, 1, p.Message[:])
	codec.Int(c, 2, &p.Why)
	codec.Int(c, 3, &p.At)
	codec.Int(c, 4, &p.Date)
	codec.Int(c, 5, &p.Saved)
}

// NotePromotion keeps a Promotion until the retry window after age has ended.
func (l *Ledger) NotePromotion(p Promotion, age Age) {
	key := l.key(promotionKey, uint64(p.Folder), uint64(p.UID))
	l.set(key, &p)
	l.kv.Remind(age, key)
}

// Promoted returns the message that a withdrawn number meant, or nil.
func (l *Ledger) Promoted(f *Folder, uid mailbox.UID) *Message {
	var p Promotion
	// One that went for want of a body is Hidden's: not every command can be carried out by it.
	if !l.get(l.key(promotionKey, uint64(f.ID()), uint64(uid)), &p) || p.Why == mailbox.NoBody {
		return nil
	}
	return l.Survivor(p.Message)
}

// PromotedByPeer reports whether a number was promoted that only the peer had, so that we can't say which message it meant.
func (l *Ledger) PromotedByPeer(f *Folder, uid mailbox.UID) bool {
	var p Promotion
	return l.get(l.key(promotionKey, uint64(f.ID()), uint64(uid)), &p) && p.Message == mailbox.ID{}
}

// AsShown returns an entry under a withdrawn number of its message, with the dates that it had there.
func (l *Ledger) AsShown(f *Folder, uid mailbox.UID, e mailbox.Entry) mailbox.Entry {
	var p Promotion
	l.get(l.key(promotionKey, uint64(f.ID()), uint64(uid)), &p)
	e.UID, e.Date, e.Saved = uid, cmp.Or(p.Date, e.Date), cmp.Or(p.Saved, e.Saved)
	return e
}

// Hidden returns the message whose number went for want of its body, or nil.
func (l *Ledger) Hidden(f *Folder, uid mailbox.UID) *Message {
	var p Promotion
	if !l.get(l.key(promotionKey, uint64(f.ID()), uint64(uid)), &p) || p.Why != mailbox.NoBody {
		return nil
	}
	return l.Survivor(p.Message)
}

// Survivor returns a message or, if that has been deleted, the copy that rescued it. It returns nil if neither lives.
func (l *Ledger) Survivor(id mailbox.ID) *Message {
	m := l.Message(id)
	if m == nil || m.Gone {
		m = l.Message(id.Rescued())
	}
	if m == nil || m.Gone {
		return nil
	}
	return m
}

// Promotions returns the account's recent promotions, by place.
func (l *Ledger) Promotions() []Promotion { return l.promotions() }

// PromotionsIn returns one folder's.
func (l *Ledger) PromotionsIn(f *Folder) []Promotion { return l.promotions(uint64(f.ID())) }

func (l *Ledger) promotions(folder ...uint64) (all []Promotion) {
	l.scan(l.key(promotionKey, folder...), len(folder), func(key, value []byte) bool {
		all = append(all, Promotion{Place: Place{mailbox.FolderID(part(key, 0)), mailbox.UID(part(key, 1))}})
		return l.decode(key, value, &all[len(all)-1])
	})
	return all
}
