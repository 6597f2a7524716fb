package replica

import (
	"slices"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
)

// queue is the peer's messages for one account, so that no account holds up another. The peer's windows bound it.
type queue struct {
	mu       sync.Mutex
	link     *link // that the messages came on
	messages []*protocol.Message
	working  bool
	hurried  chan struct{} // see hurry
	awaited  uint64        // the link on which a client has waited for the account
}

// post puts a message in its account's queue. The account must then be served.
func (l *link) post(m *protocol.Message) (a *account, urgent bool) {
	why := toPass
	if m.Urgent {
		why = toUse
	}
	a = l.r.acquireFor(m.Account, why)
	if m.Urgent {
		a.sendQueue.letGo(l)
	}
	q := &a.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.link != l { // the last link's workers may still be busy, but its messages mean nothing now
		q.link, q.messages, q.working = l, nil, false
	}
	due := l.r.side.Heard(l.id, l.r.now(), m)
	q.messages = append(q.messages, due...)
	a.news.Ring()
	urgent = anyUrgent(due) || q.awaited == l.id
	if urgent {
		q.hurryNow()
	}
	return a, urgent
}

func (q *queue) hurryNow() {
	if q.hurried != nil {
		close(q.hurried)
		q.hurried = nil
	}
}

// await notes that a client waits for the account. It reports whether that is news, and if so whether there are messages that nobody is serving yet.
func (q *queue) await(l *link) (first, stranded bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.awaited == l.id {
		return false, false
	}
	q.awaited = l.id
	q.hurryNow()
	return true, q.link == l && len(q.messages) > 0 && !q.working
}

func anyUrgent(messages []*protocol.Message) bool {
	return slices.ContainsFunc(messages, func(m *protocol.Message) bool { return m.Urgent })
}

// hurry returns what is closed once a client waits for the messages that have been taken, or for any behind them.
func (q *queue) hurry(l *link, taken []*protocol.Message) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	hurried := make(chan struct{})
	if anyUrgent(taken) || anyUrgent(q.messages) || q.awaited == l.id {
		close(hurried)
	} else {
		q.hurried = hurried
	}
	return hurried
}

// stepSize is about how many changes and entries one step takes. The account's deliveries wait meanwhile.
const stepSize = 256

// take returns the next messages. An urgent bid goes by itself, so that the report which it calls for waits for no write of the peer's facts.
// Whoever gets some must come again, until there are none; nobody else gets any meanwhile.
func (q *queue) take(l *link, again bool) (messages []*protocol.Message) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.link != l || q.working && !again {
		return nil
	}
	n := len(q.messages)
	if q.working = n > 0; !q.working {
		q.link, q.messages = nil, nil
		return nil
	}
	for i, size := 0, 0; i < n; i++ {
		m := q.messages[i]
		if size += m.Size(); size >= stepSize || m.Bid != nil && m.Urgent {
			n = i + 1
		}
	}
	messages, q.messages = q.messages[:n:n], q.messages[n:]
	return messages
}

// serve takes each account's messages. One that would hold up the rest gets a goroutine of its own.
func (l *link) serve(b *batch, accounts []*account) {
	const turns = 3 // a bid, and then what came with it, and what has come since
	for _, a := range accounts {
		messages := a.queue.take(l, false)
		for turn := 0; messages != nil && turn < turns && l.quick(b, a, messages); turn++ {
			l.take(b, a, messages)
			messages = a.queue.take(l, true)
		}
		if messages == nil {
			a.release()
			continue
		}
		l.pool.Go(func() {
			defer a.release()
			for ; messages != nil; messages = a.queue.take(l, true) {
				l.takeAtLength(a, messages)
			}
		})
	}
}

// takeAtLength takes messages that may have to wait: for a convoy, a body or a turn.
func (l *link) takeAtLength(a *account, messages []*protocol.Message) {
	hurry := a.queue.hurry(l, messages)
	if l.takeInConvoy(a, messages, hurry) {
		return
	}
	l.awaitLanding(messages)
	defer l.takeTurn(a, hurry)()
	l.take(nil, a, messages)
}

// quick reports whether the messages can be taken at once. In a batch no client waits behind them, however long they take.
func (l *link) quick(b *batch, a *account, messages []*protocol.Message) bool {
	if convoyed(messages) > 0 || l.landing(messages) != nil || !a.mu.TryLock() {
		return false
	}
	defer a.mu.Unlock()
	long := slices.ContainsFunc(messages, (*protocol.Message).MayTakeLong)
	if b != nil {
		// The answers to those are long too. On a narrow link a burst of them would hold up the heartbeats, and with them every client.
		return !long || !b.link.carriesLittle()
	}
	const few = 32
	work := 0
	for _, m := range messages {
		work += m.Size()
	}
	return !long && work <= few && (a.rounds == nil || a.ledger.Seq-a.ledger.Covered <= few)
}

func (l *link) take(b *batch, a *account, messages []*protocol.Message) {
	var ids []mailbox.ContentID
	for _, m := range messages {
		ids = append(ids, m.Bodies(l.crossing.streaming.Load())...)
	}
	pins := l.r.opts.Bodies.PinAll(ids)
	a.sendQueue.taken(l, messages[len(messages)-1].Taken)
	err := b.step(a, func(*state) {
		a.held, a.pins, a.eventful = pinsByID(ids, pins), append(a.pins, pins...), true
		for _, m := range messages {
			a.rounds.Receive(l.id, m)
		}
	})
	if err != nil { // the server is stopping, or the account is set aside
		body.ReleaseAll(pins)
	}
	l.listLost(messages)
}

func pinsByID(ids []mailbox.ContentID, pins []*body.Pin) map[mailbox.ContentID]*body.Pin {
	if len(ids) == 0 {
		return nil
	}
	held := make(map[mailbox.ContentID]*body.Pin, len(ids))
	for i, id := range ids {
		held[id] = pins[i]
	}
	return held
}
