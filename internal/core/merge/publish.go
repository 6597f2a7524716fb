package merge

import (
	"bytes"
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// publish brings a view up to date with the facts of some messages, and of some ranges.
func (a *Account) publish(f *ledger.Folder, ids []mailbox.ID, ranges ...ledger.Change) {
	modseq := f.ModSeq + 1
	rest, changed := a.Ranger().publishRanges(f, ranges, modseq)
	ids = append(slices.Clip(ids), rest...)
	var fresh []*ledger.Message
	a.Ledger.LoadEntries(f, len(ids), func(i int) mailbox.UID {
		if m := a.Ledger.Message(ids[i]); m != nil {
			return m.UIDIn(f.ID())
		}
		return 0
	})
	for _, id := range ids {
		m := a.Ledger.Message(id)
		if m == nil {
			continue
		}
		switch uid := m.UIDIn(f.ID()); {
		case uid == 0:
			if m.ShownIn(f.ID()) {
				fresh = append(fresh, m)
			}
		case !m.ShownIn(f.ID()):
			why := mailbox.Removed
			if m.In(f.ID()) {
				why = mailbox.NoBody
			}
			a.vanish(f, mailbox.Vanished{UID: uid, ModSeq: modseq, Why: why})
			changed = true
		default:
			e, ok := a.Ledger.Entry(f, uid)
			if ok && e.Date != m.Date {
				a.Ledger.KeepShownDate(m)
			}
			if ok && m.Left == (mailbox.Number{Era: f.Era, UID: uid}) {
				a.vanish(f, mailbox.Vanished{UID: uid, ModSeq: modseq})
				fresh, changed = append(fresh, m), true
			} else if ok && (!slices.Equal(e.Flags, m.FlagsOn()) || e.UIDL != m.UIDL && len(m.Former) > 0) {
				e.Flags, e.UIDL, e.ModSeq = m.FlagsOn(), m.UIDL, modseq
				a.Ledger.PutEntry(f, e)
				changed = true
			}
		}
	}
	due := len(fresh)
	fresh = slices.DeleteFunc(fresh, a.withholds)
	if f.Withholds = f.Withholds || len(fresh) < due; !changed && len(fresh) == 0 {
		return
	}
	if fresh = inOrder(fresh); len(fresh) > 0 {
		a.passImport(f)
		a.EndImporting()
		passLanding(f)
		if a.Self.Limits.Absence.outrunsSkip(a, f) {
			a.renumber(f, ids)
			return
		}
		a.skipUnheard(f)
		a.noteUse(f, len(fresh))
		modseq = f.ModSeq + 1
	}
	next := uint64(f.Next)
	for range fresh {
		next = uint64(a.inLane(mailbox.UID(next))) + 1
	}
	if f.Unagreed += next - uint64(f.Next) + 1; next > uint64(mailbox.MaxUID) || modseq >= mailbox.MaxModSeq || f.Unagreed > MaxUnagreed {
		a.renumber(f, ids)
		return
	}
	a.number(f, fresh, modseq)
}

// inLane returns the first UID from uid on that is in one of this side's blocks.
func (a *Account) inLane(uid mailbox.UID) mailbox.UID {
	if uid.OfHome() != a.Home {
		uid += mailbox.BlockUIDs - (uid-1)%mailbox.BlockUIDs
	}
	return uid
}

// number issues UIDs.
func (a *Account) number(f *ledger.Folder, messages []*ledger.Message, modseq mailbox.ModSeq) {
	for _, m := range messages {
		uid := a.inLane(f.Next)
		e := a.entryOf(m)
		e.UID, e.ModSeq = uid, modseq
		a.Ledger.PutEntry(f, e)
		f.Next = uid + 1
	}
	f.ModSeq = modseq
	a.Ledger.Touch(f)
}

// entryOf returns a message's entry, but for its numbers.
func (a *Account) entryOf(m *ledger.Message) mailbox.Entry {
	return mailbox.Entry{Message: m.ID, Content: m.Content, Size: m.Size, Date: m.Date, Flags: m.FlagsOn(), Saved: a.saveDate(m), UIDL: m.UIDL}
}

// saveDate returns when a message came to its folder. It is worked out once, for the entry, so both sides show the same.
func (a *Account) saveDate(m *ledger.Message) int64 {
	return min(max(m.Arrived, m.LastMove()).Unix(), a.Self.Now.Unix())
}

// renumber starts a folder again from UID 1 under a new UIDVALIDITY, with the
// messages that belong in it: those that it shows or is due to, and these.
func (a *Account) renumber(f *ledger.Folder, also []mailbox.ID) {
	weighed := f.Reach.Weighed
	messages := slices.DeleteFunc(a.belonging(f, slices.Concat(also, a.unnumbered(f), a.Ledger.Clear(f))), (*ledger.Message).Lost)
	f.Validity, f.Reach.Weighed = a.newValidity(), weighed
	f.Era, f.Reach.Unsent = f.Validity, a.Self.Peer15 // an earlier release may take the value from the name's fact
	a.number(f, messages, f.ModSeq+1)
	if f.Name == f.Fact.Name {
		a.show(f)
	} else {
		a.Ledger.TreeStale = true
	}
}

func (a *Account) vanish(f *ledger.Folder, v mailbox.Vanished) {
	if v.Why == mailbox.LostDisk && a.Self.PeerGone {
		a.witnessDeclared(f, v.UID)
	}
	a.Ledger.Vanish(f, v, a.Self.Age, a.Self.Now.Unix())
}

// notePromoted lets sessions go on using a number that leaves the view in some other way than by vanish.
func (a *Account) notePromoted(f *ledger.Folder, e mailbox.Entry, why mailbox.Reason) {
	a.Ledger.NotePromotion(ledger.Promotion{Place: ledger.Place{Folder: f.ID(), UID: e.UID}, Message: e.Message, Why: why, At: a.Self.Now.Unix(),
		Date: e.Date, Saved: e.Saved}, a.Self.Age)
}

// pending returns the messages whose facts may be ahead of a folder's view.
func (a *Account) pending(f *ledger.Folder) []mailbox.ID {
	return a.bearing(f, f.Published)
}

// bearing returns the messages of the lines above after that may bear on a folder's view.
func (a *Account) bearing(f *ledger.Folder, after uint64) []mailbox.ID {
	ids, ranges := a.Ledger.Bearing(f.ID(), after)
	for i := range ranges {
		ids = append(ids, ranges[i].Range.IDs...)
	}
	return ids
}

// unnumbered is pending, with the messages that go without a number for want of their bodies.
func (a *Account) unnumbered(f *ledger.Folder) []mailbox.ID {
	var ids []mailbox.ID
	if f.Lost > 0 {
		ids = a.Ledger.AllLost()
	}
	if f.Withholds {
		return append(ids, a.bearing(f, 0)...)
	}
	return append(ids, a.pending(f)...)
}

// inOrder sorts messages by when they came to their folders, and drops repeats.
func inOrder(messages []*ledger.Message) []*ledger.Message {
	slices.SortFunc(messages, func(x, y *ledger.Message) int {
		return cmp.Or(cmp.Compare(max(x.Arrived, x.Moved), max(y.Arrived, y.Moved)), bytes.Compare(x.ID[:], y.ID[:]))
	})
	return slices.Compact(messages)
}

func messagesOf(entries []mailbox.Entry) []mailbox.ID {
	ids := make([]mailbox.ID, len(entries))
	for i, e := range entries {
		ids[i] = e.Message
	}
	return ids
}
