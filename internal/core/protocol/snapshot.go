package protocol

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A sound side that owes a resupply offers a snapshot in its bid; merge's snapshot.go has the rules. The log serves
// instead if the stale side is of an earlier release, or refuses what it gets, or if the account is too large, or the link too frail.
//
// A large snapshot takes many steps, and memory on the peer. So the driver does two things after each step:
// it queues the account for as long as it NeedsRoom, and keeps its records Frozen for as long as it SendsSnapshot.

// SmallSnapshot is how many messages one may have that costs no more than the rest of its account's join.
const SmallSnapshot = 32

// maxSnapshot is how many messages one may have. No receiver has the memory for more.
const maxSnapshot = 1 << 20

// maxTries is how many snapshots of an account may break off. The log is slower, but goes on where it stopped, and in little memory.
const maxTries = 2

// ErrLargeSnapshot is the refusal of one that exceeds Setting.MaxGathered.
var ErrLargeSnapshot = errors.New("it is too large to hold in memory")

// Closing comes with a snapshot's last extract, and its verdict.
type Closing struct {
	merge.Summary
	Own, Peer uint64 // how much of the sender's log, and of the receiver's, the snapshot reflects
	Messages  int64
}

// Code implements codec.Record.
func (s *Closing) Code(c *codec.Coder) {
	codec.Nested(c, 1, &s.Summary)
	codec.Int(c, 2, &s.Own)
	codec.Int(c, 3, &s.Peer)
	codec.Int(c, 4, &s.Messages)
}

// supply is the sound side's part of a session.
type supply struct {
	stage   supplyStage
	report  *merge.Views
	next    []byte // the key at which the next extract begins
	parts   int    // how many have left before the last
	closing *Closing
	verdict *merge.Views
}

// supplyStage goes down this list, and back to the top when the peer has installed the snapshot or refused it.
type supplyStage uint8

const (
	unasked    supplyStage = iota
	preparing              // the peer has handed over its log, and asked
	queueing               // the account has joined, and waits for room, or numbers its mail
	extracting             // the snapshot is taken, and some of it has left
	extracted              // all has
)

// refill is the stale side's.
type refill struct {
	stage   refillStage
	crossed uint64 // how much of our log the peer had, bodies too, when we stood down
	report  *merge.Views
	intake  *ledger.Intake
	bytes   int64
}

// refillStage goes down this list, and back to the top with the last extract.
type refillStage uint8

const (
	byLog       refillStage = iota // no snapshot is on offer, or needed
	handingOver                    // the peer has yet to store our log
	stoodDown                      // our request waits for the last of that to leave
	gathering                      // we have asked
)

func (a *Account) offersSnapshot() bool {
	if !a.setting.Snapshots || a.setting.Fill == merge.Resumed || !a.sound() {
		return false
	}
	return a.Rules.OwesResupply() && a.Ledger.Messages <= maxSnapshot && a.Ledger.SnapshotsTaken < maxTries
}

// owesMuch reports whether the peer has yet to get more of the account than anybody should wait for.
func (a *Account) owesMuch() bool {
	return a.setting.Snapshots && a.Rules.OwesResupply() && a.Ledger.Messages > int64(a.sizes().prompt)
}

// outrunsSnapshot reports whether clients are shown new views at once, as the peer can store none until a long snapshot has crossed.
func (a *Account) outrunsSnapshot() bool {
	return a.supply.stage == extracting || a.supply.stage >= queueing && a.owesMuch()
}

// Haste is how soon a snapshot is wanted.
type Haste uint8

// The degrees.
const (
	InTurn  Haste = iota // only the catch-up has come to the account
	InUse                // it has got mail, or has a client on the sound side
	Awaited              // a client can't go on without it
	Hastes
)

func (a *Account) haste() Haste {
	switch {
	case a.clientWaits:
		return Awaited
	case a.urgent:
		return InUse
	}
	return InTurn
}

// NeedsRoom reports whether the account needs Setting.Room for its snapshot, which it then keeps until the peer has installed that.
func (a *Account) NeedsRoom() (messages int64, haste Haste, needs bool) {
	return a.Ledger.Messages, a.haste(), a.supply.stage >= queueing && a.owesMuch()
}

// SendsSnapshot reports whether the next step needs Setting.Frozen.
func (a *Account) SendsSnapshot() bool { return a.supply.stage == extracting }

// ResuppliesUnwatched reports whether the account owes the peer its records, and no client waits for that.
func (a *Account) ResuppliesUnwatched() bool {
	if a.supply.stage == unasked { // an earlier release says only that it is urgent
		return a.Rules.OwesResupply() && !a.urgent
	}
	return !a.clientWaits
}

// mustTellClientWaits reports whether a call is the first that can't go on until the account is rebuilt. A delivery soon goes on without.
func (a *Account) mustTellClientWaits(c *Call) bool {
	rebuilding := a.Rules.Health() == merge.Stale || a.supply.stage == queueing
	return a.setting.Snapshots && rebuilding && !a.clientWaits && c.Need != ToLearn
}

// hearOfSnapshot comes after a message's changes, and before its report or verdict.
func (a *Account) hearOfSnapshot(m *Message) {
	l := a.Ledger
	a.clientWaits = a.clientWaits || m.ClientWaits
	a.extractCrossed = a.extractCrossed || m.Extract != nil || a.supply.stage >= extracting
	switch stale := a.Rules.Health() == merge.Stale; {
	case m.Bid != nil && stale:
		if m.Bid.Snapshot && a.place.role == Following {
			a.refill.stage = handingOver
		}
	case m.Bid != nil: // the last link may have ended before its acknowledgement came
		if l.SnapshotOwed && m.Health != merge.Stale && m.Bid.Renewed == l.Renewed {
			a.Rules.Supplied()
			a.loud = true
		}
	case m.Ask != nil:
		a.supply = supply{stage: preparing, report: m.Ask}
	case m.Extract != nil:
		if a.refill.stage != gathering || !a.gather(m) {
			m.Verdict = nil // it means nothing without its snapshot
		}
	case a.supply.stage == extracted && m.Ack != 0:
		a.Rules.Supplied()
		a.sent, a.supply = a.supply.closing.Own, supply{}
	case m.Refuses: // it will empty the account, and report
		a.term, a.supply = term{}, supply{}
	}
}

// askForSnapshot does so once the peer has all that only this disk held.
func (a *Account) askForSnapshot() {
	r := &a.refill
	if r.stage == handingOver && (a.Rules.Blank() || a.handedOver()) {
		r.stage, r.crossed, r.report = stoodDown, a.peer.Fresh, a.Rules.StandDown(a.peer.bid.Base)
		a.backlog = a.Ledger.Own
		a.send()
	}
	if r.stage == stoodDown && a.sent >= a.backlog && len(a.Ledger.Batches) == 0 {
		r.stage, r.intake = gathering, a.Ledger.NewIntake(a.setting.RetryWindow)
		a.next.Ask, a.due = r.report, true
	}
}

// prepareSnapshot does a slice of that, if any is left.
func (a *Account) prepareSnapshot() {
	if a.supply.stage != preparing {
		return
	}
	a.loud = true
	a.unfinished = !a.Rules.Prepare(&a.offering, a.supply.report, a.peer.bid.Base, a.sizes().slice)
	if !a.unfinished {
		a.joinUp()
		a.supply.stage, a.phase = queueing, joined
	}
}

// sendSnapshot is the last that a step does, so that the snapshot is of the very records that the step commits.
func (a *Account) sendSnapshot() {
	switch {
	case a.supply.stage == queueing && a.takeSnapshot():
		a.sendExtracts(a.Ledger)
	case a.supply.stage == extracting:
		a.sendExtracts(a.setting.Frozen)
	}
}

// takeSnapshot issues the verdict, once the account has room and all its mail has numbers.
func (a *Account) takeSnapshot() (taken bool) {
	l := a.Ledger
	_, _, needsRoom := a.NeedsRoom()
	if needsRoom && !a.setting.Room || a.Trusted() && a.Rules.OwesCopies() {
		return false
	}
	a.through, taken = a.Rules.Number(a.through, a.sizes().slice)
	if !taken {
		a.unfinished = true
		return false
	}
	summary, verdict := a.Rules.Summarize()
	a.supply = supply{stage: extracting, closing: &Closing{*summary, l.Own, a.received, l.Messages}, verdict: verdict}
	a.launch()
	a.backlog = l.Own
	return true
}

// sendExtracts sends as many as the window allows, but so few that the account's clients soon get their turn.
func (a *Account) sendExtracts(source *ledger.Ledger) {
	s, size := &a.supply, a.sizes()
	for sent := 0; a.roomForPart(); sent += size.part {
		if sent >= size.slice {
			a.unfinished = true
			return
		}
		a.next.Extract, s.next = source.Extract(s.next, size.part*ledger.ExtractBytes, a.setting.Age)
		a.due = true
		if s.next == nil {
			a.next.Closing, a.next.Verdict, a.next.Round, s.stage = s.closing, s.verdict, a.rounds, extracted
			return
		}
		a.speak()
		a.unanswered = append(a.unanswered, a.numbered)
		s.parts++
	}
}

// Supplied returns about how many messages of a snapshot that is under way the peer has taken.
func (a *Account) Supplied() int64 {
	taken := max(0, a.supply.parts-len(a.unanswered))
	return min(int64(taken*a.sizes().part), a.Ledger.Messages)
}

// Gathered returns how many bytes of a snapshot the account holds in memory.
func (a *Account) Gathered() int64 { return a.refill.bytes }

// gather takes an extract, and with the last installs the snapshot.
func (a *Account) gather(m *Message) (installed bool) {
	r := &a.refill
	r.intake.Add(m.Extract, a.setting.Age)
	r.bytes += int64(len(m.Extract.Records))
	a.due = true
	switch {
	case r.bytes > a.setting.MaxGathered:
		a.refusal = ErrLargeSnapshot
	case m.Closing != nil:
		a.refusal = a.Rules.Install(r.intake, &m.Closing.Summary, m.Verdict, r.crossed)
	default:
		return false
	}
	*r = refill{}
	if a.refusal != nil {
		a.next.Refuses = true
		a.term = term{} // as the peer's will be; if the rebuild's end has made a new account sound, it has reported already
		return false
	}
	a.joinUp()
	// The bid may have named a later place, if the log ends in lines that are not the sender's own. A client may be waiting for that.
	a.received = max(a.received, m.Closing.Own)
	a.phase, a.exported, a.installed = joined, true, true
	return true
}
