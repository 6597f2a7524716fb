package protocol

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Ticket is the number of the sync that makes a commit durable. Zero is always durable.
type Ticket uint64

// Ready is all that a step asks of its driver, which is the server or the simulator. The driver decides none of it. In this order it
//
//  1. queues the Early messages, if it likes to before the commit;
//  2. commits the account's KV with Writes, by itself or together with other accounts', and calls Committed;
//  3. queues Messages, behind the Early ones;
//  4. tells its subscribers of the Events.
//
// A message leaves once its own Ticket is durable, and only on Link. What the step's work has learned may reach a client
// once Ready.Ticket is durable. The account's next step comes after all four, but waits for no sync.
type Ready struct {
	Link     uint64
	Early    []*Message // they rest on nothing that this step wrote
	Writes   Writes
	Messages []*Message
	// Slip, which Committed sets, leaves at once. Once its Ticket is durable, the driver sends the peer how far the disk has got.
	Slip   *Message
	Spent  []*HeldSlip // for SlipBox.Drop
	Events Events
	Raises []merge.Raise // for the registrar, in the background; see Disk.Raising

	// Quiet says that nobody relies on what the step wrote: if that is lost, the next join repeats it.
	Quiet bool
	// Ticket covers this step, unless it is quiet, and all the account's earlier ones. Committed sets it.
	Ticket Ticket
}

// Writes is what must be durable together with the records that a step has put in its KV.
type Writes struct {
	// Copy, unless it is nil, is for the outbox: the changes that the peer has yet to store, or word that it has.
	Copy *ledger.Unconfirmed
	// CopyDue says that the commit's ticket must cover Copy, and all earlier ones. If not, it may wait for the next that is due.
	CopyDue bool
	// Alone says that a client's change may be answered without the peer. So the ticket must cover a witness that says so.
	Alone bool
	// Marked says that the mark has risen, so clients may see UIDs that the peer lacks. Were the step lost unseen, they would
	// be issued again. So the ticket must cover a frame in the outbox, and a witness that says that a mark is live.
	Marked bool
	// Validity is the account's highest UIDVALIDITY, for the witness.
	Validity uint32
}

// Event is something that a step can do, and that a feature outside the core may follow.
type Event uint32

// The events.
const (
	EventStepped    Event = 1 << iota // every step
	EventChanged                      // it has stored something that sessions may have to tell their clients
	EventUnfinished                   // another step is due, once clients have had their turn
	EventHandoff                      // mail has set out for another account
	EventForward                      // flags have set out after such mail
	EventRevived                      // mail has come to an empty account that has left the pair
	EventLateMail                     // a disk that turned up late has brought mail
	EventRepaired                     // see Events.Repairs
	EventFreed                        // see Events.Freed
	EventExtract                      // a part of a snapshot has reached the side that is being rebuilt
	EventSettled                      // see Account.Settled
	EventInstalled                    // it has put a snapshot in place of the account
	EventRefused                      // see Events.Refusal
	EventGarbled                      // it was set aside for a message that made no sense
	EventRaise                        // see Ready.Raises
	EventOutrun                       // see Events.Outrun
)

// Events is a step's events.
type Events struct {
	set     Event
	Repairs int      // how many folders' views it found to differ from the peer's
	Freed   int64    // how many bytes of mail it let go of
	Refusal error    // why it could not use the peer's snapshot
	Outrun  []string // the folders that took a new UIDVALIDITY at their limits
}

// Has reports whether the step had an event.
func (e Events) Has(event Event) bool { return e.set&event != 0 }

func (e *Events) addIf(happened bool, event Event) {
	if happened {
		e.set |= event
	}
}

// gauges is the figures whose changes are events.
type gauges struct {
	bytes, messages, handoffs, forwards int64
	lateMail, repairs                   int
}

func (a *Account) gauges() gauges {
	l := a.Ledger
	return gauges{l.Bytes + l.Bin.Bytes, l.Messages, l.Handoffs, l.Forwards, a.Rules.LateMail, a.Repairs}
}

// End does what the step's work has made due, and writes the account's records to its KV. Nothing is committed or sent yet.
func (a *Account) End() Ready {
	a.conclude()
	rd := Ready{Link: a.place.Link(), Quiet: !a.loud && a.progress() == a.began}
	early := 0
	for early < len(a.out) && a.out[early].early {
		early++
	}
	rd.Early, rd.Messages, a.out = a.out[:early:early], a.out[early:], nil
	rd.Writes, rd.Spent = a.writes(), spentSlips(a)
	if a.place.link == 0 {
		a.Ledger.BindLines()
	}
	a.Ledger.Flush()
	rd.Events, rd.Raises = a.events(), a.toRegister
	return rd
}

func (a *Account) writes() Writes {
	w := Writes{Marked: a.Ledger.Mark != a.began.mark, Validity: a.Ledger.Counter, Alone: a.clientChanged && !a.copyPutOff}
	if a.setting.CopyAll {
		w.Copy = a.Ledger.CopyAll()
	} else {
		w.Copy = a.Ledger.CopyNews()
	}
	if w.Copy != nil { // a mere confirmation can be lost
		whole, awaited := w.Copy.After == 0, len(w.Copy.Lines) > 0 && !a.copyPutOff
		w.CopyDue = whole || awaited
		if awaited {
			a.uncopied = 0
		}
	}
	return w
}

func (a *Account) events() Events {
	was, now := a.gauged, a.gauges()
	e := Events{set: EventStepped, Repairs: now.repairs - was.repairs, Freed: max(0, was.bytes-now.bytes)}
	e.addIf(a.unfinished, EventUnfinished)
	e.addIf(now.handoffs > was.handoffs, EventHandoff)
	e.addIf(now.forwards > was.forwards, EventForward)
	e.addIf(was.messages == 0 && now.messages > 0 && a.Rules.Vacated(), EventRevived)
	e.addIf(now.lateMail > was.lateMail, EventLateMail)
	e.addIf(e.Repairs > 0, EventRepaired)
	e.addIf(e.Freed > 0, EventFreed)
	e.Refusal, e.Outrun = a.refusal, a.Rules.Outrun
	e.addIf(len(e.Outrun) > 0, EventOutrun)
	e.addIf(len(a.toRegister) > 0, EventRaise)
	e.addIf(a.extractCrossed, EventExtract)
	e.addIf(a.settled && !a.wasSettled, EventSettled)
	e.addIf(a.misheard, EventGarbled)
	e.addIf(a.installed, EventInstalled)
	e.addIf(e.Refusal != nil, EventRefused)
	return e
}

// Committed takes the ticket of the step's commit, which is zero if that wrote nothing, and fills in what must wait for it.
func (a *Account) Committed(rd *Ready, ticket Ticket) {
	a.noteCommit(ticket)
	rd.Ticket = a.setting.Pending
	if ticket != 0 && !rd.Quiet {
		rd.Ticket = ticket
		rd.Events.set |= EventChanged
	}
	if a.step.changedViews(a.progress()) {
		a.shown = shown{rd.Ticket, a.Ledger.Own}
	}
	if a.slip != nil {
		rd.Slip = a.side.Receipts.expect(a.slip, rd.Ticket)
	}
	for _, m := range rd.Messages {
		m.Ticket = rd.Ticket
	}
}

// noteCommit keeps track of which sync makes each part of our log durable.
func (a *Account) noteCommit(ticket Ticket) {
	own, n := a.Ledger.Own, len(a.unsynced)
	switch {
	case own == a.durable || n > 0 && a.unsynced[n-1].own == own:
	case n > 0 && a.unsynced[n-1].ticket == ticket:
		a.unsynced[n-1].own = own
	default:
		a.unsynced = append(a.unsynced, commit{ticket, own})
	}
}
