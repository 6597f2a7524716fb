package ledger

import (
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func (l *Ledger) entryKey(f *Folder, uid mailbox.UID) []byte {
	return l.key(EntryKey, uint64(f.ID()), uint64(uid))
}

func (l *Ledger) modSeqKey(kind byte, f *Folder, modseq mailbox.ModSeq, uid mailbox.UID) []byte {
	return l.key(kind, uint64(f.ID()), uint64(modseq), uint64(uid))
}

// Entry returns the entry with a UID.
func (l *Ledger) Entry(f *Folder, uid mailbox.UID) (e mailbox.Entry, ok bool) {
	if uid >= f.Next {
		return e, false
	}
	ok = l.get(l.entryKey(f, uid), &e)
	return e, ok
}

// Entries returns the entries with first <= UID <= last.
func (l *Ledger) Entries(f *Folder, first, last mailbox.UID) []mailbox.Entry {
	var entries []mailbox.Entry
	if f.Messages == 0 {
		return nil
	}
	l.scan(l.entryKey(f, first), 1, func(key, value []byte) bool {
		if part(key, 1) > uint64(last) {
			return false
		}
		entries = append(entries, mailbox.Entry{})
		return l.decode(key, value, &entries[len(entries)-1]) && part(key, 1) < uint64(last)
	})
	return entries
}

// Find returns the entries that have these UIDs, which ascend.
func (l *Ledger) Find(f *Folder, uids []mailbox.UID) []mailbox.Entry {
	// Stepping over a few entries is cheaper than seeking past them.
	const near = 16
	found := make([]mailbox.Entry, 0, len(uids))
	for len(uids) > 0 {
		n := 1
		for n < len(uids) && uids[n]-uids[n-1] <= near {
			n++
		}
		if n > 1 {
			for _, e := range l.Entries(f, uids[0], uids[n-1]) {
				if _, wanted := slices.BinarySearch(uids[:n], e.UID); wanted {
					found = append(found, e)
				}
			}
		} else if e, ok := l.Entry(f, uids[0]); ok {
			found = append(found, e)
		}
		uids = uids[n:]
	}
	return found
}

// PutEntry adds or replaces an entry. The caller moves the folder's high water.
func (l *Ledger) PutEntry(f *Folder, e mailbox.Entry) {
	if old, ok := l.indexedEntry(f, e.UID); ok && l.digest(&old) == l.digest(&e) {
		return // a view that stands comes back in the verdict
	} else if ok {
		l.dropEntry(f, &old)
	}
	l.set(l.entryKey(f, e.UID), &e)
	l.kv.Set(l.modSeqKey(modSeqKey, f, e.ModSeq, e.UID), nil)
	l.countEntry(f, &e, true)
	for _, flag := range e.Flags {
		if i, known := slices.BinarySearch(f.Keywords, flag); !known && !strings.HasPrefix(flag, `\`) && len(f.Keywords) < mailbox.MaxListedKeywords {
			f.Keywords = slices.Insert(slices.Clone(f.Keywords), i, flag) // readers hold the old list
		}
	}
	f.remember(event{Entry: e})
}

// Vanish removes a number for good, and remembers that for clients. If the message is
// promoted it also remembers which one the number meant; age and now date that record.
func (l *Ledger) Vanish(f *Folder, v mailbox.Vanished, age Age, now int64) {
	if e, ok := l.Entry(f, v.UID); ok {
		l.dropEntry(f, &e)
		l.kv.Delete(l.entryKey(f, e.UID))
		if v.Why.Promoted() {
			l.NotePromotion(Promotion{Place{f.ID(), e.UID}, e.Message, v.Why, now}, age)
		}
	}
	l.set(l.modSeqKey(vanishedKey, f, v.ModSeq, v.UID), &v)
	f.vanished++
	f.remember(event{Entry: mailbox.Entry{UID: v.UID, ModSeq: v.ModSeq}, vanished: true, why: v.Why})
	l.Touch(f)
}

func (l *Ledger) dropEntry(f *Folder, e *mailbox.Entry) {
	l.kv.Delete(l.modSeqKey(modSeqKey, f, e.ModSeq, e.UID))
	l.countEntry(f, e, false)
}

// countEntry adds an entry to, or takes it from, all that is derived from entries.
func (l *Ledger) countEntry(f *Folder, e *mailbox.Entry, add bool) {
	sign := int64(-1)
	if add {
		sign = 1
	}
	unseen, deleted := !slices.Contains(e.Flags, mailbox.Seen), slices.Contains(e.Flags, mailbox.Deleted)
	f.Messages += uint32(sign)
	f.Size += sign * e.Size
	if unseen {
		f.Unseen += uint32(sign)
	}
	if deleted {
		f.Deleted += uint32(sign)
	}
	f.Digest += uint64(sign) * l.digest(e) // a sum, as under XOR an entry that damage has had counted twice would cancel out
	l.Touch(f)

	place := Place{f.ID(), e.UID}
	l.index(place, [...]bool{All: add, Unseen: add && unseen, Deleted: add && deleted})
	if m := l.Message(e.Message); m != nil {
		if m.Places = slices.DeleteFunc(m.Places, func(p Place) bool { return p == place }); add {
			m.Places, m.Withdrawn = append(m.Places, place), false
		}
		l.messages.put(m.ID, m)
	}
}

func (l *Ledger) digest(e *mailbox.Entry) uint64 {
	l.valueBuf = codec.Append(l.valueBuf[:0], e)
	return xxhash.Sum64(l.valueBuf)
}

// Sound reports whether the folder's entries still add up to its digest and its facts.
func (l *Ledger) Sound(f *Folder) bool {
	var digest uint64
	var count uint32
	l.scan(l.entryKey(f, 0), 1, func(key, value []byte) bool {
		digest += xxhash.Sum64(value)
		count++
		return true
	})
	return digest == f.Digest && count == f.Messages && (l.Dirty() || int64(count) == f.Holds-f.Lost)
}

// Clear empties a view without telling clients, and returns the messages that it had.
// Its numbers must never be shown again under the same UIDVALIDITY.
func (l *Ledger) Clear(f *Folder) []mailbox.ID {
	var had []mailbox.ID
	for _, e := range l.Entries(f, 0, mailbox.MaxUID) {
		l.countEntry(f, &e, false)
		had = append(had, e.Message)
	}
	if f.Digest != 0 || f.Messages != 0 { // an entry is damaged, so only its message knows of it
		for _, m := range l.Recount() {
			if m.UIDIn(f.ID()) != 0 {
				m.Places = slices.DeleteFunc(m.Places, func(p Place) bool { return p.Folder == f.ID() })
				l.messages.put(m.ID, m)
				had = append(had, m.ID)
			}
		}
	}
	l.chunks.flush(l.writeChunk)
	l.chunks.items = nil
	for _, kind := range [...]byte{EntryKey, modSeqKey, vanishedKey, indexKey, promotionKey} {
		l.deleteAll(kind, f.ID())
	}
	*f = Folder{Fact: f.Fact, Holds: f.Holds, Lost: f.Lost, Heaviest: f.Heaviest, Created: f.Created, View: mailbox.View{
		Name: f.Name, Validity: f.Validity, Era: f.Era, HighWater: mailbox.HighWater{Next: 1, ModSeq: 1},
	}}
	f.forgetRecent()
	l.Touch(f)
	return had
}

// A folder remembers about as many vanished UIDs as it has messages, or this many. A client that
// is further behind is told which UIDs are left instead, which by then costs no more.
const minVanished = 1000

// PruneVanished moves the horizon up if the folder remembers too much. Its view must be agreed.
func (l *Ledger) PruneVanished(f *Folder) {
	limit := max(minVanished, f.Messages)
	keep := int(limit / 2)
	if f.Name == "" && f.vanished > 0 {
		keep = 0
	} else if f.vanished <= limit {
		return
	}
	all := l.vanishedSince(f, 0)
	drop := max(0, len(all)-keep)
	for _, v := range all[:drop] {
		l.kv.Delete(l.modSeqKey(vanishedKey, f, v.ModSeq, v.UID))
		f.Horizon = max(f.Horizon, v.ModSeq)
	}
	f.vanished = uint32(len(all) - drop)
	l.PutFolder(f)
}

func (l *Ledger) vanishedSince(f *Folder, since mailbox.ModSeq) []mailbox.Vanished {
	var all []mailbox.Vanished
	if f.vanished > 0 {
		l.scan(l.modSeqKey(vanishedKey, f, since+1, 0), 1, func(key, value []byte) bool {
			all = append(all, mailbox.Vanished{})
			return l.decode(key, value, &all[len(all)-1])
		})
	}
	return all
}

// Since returns what changed in a view above a modseq, at a cost that follows how much did.
func (l *Ledger) Since(f *Folder, since mailbox.ModSeq) mailbox.Delta {
	d, _ := l.SinceAtMost(f, since, math.MaxInt)
	return d
}

// SinceAtMost is Since, but if it would have to read more entries than most, it returns their UIDs instead.
func (l *Ledger) SinceAtMost(f *Folder, since mailbox.ModSeq, most int) (d mailbox.Delta, unread *roaring.Bitmap) {
	switch {
	case since >= f.ModSeq:
	case since >= f.recent.after:
		d = f.recent.since(since)
	default:
		var uids []mailbox.UID
		l.scan(l.modSeqKey(modSeqKey, f, since+1, 0), 1, func(key, _ []byte) bool {
			uids = append(uids, mailbox.UID(part(key, 2)))
			return true
		})
		if slices.Sort(uids); len(uids) <= most {
			d.Entries = l.Find(f, uids)
		} else {
			unread = roaring.New()
			for _, uid := range uids {
				unread.Add(uint32(uid))
			}
		}
		d.Vanished = ByUID(mailbox.Delta{Vanished: l.vanishedSince(f, since)}).Vanished
		// One that no client saw go may have been put back by a join, at a later modseq.
		d.Vanished = slices.DeleteFunc(d.Vanished, func(v mailbox.Vanished) bool {
			_, back := slices.BinarySearch(uids, v.UID)
			return back
		})
	}
	return d, unread
}

// Promotion records which message a withdrawn number meant. It is kept for the retry
// window: for sessions that have not been told yet, and for support.
type Promotion struct {
	Place
	Message mailbox.ID
	Why     mailbox.Reason
	At      int64 // Unix seconds
}

// Code implements codec.Record. The place is in the key.
func (p *Promotion) Code(c *codec.Coder) {
	codec.Array(c, 1, p.Message[:])
	codec.Int(c, 2, &p.Why)
	codec.Int(c, 3, &p.At)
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
	// A COPY by a number that went for want of a body passes it over, so the deletion that follows must too.
	if !l.get(l.key(promotionKey, uint64(f.ID()), uint64(uid)), &p) || p.Why == mailbox.NoBody {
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
func (l *Ledger) Promotions() []Promotion {
	var all []Promotion
	l.scan(l.key(promotionKey), 0, func(key, value []byte) bool {
		all = append(all, Promotion{Place: Place{mailbox.FolderID(part(key, 0)), mailbox.UID(part(key, 1))}})
		return l.decode(key, value, &all[len(all)-1])
	})
	return all
}
