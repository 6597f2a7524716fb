package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The peer may change a message's flags while this side moves it to another account. So flags keep their stamps on the way, and the
// tombstone names the handoff. A change that meets that tombstone, on either side, waits as a forward. It is taken and ended as a handoff is,
// and in the other account the later change of each flag wins, as ever. A forward makes no message, and never carries \Deleted.

// stampedFlags returns the changes that may go to a folder in which the mover has some rights.
func stampedFlags(flags []mailbox.Flag, rights mailbox.Rights) []mailbox.Flag {
	return slices.DeleteFunc(slices.Clone(flags), func(f mailbox.Flag) bool {
		return f.Changed == 0 || f.Name == mailbox.Deleted || !rights.Has(mailbox.RightToChange(f.Name))
	})
}

// hearFlags puts our later stamps above theirs.
func (a *Account) hearFlags(flags []mailbox.Flag) {
	for _, flag := range flags {
		a.Ledger.Clock = max(a.Ledger.Clock, flag.Changed)
	}
}

// keepStamps gives some changes to a message that is about to be created, and leaves its mail only the other flags.
func (a *Account) keepStamps(fact *mailbox.Message, mail *Mail, changes []mailbox.Flag) {
	a.hearFlags(changes)
	fact.Flags = slices.Clone(changes)
	mail.Flags = slices.DeleteFunc(slices.Clone(mail.Flags), fact.FindFlags().Has)
}

// departed returns the tombstone of a message that has a handoff.
func (a *Account) departed(m *ledger.Message, handoff mailbox.ID, to Welcome) mailbox.Message {
	tombstone := a.tombstoneOf(m, mailbox.HandedOff)
	tombstone.Went = &mailbox.Departure{Account: to.Account, Handoff: handoff, Rights: to.Rights}
	if tombstone.Parting != 0 {
		tombstone.Went.UIDL = m.UIDL
	}
	return tombstone
}

// forwardFlags is for another fact of a message that is deleted here. Any change that the handoff lacks may be news, however old it is.
func (a *Account) forwardFlags(m *ledger.Message, fact *mailbox.Message) {
	if m.Went == nil {
		return
	}
	changes := slices.Concat(fact.Flags, fact.LastFlags)
	if fact.Went != nil && fact.Went.Handoff == m.Went.Handoff {
		changes = fact.Went.Flags
	} else if handoff := a.Ledger.Message(m.Went.Handoff); handoff != nil {
		carried := handoff.FindFlags()
		changes = slices.DeleteFunc(slices.Clone(changes), func(f mailbox.Flag) bool {
			i := carried.Index(f.Name)
			return i >= 0 && !f.Beats(handoff.Flags[i])
		})
	}
	tombstone, changed := a.reflagged(m, changes)
	if changed {
		a.Ledger.PutFact(tombstone, a.Self.Age)
	}
}

// reflagged returns a message's fact with some changes of its flags, and whether any is news. If it has gone to another account, they are to follow it.
func (a *Account) reflagged(m *ledger.Message, changes []mailbox.Flag) (fact mailbox.Message, changed bool) {
	fact = m.Message
	switch {
	case !m.Gone:
		fact.Flags, changed = mailbox.LaterFlags(m.Flags, fitFlags(a.Ledger.Folder(m.Folder), changes))
	case m.Went != nil:
		fact.Went = new(*m.Went)
		fact.Went.Flags, changed = mailbox.LaterFlags(m.Went.Flags, stampedFlags(changes, m.Went.Rights))
	}
	return fact, changed
}

// fitFlags is spellOrDrop for changes.
func fitFlags(f *ledger.Folder, changes []mailbox.Flag) (fitting []mailbox.Flag) {
	on := spellOrDrop(f, (&mailbox.Message{Flags: changes}).FlagsOn())
	spelled := mailbox.FindNames(on)
	for _, flag := range changes {
		i := spelled.Index(flag.Name)
		if i >= 0 {
			flag.Name = on[i]
		}
		if i >= 0 || !flag.On {
			fitting = append(fitting, flag)
		}
	}
	return fitting
}

// flagNews returns the facts that a handoff's or a forward's flags would change: that of the message that was taken, and of its rescued copy.
func (a *Account) flagNews(taken *ledger.Message, h Handed) (facts []mailbox.Message) {
	if len(h.Stamped) == 0 {
		return nil
	}
	records := []*ledger.Message{taken}
	if taken.Gone {
		records = a.withRescues(taken.ID)
	}
	for _, m := range records {
		fact, changed := a.reflagged(m, h.Stamped)
		if changed {
			facts = append(facts, fact)
		}
	}
	return facts
}

// forwarded is Handed for a forward.
func (a *Account) forwarded(id mailbox.ID) (_ Handed, waiting bool) {
	d := a.Ledger.Forward(id)
	if d == nil {
		return Handed{}, false
	}
	handoff := a.Ledger.Message(d.Handoff)
	return Handed{Handoff: mailbox.Handoff{Account: d.Account}, Sent: Sent{ID: id}, Stamped: d.Flags, follows: d.Handoff, early: handoff != nil && !handoff.Gone}, true
}

// endForward keeps one that has had more flags since it was read.
func (a *Account) endForward(h Handed) {
	d := a.Ledger.Forward(h.ID)
	if d != nil && slices.Equal(d.Flags, h.Stamped) {
		a.Ledger.EndForward(d)
	}
}
