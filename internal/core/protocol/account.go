package protocol

import (
	"math"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Link is what the rounds need to know of the link. The zero value is none.
type Link struct {
	ID         uint64
	PeerEpochs []uint64
	// PeerDrained says that the peer has joined every account that was dirty there when the
	// link came up. Until then a side must ask about each account; after, a clean one is joined.
	PeerDrained bool
	// Returned says that this side linked straight after a start or a pause, so it was never alone.
	Returned bool
	// PeerAway says that the peer is back from a start or a pause, and has served nobody alone since.
	PeerAway bool
	// PeerFull says that the peer had no room for new mail when the link came up.
	PeerFull bool
	// Loose says that only facts cross; see loose.go.
	Loose bool
	// VerdictSize is about how many changes a verdict covers, as deliveries wait while it is made. Zero is all.
	VerdictSize uint64
}

// Account runs one account's rounds.
//
// A step is Begin, then a client's command or Receive, then Advance and Flush. An
// account that is Idle can be dropped from memory between steps.
type Account struct {
	merge.Account
	name string
	home bool

	// term changes whenever a verdict that is in flight will never be acknowledged.
	term    uint64
	lastID  uint64 // numbers our reports, verdicts and requests
	link    Link
	session // with the peer, on that link

	// Audits counts finished comparisons of all digests, and Repairs the folders found broken.
	Audits, Repairs int
}

// session is what is forgotten when the link ends.
type session struct {
	backlog bool // it was dirty when the link came up, and has not joined since
	lengthy bool // that backlog was more than a delivery waits behind
	bulky   bool // it was large
	ahead   bool // see status.Ahead; once it is over, it stays so
	wanted  bool // it has to talk to the peer
	called  bool // somebody here needs it joined
	urgent  bool
	joined  bool
	settled bool // both sides know that it has joined
	partial bool // its join is being numbered in parts, and the last is yet to come

	told, peer    status
	spoken, heard bool
	next          Message // what the next Advance will add to
	due           bool    // next has to be sent
	stream                // our changes
	received      uint64  // how much of the peer's log is stored here
	trailed       uint64  // how long our log was when the peer ceased to be ahead
	reported      uint64  // other: the report that awaits its verdict; home: the one in report
	results       map[uint64]*Result
	homeSession
}

// homeSession is the part that only home uses.
type homeSession struct {
	report   *merge.Views
	owed     bool   // the peer waits for a verdict, even an empty one
	inFlight uint64 // the verdict that is not acknowledged, or 0
	covers   uint64 // how much of the log that one covers
	rest     uint64 // how much of the log the last verdict left
	audit    bool   // the next verdict is an audit
	auditing bool   // the one in flight is
	requests []Request
	broken   []mailbox.FolderID
}

// Open loads an account.
func Open(name string, kv ledger.KV, self merge.Self) *Account {
	return &Account{
		Account: merge.Account{Ledger: ledger.Open(kv, self.Base)},
		name:    name,
		home:    mailbox.Home(name) == self.Side,
	}
}

// Home reports whether this side issues the account's numbers while linked.
func (a *Account) Home() bool { return a.home }

// Begin starts a step.
func (a *Account) Begin(self merge.Self, link Link) {
	a.Account.Begin(self)
	if link.ID != a.link.ID {
		a.term++
		cutOff := a.cutOff || a.flying().bytes > slowBytes
		a.session = session{backlog: !a.clean(), lengthy: !a.prompt(), ahead: !a.prompt(), bulky: !a.little(), stream: stream{sent: a.Stored, target: a.Own, cutOff: cutOff}}
	}
	if a.link = link; link.PeerDrained {
		a.joinIfClean()
	}
}

func (a *Account) clean() bool {
	return !a.Dirty() && a.Health() == merge.Sound && !a.OwesResupply()
}

// joinIfClean is for when the peer is known to have nothing of its own to report.
func (a *Account) joinIfClean() {
	if !a.joined && !a.spoken && a.clean() {
		a.joined, a.settled = true, true
	}
}

// unjoin makes the account join again, and abandons a verdict that is in flight.
func (a *Account) unjoin() {
	if a.inFlight != 0 {
		a.term++
		a.audit = a.audit || a.auditing
	}
	a.wanted, a.joined, a.inFlight = true, false, 0
}

// Want asks for the account to be joined. Urgent means that a client is waiting.
func (a *Account) Want(urgent bool) {
	a.wanted, a.called, a.urgent = true, true, a.urgent || urgent
}

// WantStored is Want for a delivery. A large backlog keeps its place in the queue: the busiest
// accounts have the largest, and pulling those forward would undo the disk's order.
func (a *Account) WantStored() {
	a.wanted, a.urgent = true, a.urgent || !a.Crossing()
}

// Settled reports whether the account has been joined on this link, for both sides to know.
func (a *Account) Settled() bool { return a.settled }

// CaughtUp reports whether its backlog has been numbered too or, on a loose link, stored.
func (a *Account) CaughtUp() bool { return a.settled && !a.partial || a.handedOver() }

// Idle reports whether nothing is under way with the peer.
func (a *Account) Idle() bool {
	if a.link.ID == 0 || !a.joined {
		return a.link.ID == 0 || !a.wanted || a.handedOver()
	}
	return !a.Dirty() && a.inFlight == 0 && len(a.results) == 0 && !a.peer.Ahead
}

// Receive takes a message from the peer.
func (a *Account) Receive(m *Message) {
	if m.Joined {
		a.joinIfClean()
	}
	wasAhead := a.peer.Ahead
	a.wanted, a.heard, a.peer = true, true, m.status
	if m.Health == merge.Stale {
		a.PeerNeedsAll = true
		a.unjoin()
		if m.Report != nil {
			a.Suspect(m.Report)
		}
	}
	if m.Through > 0 {
		a.Merge(m.Changes, a.link.PeerEpochs)
		a.received, a.due, a.owed = m.Through, true, true
	}
	if wasAhead {
		a.trailed = a.Seq
	}
	a.confirm(m.Stored)
	if a.home {
		a.receiveAtHome(m)
	} else {
		a.receiveFromHome(m)
	}
	if len(m.Broken) > 0 {
		a.retell(m.Broken)
	}
}

func (a *Account) receiveAtHome(m *Message) {
	if m.Ack != 0 && m.Ack == a.inFlight {
		a.Agree(a.covers)
		a.inFlight, a.settled = 0, true
		if a.auditing {
			a.Audits++
		}
	}
	if m.Report != nil && m.Health != merge.Stale {
		a.unjoin()
		a.report, a.reported = m.Report, m.Round
	}
	a.requests = append(a.requests, m.Requests...)
	a.audit = a.audit || m.Audit
}

func (a *Account) receiveFromHome(m *Message) {
	for _, r := range m.Results {
		if _, waiting := a.results[r.ID]; waiting {
			a.results[r.ID] = &r
		}
	}
	if !m.Joined {
		a.unjoin()
		if m.More {
			a.reported = 0 // so that we may go on serving alone while home's backlog crosses
		}
	}
	// A verdict that was made without our latest report may not fit our view.
	if m.Verdict == nil || m.Answers != a.reported || m.Answers == 0 && !a.joined {
		return
	}
	broken := append(a.Orphans(m.Verdict), a.Apply(m.Verdict)...)
	switch {
	case m.Partial:
		a.Agree(a.Covered) // home's log is in another order, so there is no telling which of our changes it covers
	case a.Stored >= a.Own:
		a.Agree(a.Seq)
	default:
		a.Agree(a.Stored) // our later changes wait for the next verdict
	}
	a.noteVerdict(m.Partial)
	a.settled, a.reported = true, 0
	a.next.Ack, a.due = m.Round, true
	a.complain(broken)
	if m.Audit {
		a.Audits++
	}
}

// Advance ends a step, and returns what to send.
func (a *Account) Advance() []*Message {
	a.Alone = false
	if a.link.ID == 0 || !a.wanted && !a.joined {
		return nil
	}
	var out []*Message
	if a.Health() == merge.Stale && !a.spoken {
		a.next.Report = a.Report() // while we still have it; see Suspect
		out = a.emit(out, a.status(true))
	}
	if a.rebuild() {
		out = a.emit(out, a.status(true)) // so that the peer takes back a report that we dropped
	}
	if !a.spoken && !a.joined && (!a.little() || a.lingers()) {
		// The first chunk is taken only with its bodies. Until then the peer wouldn't answer, and its clients would take us for stuck.
		out = a.emit(out, a.status(!a.little()))
	}
	a.decide()
	out = a.foretell(a.send(out, false))
	ready := a.ready()
	switch {
	case a.home && !ready:
		a.report = nil // the peer will hear More, and take it back
	case a.lingers():
	case a.home && a.verdictDue():
		a.issue()
		out = a.send(out, true)
	case !a.home && ready && !a.joined && a.reported == 0 && !a.peer.More:
		a.lastID++
		a.reported = a.lastID
		a.next.Report, a.next.Round, a.due = a.Report(), a.reported, true
	}
	if a.ahead && !a.Crossing() && a.sent >= a.Own {
		a.ahead, a.due = false, true
	}
	if now := a.status(!ready); a.due || !a.joined && (!a.spoken || now != a.told) {
		out = a.emit(out, now)
	}
	return out
}

func (a *Account) verdictDue() bool {
	if !a.joined {
		// A peer that can't store our mail can't store the verdict, and each new link would promote again.
		return a.report != nil && !a.peer.More && (a.passes > 0 || !a.Contested(a.report))
	}
	return a.inFlight == 0 && (a.owed || a.audit || len(a.broken) > 0 || a.Dirty())
}

func (a *Account) issue() {
	if a.report != nil {
		a.complain(a.Orphans(a.report))
	}
	if a.audit {
		a.Audit()
	}
	a.lastID++
	rest, through := a.leave(), uint64(math.MaxUint64) // a verdict may add to the log
	if a.next.Partial = rest > 0; rest > 0 {
		through = a.Seq - rest
	}
	a.next.Verdict = a.Verdict(a.report, a.broken, through)
	a.next.Round, a.next.Audit, a.due = a.lastID, a.audit, true
	if a.report != nil {
		a.next.Answers = a.reported
	}
	a.noteVerdict(a.next.Partial)
	a.homeSession = homeSession{inFlight: a.lastID, covers: min(a.Seq, through), rest: rest, auditing: a.audit, requests: a.requests}
}

func (a *Account) noteVerdict(partial bool) {
	a.partial = partial && (a.partial || !a.joined)
	a.joined, a.backlog = true, false
}

// leave returns how much of the log the next verdict leaves to later ones. That
// shrinks each time, however fast the log grows, as readers wait for the last.
func (a *Account) leave() uint64 {
	size, rest := a.link.VerdictSize, a.rest
	if all := a.Seq - a.Covered; rest == 0 && all > 2*size {
		rest = all
	}
	// A rebuild, an audit or a repair ends with its verdict.
	if size == 0 || a.Health() != merge.Sound || a.peer.Health != merge.Sound || a.audit || len(a.broken) > 0 {
		return 0
	}
	const leastShare = 64 // or a huge log would take too many round trips
	return rest - min(rest, max(size, rest/leastShare))
}

func (a *Account) status(more bool) status {
	s := status{Health: a.Health(), Joined: a.joined, More: more, Urgent: a.urgent || a.joined && !more, Called: a.called, Ahead: a.ahead, Owes: a.OwesResupply()}
	if s.Health == merge.Sound && a.Self.Resumed {
		s.Health = merge.Rebuilding // a stale peer must not trust us enough to forget its own
	}
	return s
}

// emit completes the next message.
func (a *Account) emit(out []*Message, s status) []*Message {
	m := a.next
	m.Account, m.status, m.Stored = a.name, s, a.received
	a.next, a.due, a.told, a.spoken = Message{}, false, s, true
	a.urgent = a.urgent && !a.joined
	return append(out, &m)
}

// rebuild takes the next step after an old or empty disk, on either side, if one is due.
func (a *Account) rebuild() bool {
	switch stale := a.Health() == merge.Stale; {
	case !a.heard:
		return false
	case stale && a.peer.Health != merge.Sound,
		a.Health() == merge.Rebuilding && a.OwesResupply() && a.peer.Health != merge.Stale:
		a.Salvage()
	case stale && a.passes > 0 && a.peer.Owes:
		a.Empty()
	case !stale && a.OwesResupply() && a.peer.Health != merge.Stale:
		a.Resupply()
	default:
		return false
	}
	a.unjoin()
	a.report, a.reported, a.passes, a.target = nil, 0, 0, a.Own
	return true
}
