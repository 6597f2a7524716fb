package replica

import "twinbox.dev/twinbox/internal/core/protocol"

// subscription is how a feature follows the accounts. handle is called after each step that had the event, under the
// account's lock. The step is committed, but perhaps not durable. So handle must not wait, nor tell anybody outside the server.
type subscription struct {
	event  protocol.Event
	handle func(*account, protocol.Events)
}

// subscriptions lists them, in the order in which they are called.
func subscriptions() []subscription {
	return []subscription{
		on(protocol.EventChanged, (*account).wakeSessions),
		on(protocol.EventChanged, func(a *account) { a.r.listings.Changed(a.name) }),
		on(protocol.EventStepped, (*account).pullBodies),
		on(protocol.EventStepped, (*account).takeOut),
		on(protocol.EventStepped, (*account).tendSnapshot),
		on(protocol.EventExtract, (*account).countExtract),
		on(protocol.EventSettled, (*account).countSettled),
		on(protocol.EventInstalled, (*account).listLost),
		{protocol.EventRefused, (*account).reportRefusal},
		on(protocol.EventGarbled, (*account).reportGarbled),
		on(protocol.EventUnfinished, (*account).goOn),
		on(protocol.EventHandoff, (*account).startHandoffs),
		{protocol.EventFreed, func(a *account, e protocol.Events) { a.r.opts.Bodies.Freed(e.Freed) }},
		{protocol.EventStepped, (*account).tellSearchIndex},
		on(protocol.EventRevived, func(a *account) { a.r.counts.revived.Add(1) }),
		on(protocol.EventLateMail, (*account).noteLateMail),
		on(protocol.EventStepped, func(a *account) { a.r.noteVacated(a.name, a.ledger) }),
		{protocol.EventRepaired, (*account).reportRepairs},
		{protocol.EventOutrun, (*account).reportOutrun},
		on(protocol.EventStepped, func(a *account) { a.r.tellWeight(a.name, a.ledger) }),
		on(protocol.EventStepped, (*account).noteBin),
		on(protocol.EventStepped, (*account).meetNotices),
		on(protocol.EventStepped, (*account).wakeWaiters),
		on(protocol.EventStepped, (*account).noteHeadroom),
		on(protocol.EventStepped, (*account).noteFlood),
		on(protocol.EventStepped, func(a *account) { a.timeLag(a.rules.Self.Now) }),
	}
}

// on is for a handler that needs none of the events' figures.
func on(event protocol.Event, handle func(*account)) subscription {
	return subscription{event, func(a *account, _ protocol.Events) { handle(a) }}
}

func (a *account) publish(events protocol.Events) {
	for _, s := range a.r.subscriptions {
		if events.Has(s.event) {
			s.handle(a, events)
		}
	}
}

func (a *account) wakeSessions() {
	for h := range a.watchers {
		h.notify()
	}
}

func (a *account) pullBodies() {
	if a.link != nil {
		a.link.pullPressing(a)
	}
}

func (a *account) startHandoffs() {
	if a.r.state.Load().link != nil { // without one, none can end
		a.r.noteHandoffs()
	}
}

func (a *account) noteBin() {
	if was := a.lastBin; was != a.ledger.Bin {
		a.lastBin = a.ledger.Bin
		a.r.crew.Bins.BinChanged(a.lend(a.r.state.Load()), was)
	}
}

func (a *account) noteLateMail() {
	a.r.late.Store(a.name, nil)
	a.r.counts.lateMail.Add(1)
	a.r.noteHandoffs() // it may be in quarantine
}

func (a *account) reportRepairs(e protocol.Events) {
	a.r.counts.repairs.Add(int64(e.Repairs))
	a.r.log.Error("the two sides' views of a folder differ, which takes a bug or a bad disk: repairing it under a new UIDVALIDITY", "account", a.name, "folders", e.Repairs)
}

func (a *account) reportGarbled() {
	a.r.log.Warn("set an account aside, as a message from the peer did not fit those before it: it will be tried again", "account", a.name)
}
