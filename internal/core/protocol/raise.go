package protocol

import (
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Each verdict moves its folders' limits on. When verdicts lag, or the sides are apart, a raise does: the peer stores it ahead of
// any backlog, on a copy-only link too, or else the registrar does. A look that finds its folder past the limit waits for either.
// On a link it waits for as long as that takes. Apart it soon gives up, and the folder takes a new UIDVALIDITY.

// overrun is what a call knows once it has found a folder past its limit.
type overrun struct {
	folder  mailbox.FolderID // 0 until then
	sitting sitting          // on which it has asked for the raise
	givesUp Moment           // if the side is apart; or 0
}

// raiseTime allows for a registrar that is a little slow, as a new UIDVALIDITY costs a client more than this wait.
func (t Timing) raiseTime() time.Duration { return max(t.Wait, t.Lease/2) }

// overLimit reports whether a call must go on waiting for a raise.
func (a *Account) overLimit(c *Call) bool {
	o := &c.overrun
	if o.folder == 0 || o.sitting != a.place.sitting || a.place.link == 0 && a.place.now >= o.givesUp {
		return false
	}
	return a.Rules.PastLimit(o.folder)
}

// needsPeer reports whether a leader may show a call nothing that its peer lacks.
func (a *Account) needsPeer(c *Call) bool { return a.Rules.NeedsPeer() || a.overLimit(c) }

// atLimit says what becomes of a folder that a call finds past its limit. Only a look tells a client of numbers.
func (a *Account) atLimit(c *Call) merge.AtLimit {
	mayBeRaised := a.copies() || a.setting.Limits.Term != 0
	switch givesUp := c.overrun.givesUp; {
	case c.Need != ToLook || !c.Marked():
		return merge.Unseen
	case a.place.link != 0, c.way == solo, mayBeRaised && (givesUp == 0 || a.place.now < givesUp):
		return merge.Waits
	}
	return merge.StartsAgain
}

// overran follows a call's work, and reports whether what that saw must not be shown.
func (a *Account) overran(c *Call) bool {
	folder := a.Rules.Overran
	a.Rules.AtLimit, a.Rules.Overran = merge.Unseen, 0
	if folder == 0 {
		return false
	}
	c.overrun.folder, c.overrun.sitting = folder, a.place.sitting
	if a.place.link == 0 && c.overrun.givesUp == 0 && c.way != solo {
		c.overrun.givesUp = a.place.now + a.side.raiseTime()
	}
	a.askForRaises()
	return true
}

// raiseIfDue looks at the folders only once in many changes that no verdict has covered, so a link that keeps up never does.
func (a *Account) raiseIfDue() {
	const looksPerAllowance = 64
	least := a.setting.Limits.Obeys
	if least != 0 && a.Ledger.Seq > max(a.raisedAt, a.Ledger.Covered)+least/looksPerAllowance {
		a.askForRaises()
	}
}

func (a *Account) askForRaises() {
	toPeer := a.copies() || a.place.link != 0 && !a.place.aside
	toRegistrar := a.place.link == 0 && a.setting.Limits.Term != 0
	if !a.Trusted() || !toPeer && !toRegistrar {
		return
	}
	a.raisedAt = a.Ledger.Seq
	raises := a.Rules.DueRaises(toPeer)
	if len(raises) == 0 {
		return
	}
	if toRegistrar {
		a.toRegister = raises
	}
	if toPeer {
		a.raising.Raises = raises
		a.Want(a.place.link != 0)
	}
}

// sendRaises ends a step. They are a message with no number, so that they overtake the account's changes that are in flight.
func (a *Account) sendRaises() {
	if len(a.raising.Raises)+len(a.raising.Raised) > 0 {
		m := a.raising // not before the test, or every step would allocate it
		m.Account, m.Attempt, m.Health, m.Urgent = a.name, a.place.attempt, a.Rules.Health(), true
		a.out = append(a.out, &m)
	}
}

// Overtakes reports whether the message is taken as soon as it comes. It is the last of its step, and should not share a queue with the others.
func (m *Message) Overtakes() bool { return m.Number == 0 && len(m.Raises)+len(m.Raised) > 0 }

// hearRaises answers the peer's, and takes its answers. A stale side is about to forget its views, and their limits.
func (a *Account) hearRaises(m *Message) {
	if a.Rules.Health() == merge.Stale || m.Health == merge.Stale {
		return
	}
	for _, r := range m.Raises {
		if a.Hold(r) {
			a.raising.Raised = append(a.raising.Raised, r)
		}
	}
	for _, r := range m.Raised {
		a.Hold(r)
	}
}

// Hold stores a raise that the peer or the registrar has. It reports false if that is of other numbers than our view's.
func (a *Account) Hold(r merge.Raise) bool {
	a.loud = true
	return a.Rules.Hold(r)
}

// Answer takes the registrar's reply to some of this account's raises. After a meeting the registrar may have dropped them.
func (a *Account) Answer(p Petition, reply Reply) {
	if reply.Ruling != Granted || p.Newest != a.setting.Limits.Term || a.place.link != 0 {
		return
	}
	for _, r := range p.Raises {
		if r.Account == a.name {
			a.Hold(r)
		}
	}
}
