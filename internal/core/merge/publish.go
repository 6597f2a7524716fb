package merge

import (
	"bytes"
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// publish brings a view up to date with the facts of some messages.
func (a *Account) publish(f *ledger.Folder, ids []mailbox.ID) {
	modseq, changed := f.ModSeq+1, false
	var fresh []*ledger.Message
	for _, id := range ids {
		m := a.Message(id)
		if m == nil {
			continue
		}
		switch uid := m.UIDIn(f.ID()); {
		case uid == 0:
			if m.In(f.ID()) {
				fresh = append(fresh, m)
			}
		case !m.In(f.ID()):
			a.vanish(f, mailbox.Vanished{UID: uid, ModSeq: modseq})
			changed = true
		default:
			if e, ok := a.Entry(f, uid); ok && m.Left == (mailbox.Number{Era: f.Era, UID: uid}) {
				a.vanish(f, mailbox.Vanished{UID: uid, ModSeq: modseq})
				fresh = append(fresh, m)
			} else if ok && !slices.Equal(e.Flags, m.FlagsOn()) {
				e.Flags, e.ModSeq = m.FlagsOn(), modseq
				a.PutEntry(f, e)
				changed = true
			}
		}
	}
	if !changed && len(fresh) == 0 {
		return
	}
	fresh = inOrder(fresh)
	need := 2*uint64(len(fresh)) + 1
	if f.Unagreed += need; uint64(f.Next)+need > uint64(mailbox.MaxUID) || modseq >= mailbox.MaxModSeq || f.Unagreed > MaxUnagreed {
		a.renumber(f, ids)
		return
	}
	a.number(f, fresh, modseq)
}

// number issues UIDs in this side's lane: a's are odd and b's even, so that whatever
// else goes wrong, one number never names two messages.
func (a *Account) number(f *ledger.Folder, messages []*ledger.Message, modseq mailbox.ModSeq) {
	for _, m := range messages {
		uid := f.Next
		if uid%2 == mailbox.UID(a.Self.Side) {
			uid++
		}
		a.PutEntry(f, mailbox.Entry{UID: uid, ModSeq: modseq, Message: m.ID,
			Content: m.Content, Size: m.Size, Date: m.Date, Flags: m.FlagsOn()})
		f.Next = uid + 1
	}
	f.ModSeq = modseq
	a.Touch(f)
}

// renumber starts a folder again from UID 1 under a new UIDVALIDITY, with the
// messages that belong in it: those that it shows or is due to, and these.
func (a *Account) renumber(f *ledger.Folder, also []mailbox.ID) {
	messages := a.belonging(f, slices.Concat(also, a.pending(f), a.Clear(f)))
	f.Validity = a.newValidity()
	f.Era = f.Validity
	a.number(f, messages, f.ModSeq+1)
	if f.Name == f.Fact.Name {
		a.show(f)
	} else {
		a.TreeStale = true
	}
}

func (a *Account) vanish(f *ledger.Folder, v mailbox.Vanished) {
	a.Vanish(f, v, a.Self.Age, a.Self.Now.Unix())
}

// pending returns the messages whose facts may be ahead of a folder's view.
func (a *Account) pending(f *ledger.Folder) []mailbox.ID {
	var ids []mailbox.ID
	a.Log(f.Published, func(ch *ledger.Change) bool {
		// One that left another folder may be here too, by a verdict that knew nothing of that.
		if ch.To == f.ID() || ch.From != 0 && ch.From != ch.To {
			ids = append(ids, ch.Message)
		}
		return true
	})
	return ids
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
