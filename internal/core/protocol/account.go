package protocol

import (
	"math"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Account runs one account's rounds.
//
// A step is Begin; then a client's call, or Receive, or nothing; then End, which says what the driver must do (see Ready).
// An account that is Idle can be dropped from memory between steps.
type Account struct {
	Rules  merge.Account
	Ledger *ledger.Ledger // the rules' own
	name   string
	side   *Side

	step
	session
	// exported says that our views may have been sent since the mark last rose.
	exported    bool
	markedApart markedApart
	// durable is how much of our own log is, and unsynced the commits beyond that.
	durable  uint64
	unsynced []commit
	shown    shown
	opened   Ticket // the ticket that covers what it was loaded with
	uncopied uint64 // our log's last line whose copy was put off, or 0 once a later one has been due
	requests uint64 // numbers ours

	mailSteered mailSteered

	// Brief may be set for a step while another is due that will go on with the account's long work. It then
	// does no slice of a rebuild: if every delivery did one, a busy account's would queue for as long as those last.
	Brief bool

	// Audits counts finished comparisons of all digests, and Repairs the folders found broken.
	Audits, Repairs int
}

// Setting is what a step needs to know of the server.
type Setting struct {
	merge.Self
	Trusted bool // Disk.MayServe
	Service Service
	Synced  Ticket // commits up to this one are durable
	Pending Ticket // the last step's Ready.Ticket, or any later one
	CopyAll bool   // the outbox can't be relied on to have the account's earlier changes
	// PeerWhole says that the peer has said, on this link, that it has every body that it awaited.
	PeerWhole bool
	// Small makes chunks, parts and verdicts as small as they go, so that the simulator's short logs need several.
	Small bool

	// Snapshots lets an account be rebuilt from one. See snapshot.go for Room and Frozen.
	Snapshots, Room bool
	Frozen          *ledger.Ledger
	// MaxGathered is how many bytes of a snapshot the account may hold in memory. It refuses a larger one.
	MaxGathered int64
}

// step is what lasts from Begin to End.
type step struct {
	place   Place
	setting Setting
	began   progress
	gauged  gauges
	loud    bool // it has written something that isn't in its progress, and that a message or a client may rely on
	out     []*Message
	// unfinished says that it has done a slice of some long work, and leaves all else to the next step, which is due at once.
	unfinished bool
	slip       *sentSlip // of the delivery that it has run

	// For its Events.
	misheard                              bool
	refusal                               error
	wasSettled, extractCrossed, installed bool
	copyPutOff, clientChanged             bool // see outbox.go

	toRegister []merge.Raise
	raising    Message // see sendRaises
}

// progress moves with each change of a fact or a view, and with each body that arrives.
type progress struct {
	seq, revision, mark uint64
	lacking             int64
}

type commit struct {
	ticket Ticket
	own    uint64
}

// session is what is forgotten when the sitting ends.
type session struct {
	kept
	wanted bool // it has to talk to the peer
	urgent bool // a client is waiting, on either side
	ours   *Bid // until the peer's has come
	peer   struct {
		health merge.Health
		owes   bool
		bid    Bid // with its mark as we last heard of it
		Holding
	}
	next        Message // what End will add to
	due         bool    // next has to be sent
	offering    merge.Offering
	emptying    merge.Emptying
	midway      bool // the last slice of a rebuild has left more
	supply      supply
	refill      refill
	clientWaits bool   // for the account to be rebuilt, on either side
	promised    uint64 // the mark that our bid said a resupply would raise
	stream
	arrivals
	claims
	term
	results   map[uint64]asked // our requests to a leader
	words     words
	sketch    sketch
	preloaded bool
	garbled   bool // a message made no sense or was passed over, so none after it counts

	raisedAt uint64 // where the log stood when we last looked for raises that are due

	keywords       words // of changes
	reportedAhead  bool  // see slowreport.go
	hurried        bool  // we have told the peer that its bid is late
	hurriedThrough bool  // and it was through its queue then
}

// kept is the part of a session that an idle account leaves at its seat.
type kept struct {
	spoken          bool   // our bid has left
	numbered, taken uint64 // messages, each way
	received        uint64 // how much of the peer's log is stored here
	rounds          uint64 // our verdicts
	settled         bool   // a verdict that covers all the backlog has been agreed
	idleIn          uint64 // the term in which it was last idle, plus one
}

// term is what is forgotten when the lead changes hands.
type term struct {
	phase phase
	// covers is what the last verdict of this term was made from.
	covers      position
	presumption presumption
	parts
	leader
}

// position is a place in both logs.
type position struct{ own, peer uint64 }

func (p position) includes(o position) bool { return p.own >= o.own && p.peer >= o.peer }

// phase is how far a term has got.
//
//	the leader:   unjoined -> joined (it has absorbed the report) -> current (it has issued a verdict)
//	the follower: unjoined -> joined (it has sent the report)     -> current (it has stored a verdict)
type phase uint8

const (
	unjoined phase = iota
	joined
	current
)

// Open loads an account.
func Open(name string, kv ledger.KV, base uint32, side *Side) *Account {
	l := ledger.Open(kv, base)
	a := &Account{Rules: merge.Account{Ledger: l, Key: name}, Ledger: l, name: name, side: side, exported: true}
	a.durable = a.Ledger.Own // if it isn't yet, the peer only waits a little for it
	return a
}

// Begin starts a step. The setting must be no older than the place.
func (a *Account) Begin(place Place, setting Setting) {
	was := a.place
	if was.now == 0 {
		a.opened, a.shown = setting.Pending, shown{setting.Pending, a.Ledger.Own}
	}
	if setting.Service != Replaced {
		a.Ledger.Reclaim() // a machine that has been reinstated hands over its log as any old disk does
	}
	a.step = step{place: place, setting: setting, began: a.progress(), gauged: a.gauges()}
	for ; len(a.unsynced) > 0 && a.unsynced[0].ticket <= setting.Synced; a.unsynced = a.unsynced[1:] {
		a.durable = a.unsynced[0].own
	}
	births := [...]uint32{a.Ledger.Birth, a.Ledger.PeerBirth}
	a.Rules.Home = mailbox.Home(a.name) == setting.Side
	a.Rules.Begin(setting.Self)
	a.Rules.Ranges = false                                                                        // until the log is sent
	a.Ledger.Refilling = a.Ledger.Refilling && setting.Fill != merge.Resumed && !setting.PeerGone // the operator says that no more bodies will come
	a.Rules.Unrivalled, a.Rules.Unlinked = place.unrivalled, place.unlinked
	a.loud = births != [...]uint32{a.Ledger.Birth, a.Ledger.PeerBirth}
	if place.sitting != was.sitting {
		a.sit()
	} else if place.term != was.term {
		a.term = term{}
	}
	if a.ours != nil && place.role == Unelected && place.offRoll {
		a.atSeat(func(s *Side, t *seat) { s.leadAtOnce(t, a.ours, &a.place) })
	}
	a.wasSettled = a.settled
	a.Ledger.Roomy = a.settled || place.link == 0
	a.Rules.AdoptProposals()
	fileSlips(a)
}

// sit starts a session, or takes one up again for an account that was dropped from memory.
func (a *Account) sit() {
	if a.markedApart.until != math.MaxUint64 {
		a.markedApart = markedApart{}
	}
	a.session, a.exported = session{stream: stream{sent: a.Ledger.Stored, backlog: a.Ledger.Own}}, true
	a.wanted = a.place.link != 0 && a.place.word.parted // the peer waits for our bid
	if t := a.place.seat; t != nil && t.kept.spoken {
		a.kept, a.wanted = t.kept, true
		if a.idleIn == a.place.term+1 {
			a.phase, a.covers = current, position{a.Ledger.Own, a.received}
		}
	}
}

func (a *Account) progress() progress {
	return progress{a.Ledger.Seq, a.Ledger.Revision(), a.Ledger.Mark, a.Ledger.Lacking.Messages}
}

func (a *Account) sound() bool { return a.Rules.Health() == merge.Sound }

func (a *Account) bothSound() bool {
	return a.sound() && a.peer.health == merge.Sound && !a.Rules.OwesResupply() && !a.peer.owes
}

// clean reports whether the account has nothing to tell the peer.
func (a *Account) clean() bool { return !a.Ledger.Dirty() && a.sound() && !a.Rules.OwesResupply() }

// Want asks for the account to be joined. Urgent means that a client is waiting.
func (a *Account) Want(urgent bool) {
	a.wanted = true
	if urgent && !a.urgent {
		a.urgent, a.due = true, a.due || a.spoken && !a.settled // so that the peer hurries too
	}
}

// Urgent reports whether the account's messages go ahead of the backlog.
func (a *Account) Urgent() bool { return a.urgent || a.settled }

// Link returns the id of the link that the step is on, or 0.
func (a *Account) Link() uint64 { return a.place.Link() }

// Current reports whether a verdict of this term has covered all that came before the term.
func (a *Account) Current() bool { return a.phase == current }

// Settled reports whether both sides have agreed, on this link, on all that either had when it came up.
func (a *Account) Settled() bool { return a.settled }

// Aside reports whether the account is set aside.
func (a *Account) Aside() bool { return a.place.aside }

// Idle reports whether nothing is under way with the peer.
func (a *Account) Idle() bool {
	if a.copies() && a.spoken {
		return a.Ledger.Stored >= a.Ledger.Own && a.keywords.heard == nil
	}
	if a.place.link == 0 || a.place.aside || !a.wanted {
		return true
	}
	if a.keywords.heard != nil {
		return false
	}
	return a.phase == current && !a.Ledger.Dirty() && a.flight == nil && !a.gathered.Begun() && !a.torn && len(a.results)+len(a.holds) == 0 && !a.arrivals.pending()
}

// Receive takes a message that Side.Heard has returned.
func (a *Account) Receive(link uint64, m *Message) {
	if a.place.Link() != link || a.place.attempt != m.Attempt || a.garbled {
		return
	}
	if m.Overtakes() {
		a.hearRaises(m)
		return
	}
	if a.garbled = !a.words.restore(m) || !a.keywords.restoreChanges(m) || !a.sketch.restore(m); a.garbled {
		a.side.SetAside(a.name, a.place.now)
		a.misheard = true
		return
	}
	if a.garbled = a.place.partsBefore(a, m); a.garbled {
		return
	}
	a.wanted, a.urgent, a.taken = true, a.urgent || m.Urgent, m.Number
	if a.place.copyOnly != 0 {
		a.takeCopies(m)
		return
	}
	// Only the first word of that counts. If both are stale we salvage and report at once, and a second salvage would change what we reported.
	if m.Health == merge.Stale && a.peer.health != merge.Stale && !a.Ledger.PeerNeedsAll {
		a.Ledger.PeerNeedsAll, a.loud = true, true
		a.Rules.NoteLostPeer()
	}
	a.peer.health, a.peer.owes = m.Health, a.peer.owes || m.Owes
	a.awaitNoStalePeer()
	if m.Bid != nil && (a.place.role == Unelected || a.ours != nil) {
		if !a.spoken {
			a.bid(m.Bid.Presumes)
		}
		if a.ours != nil {
			a.elect(m.Bid)
			a.due = a.due || !a.bothSound() // the peer may be waiting to hear what we hold, or that we owe it everything
		}
	}
	a.peer.bid.Mark = max(a.peer.bid.Mark, m.Mark)
	if m.Through > 0 {
		a.takeGuardedly(m)
	}
	if m.Holding != nil {
		a.confirm(m.Holding)
	}
	a.hearResults(m.Results)
	a.hearClaims(m)
	a.unanswered = slices.DeleteFunc(a.unanswered, func(number uint64) bool { return number <= m.Taken })
	if len(m.Broken) > 0 {
		a.retell(m.Broken)
	}
	a.presumption.hear(a, m)
	a.hearOfSnapshot(m)
	switch {
	case m.Report != nil && m.Health == merge.Stale:
		if m.More {
			a.gathered.Add(m.Report)
		} else {
			a.Rules.Suspect(a.gathered.Finish(m.Report))
		}
	case m.Term != a.place.term:
	case a.place.role == Leading:
		a.hearFollower(m)
	case a.place.role == Following:
		a.hearLeader(m)
	}
	a.advance()
	// The rest can wait for the step's end, and share a message. These are bound to the moment.
	if a.next.Verdict != nil || a.next.Ack != 0 || !a.bothSound() {
		a.speak()
	}
}

// conclude does what is due at the end of a step.
func (a *Account) conclude() {
	batchesLeft := a.Rules.FinishBatches(a.Trusted())
	a.wanted = a.wanted || a.progress() != a.began
	a.due = a.due || a.Ledger.Lacking.Messages != a.began.lacking && a.place.role != Unelected
	a.raiseIfDue()
	a.advance()
	a.sendSnapshot()
	a.unfinished = a.unfinished || batchesLeft
	a.speak()
	a.sendRaises()
	if t := a.place.seat; t != nil {
		t.reached.note(a)
	}
	if a.spoken && a.Idle() {
		a.idleIn = a.place.term + 1
		a.place.seat.kept = a.kept
	}
}

// Unfinished reports whether the step that has ended should be followed by another, once clients have had their turn.
func (a *Account) Unfinished() bool { return a.unfinished }

// advance does whatever is due.
func (a *Account) advance() {
	a.Rules.Stance, a.Rules.Marked = merge.Following, false
	if a.copies() && a.wanted {
		a.sendCopies()
	}
	if a.place.link == 0 || a.place.aside || !a.wanted || a.unfinished {
		return
	}
	if !a.preloaded && !a.settled {
		a.preloaded = true
		ledger.Preload{Of: a.Ledger}.Backlog()
	}
	if !a.spoken {
		if a.bid(false); !a.spoken {
			return
		}
	}
	if a.unfinished = a.midway && a.Brief; !a.unfinished {
		a.rebuild()
		a.midway = a.unfinished
	}
	switch a.place.role {
	case Leading:
		a.lead()
	case Following:
		a.follow()
	default:
		a.send()
	}
}

// speak emits what advance has made due.
func (a *Account) speak() {
	if a.due && a.spoken && a.place.Link() != 0 && !a.place.aside {
		a.next.Holding = a.holding()
		a.emit(a.next)
		a.next, a.due = Message{}, false
	}
}

// ready reports whether the peer has been sent all that our views rest on.
func (a *Account) ready() bool {
	return a.Rules.Health() != merge.Stale && !a.Rules.OwesResupply() && a.sent >= a.Ledger.Own && !(a.Trusted() && a.Rules.OwesCopies())
}

func (a *Account) emit(m Message) {
	a.numbered++
	m.Account, m.Attempt, m.Number, m.Taken, m.Term, m.Urgent = a.name, a.place.attempt, a.numbered, a.taken, a.place.term, a.Urgent()
	if m.Health = a.Rules.Health(); m.Health == merge.Sound && a.Rules.Self.Fill == merge.Resumed {
		m.Health = merge.Rebuilding // a stale peer must not trust us enough to forget its own
	}
	m.Presumed = a.presumption.open && m.Verdict != nil
	m.ClientWaits = a.clientWaits && !a.settled
	m.Owes = m.Bid == nil && a.Rules.OwesResupply() // a bid doesn't wait until that is stored
	if a.draft != nil && m.Verdict != nil {
		if a.draft.abridge(&m); !m.More {
			a.draft = nil
		}
	}
	a.words.abridge(&m)
	a.abridgeChanges(&m)
	m.lingers = a.mayLinger(&m)
	a.out = append(a.out, &m)
}

// rebuild takes the next step after an old or empty disk, on either side, if one is due. All of them come before the join.
func (a *Account) rebuild() {
	switch stale, peer := a.Rules.Health() == merge.Stale, a.peer.health; {
	case a.place.role == Unelected, a.ours != nil: // only the peer's bid tells how its records are
		return
	case stale && peer != merge.Sound, a.Rules.Health() == merge.Rebuilding && a.Rules.OwesResupply() && peer != merge.Stale:
		a.Rules.Salvage()
	case a.refill.stage != byLog:
		a.askForSnapshot()
		return
	case a.supply.stage != unasked:
		a.prepareSnapshot()
		return
	case stale && a.handedOver():
		if a.unfinished = !a.emptying.Advance(&a.Rules, a.peer.Fresh, a.sizes().slice); a.unfinished {
			return
		}
		a.Rules.Empty(a.peer.Fresh)
	case !stale && a.Rules.OwesResupply() && peer != merge.Stale:
		a.Rules.Resupply(&a.offering, a.sizes().slice)
		if a.unfinished = a.Rules.OwesResupply(); a.unfinished {
			a.backlog = a.Ledger.Own
			return
		}
	case a.Ledger.Mark < a.promised && !a.Rules.OwesResupply():
		a.Ledger.Mark = a.promised // none was needed after all, and the lead can't change hands until the peer has absorbed this
	default:
		return
	}
	a.backlog, a.due, a.loud = a.Ledger.Own, true, true
}

// handedOver reports whether the peer has what only this stale disk held, bodies too.
func (a *Account) handedOver() bool { return a.peer.owes && a.peer.Whole && a.peer.Fresh >= a.backlog }
