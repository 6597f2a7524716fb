package protocol

import (
	"cmp"
	"math"

	"twinbox.dev/twinbox/internal/core/merge"
)

// The first half of a call: on what ground its work may run.

// Trusted reports whether the account's records are known to be current. If not, only deliveries are admitted.
func (a *Account) Trusted() bool { return a.setting.Trusted && a.sound() }

func (a *Account) way(c *Call) way {
	if c.Need == ToDeliver {
		return delivering
	}
	if !a.Trusted() || a.Rules.OwesCopies() {
		return waiting
	}
	p := &a.place
	asksLeader := c.Need == ToDecide && p.role == Following && p.maySolo(a, c)
	if w := a.wayOnLink(c); w != waiting && p.leased && p.word.entitled(c) && !asksLeader {
		return w
	}
	if !p.servesAlone() && p.word.recalls(a, c) {
		return recalled
	}
	if !p.servesAlone() && p.files(a, c) {
		return hasty
	}
	if !p.servesAlone() && p.maySolo(a, c) {
		return solo
	}
	// On a link a side never shows its own view in place of the pair's, however long the account's records take to cross:
	// that would be stale, and would cost the peer's mail its UIDs. A peer whose disk hangs ends the link itself.
	// A side that is being refilled would have to withdraw most of what it showed.
	switch {
	case !p.servesAlone(), a.overLimit(c), a.Ledger.Refilling && !c.delivers, c.Need.installs():
	case !a.importBars(c):
		return alone
	case c.Need == ToLook && a.clean() && a.Ledger.Missing().Messages == 0:
		return browsing
	}
	return waiting
}

func (p *Place) servesAlone() bool { return p.alone && p.link == 0 && !p.listening && !p.meeting }

func (a *Account) importBars(c *Call) bool {
	return a.Rules.NeedsPeer() && !a.Rules.Self.PeerGone && c.Need != ToLearn
}

// Refuses reports whether Admit has turned a call away for an import that has not ended. That lasts as long as the peer's outage.
func (a *Account) Refuses(c *Call) bool { return a.place.servesAlone() && a.importBars(c) }

// peerHasShown reports whether the peer is known to have shown numbers that we have yet to join with ours.
// Its mail must get no number here before that, or the join would replace both with a third.
func (a *Account) peerHasShown() bool {
	return a.peer.bid.Mark > a.Ledger.Absorbed && (a.phase == unjoined || a.presumption.open) && a.bothSound()
}

func (a *Account) wayOnLink(c *Call) way {
	p := &a.place
	if p.role == Unelected {
		// If the peer had anything to tell of this account, it would have before it was through, or would have sent a notice.
		untouched := p.quiet() && !a.spoken && a.clean()
		if untouched && c.Need != ToDecide && !c.Need.installs() {
			return agreed
		}
		if c.mayGlance(a) {
			return glancing
		}
		return waiting
	}
	if !c.known || c.Command.sitting != p.sitting {
		if !p.leased {
			return waiting // the peer may have answered clients whose notices are still on their way, ahead of the next lease
		}
		if !p.word.entitled(c) {
			return waiting // likewise, ahead of its answer to our interest
		}
		c.Command.sitting, c.known, c.asked = p.sitting, true, position{a.Ledger.Own, max(a.received, p.noticed)}
	}
	switch {
	case a.received < c.asked.peer:
	case c.Need == ToLearn:
		return agreed
	case a.joining != nil, a.promoting && a.worthWaiting():
	case p.role == Following:
		// A change need not wait for the verdicts on this side's others, as no client has been told of those.
		if c.Need == ToLook && a.covered(c.asked) || c.Need != ToLook && !c.Need.installs() && a.covered(position{peer: c.asked.peer}) {
			return agreed
		}
	case a.peerHasShown():
	case c.Need.installs():
		// A busy account may never be idle. An import changes its views as a client that goes ahead may, once the join is over.
		if a.Idle() || c.Need == ToImport && a.settled && a.phase == current && !a.promoting {
			return ahead
		}
	case c.Need == ToChange, c.Need == ToDecide && a.mayDecide():
		return agreed
	case c.Need == ToDecide:
	case c.mayGlance(a):
		return glancing
	case a.outrunsSnapshot() && !a.needsPeer(c):
		return ahead
	case a.covered(c.asked) && !c.impatient:
		return agreed
	case a.needsPeer(c): // it waits for as long as the peer takes
		if a.covered(c.asked) && a.flight == nil && !a.overLimit(c) { // or it would find the peer overdue, and come straight back
			return agreed
		}
	case c.impatient || p.now >= a.deadline(c):
		return ahead
	}
	return waiting
}

// covered reports whether a verdict of this term was made from so much of both logs.
func (a *Account) covered(p position) bool {
	return a.phase == current && !a.presumption.open && !a.torn && (a.covers.includes(p) || !a.Ledger.Dirty())
}

// deadline is when a leader stops waiting to issue the verdict that a call needs. Only the peer's delay may count, or a
// slow leader's mark would always be live. But a report, or a backlog of ours, may take any time with no debt at all.
func (a *Account) deadline(c *Call) Moment {
	if a.phase != unjoined && (a.sent >= a.Ledger.Own || a.nearlySent()) {
		return a.place.overdue
	}
	return min(a.place.overdue, cmp.Or(c.held, c.began)+a.place.patience)
}

// Admit runs work and reports true, if the call may go on. Otherwise it does what may get it there.
// It may run a look and still report false; see raise.go.
func (a *Account) Admit(c *Call, work func()) bool {
	p := &a.place
	if c.began == 0 {
		c.began = p.now
	}
	looksOn := a.Ledger.Refilling && p.link == 0 && c.Need != ToDeliver && a.Rules.LookForRefill(a.sizes().slice)
	w := a.way(c)
	if w == alone && c.Need == ToLearn {
		w = delivering // it shows nothing, so it needs no mark
	}
	if w == solo && p.mustPart() {
		a.side.part(a)
		c.again = p.now
		return false
	}
	if w != waiting && p.word.link != 0 && !p.servesAlone() && !a.side.Interests.admit(a, c) {
		c.again = p.now
		return false
	}
	if (w == ahead || w == alone || w == solo) && !a.claim(w) {
		w = waiting
	}
	if w == agreed && c.Need == ToDecide && p.role == Leading {
		if a.beginDecision() {
			defer a.endDecision()
		} else {
			w = waiting
		}
	}
	if w == waiting {
		a.press(c)
		c.again = p.listenOut(a.side, c)
		a.side.Interests.await(a, c)
		if c.again = min(c.again, a.nextLook(c)); looksOn {
			c.again = p.now
		}
		return false
	}
	if w == agreed && p.role == Unelected {
		a.joinUp()
	}
	c.informed = c.informed || c.Need == ToLearn
	c.passage = passage{way: w, name: a.name, link: p.link, seat: p.seat, term: p.term, word: p.word.link, leased: p.word.leased}
	a.Rules.Stance, a.Rules.Marked, a.Rules.Saw = a.stance(c, w), c.Marked() && w != glancing, 0
	a.Rules.Glance = a.markedApart.glance(w == glancing)
	seq := a.Ledger.Seq
	if c.Need == ToImport { // it goes by the views, so they must show all the facts
		a.through, _ = a.Rules.Number(a.through, math.MaxInt)
	}
	a.Rules.AtLimit, a.Rules.Offers = a.atLimit(c), w == alone && p.slow
	c.sight = sight{}
	steered := a.mailSteered.others(a.Ledger)
	if work(); c.isMail() || c.Need == ToLook {
		a.mailSteered = mailSteered{a.Ledger.LastSteering(), steered}
	}
	if a.Rules.Glance.FoundNews {
		c.foundNews, a.Rules.Glance, a.Rules.AtLimit, a.Rules.Overran = true, merge.Glance{}, merge.Unseen, 0
		return a.Admit(c, work)
	}
	if a.overran(c) {
		a.Want(true)
		c.again, c.listens = a.nextLook(c), true
		return false
	}
	if c.Need.installs() {
		a.Rules.MarkTouched()
	}
	changed := c.Need != ToLook && a.Ledger.Seq > seq
	if changed || !w.needsNoJoin() && w != recalled {
		a.Want(w != delivering || !a.behind())
	}

	c.onBoth, c.noNews = !a.behind(), c.seesNoNews()
	switch {
	case w == delivering && c.Need == ToDeliver && a.Ledger.Own > a.Ledger.Safe, c.ShowsAhead() && a.Ledger.Own > a.Ledger.Stored:
		c.own = a.Ledger.Own
	case c.Need == ToLook && c.changed > a.Ledger.Safe:
		c.own = c.changed
	}
	if w == agreed && c.Need == ToLook && p.role == Leading && a.Rules.Saw != 0 {
		if c.round = a.rounds + 1; a.flight != nil && a.Rules.Saw <= a.flight.Revision {
			c.round = a.flight.round
		}
	}
	// A change that finds nothing to do may rest on another session's, which the peer has yet to store. So may a refusal, and no look follows that.
	restsOnOthers := (c.Need == ToChange || c.Need == ToDecide) && a.Ledger.Own > a.Ledger.Stored
	if restsOnOthers {
		c.own = a.Ledger.Own
	}
	c.steering = min(a.Ledger.LastSteering(), c.own)
	c.steers = min(a.mailSteered.others(a.Ledger), c.own) > a.Ledger.Stored && !c.onlyReadsMail()
	if c.earlier.own, c.earlier.changed = c.asked.own, c.changed; changed || restsOnOthers {
		c.asked.own, c.changed = a.Ledger.Own, a.Ledger.Own
	}
	a.clientChanged = a.clientChanged || changed
	if changed && w == agreed && a.peerKeepsUp(c) {
		a.countOnPeer()
	}
	c.copyPutOff = c.changed != 0 && a.uncopied > a.Ledger.Safe
	return true
}

// stance says how the work may number. A leader's change brings the views up to date
// first, since it may have answered for facts that no verdict has covered. That shows nothing.
func (a *Account) stance(c *Call, w way) merge.Stance {
	switch {
	case c.Need == ToDeliver, c.Need == ToLearn:
		return merge.Following
	case w == alone:
		return merge.Apart
	case w == solo:
		return merge.Unjoined
	case a.place.role != Leading, w == glancing, w == agreed && c.Need == ToLook:
		return merge.Following
	case a.phase == unjoined, a.presumption.open:
		return merge.Unjoined
	}
	return merge.Joined
}

// BeginsJoin reports whether Admit would hold back a call that is no MTA's, and ask for a join that no client waits for yet. It changes nothing, so the call may as well come later.
func (c *Call) BeginsJoin(a *Account) bool {
	trial := *c
	trial.Command = new(*c.Command)
	return !c.delivers && a.place.link != 0 && !a.Urgent() && a.way(&trial) == waiting && !a.wayOnLink(&trial).needsNoJoin()
}

// press is for a call that has to wait.
func (a *Account) press(c *Call) {
	p := &a.place
	if p.link == 0 || a.wayOnLink(c).needsNoJoin() {
		return // only the lease is missing
	}
	a.Want(true)
	if a.mustTellClientWaits(c) {
		a.clientWaits, a.due = true, a.due || a.spoken
	}
	c.held = cmp.Or(c.held, c.began)
	a.hurry(c)
	if p.role != Following || !a.Trusted() || !c.known || a.received < c.asked.peer || !a.handedIn(c.asked.own) {
		return
	}
	if c.Need.installs() { // a busy account's leader never owes a verdict for long
		a.claimLead()
	}
	if c.owedSince == 0 {
		c.owedSince = p.now
	}
	a.askForLead(c.owedSince)
}

// handedIn reports whether only the leader keeps our log up to a position from a verdict. What a full window holds back is its delay too.
func (a *Account) handedIn(own uint64) bool {
	return a.Ledger.Stored >= own || a.durable >= own && (a.sent >= own || a.stalled)
}
