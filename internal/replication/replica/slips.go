package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// slips is a link's part in those, both ways. Package protocol's slips.go has the rules.
type slips struct {
	l      *link
	toTell atomic.Uint64 // the last sync of ours after which the position will be sent
	told   atomic.Uint64 // the last position that has been

	mu       sync.Mutex
	bodiless map[mailbox.ContentID][]arrivedSlip // the peer's, whose bodies are on their way
	unsynced []unsyncedSlip
}

type arrivedSlip struct {
	*protocol.HeldSlip
	record []byte
}

type unsyncedSlip struct {
	number uint64
	ticket store.Ticket
}

// slipOn returns those fields of a delivery's protocol.Call. l may be nil.
func slipOn(l *link, pin *body.Pin) (link uint64, pushed bool) {
	if l == nil {
		return 0, false
	}
	if pushed = pin.PushedOn == l.id; !pushed && (pin.Size() > body.Small || l.Crowded()) {
		return 0, false
	}
	return l.id, pushed
}

// send is for Ready.Slip. The position follows the step's messages, so that the peer seldom has notice of lines that it lacks.
func (s *slips) send(m *protocol.Message, sendMessages func()) {
	const usual = 256
	frame := codec.Append(make([]byte, positionSize, usual), m)
	binary.BigEndian.PutUint64(frame, s.l.r.store.Tell())
	s.l.Rounds.Send(frame)
	sendMessages()
	if ticket := m.Slip.Ticket; s.toTell.Swap(uint64(ticket)) != uint64(ticket) {
		s.l.r.store.After(ticket, s.tellPosition)
	}
}

func (s *slips) tellPosition() {
	if position := s.l.r.store.Tell(); s.told.Swap(position) != position {
		s.l.Rounds.Send(binary.BigEndian.AppendUint64(nil, position))
	}
}

// take is for the peer's, on the goroutine that reads them. It takes over the record.
func (s *slips) take(m *protocol.Message, record []byte) {
	r := s.l.r
	h := r.side.Slips.Take(s.l.id, r.now(), m)
	if h == nil {
		return
	}
	id := h.Lines.Mail().Content
	s.mu.Lock()
	if s.bodiless == nil {
		s.bodiless = map[mailbox.ContentID][]arrivedSlip{}
	}
	s.bodiless[id] = append(s.bodiless[id], arrivedSlip{h, record})
	s.mu.Unlock()
	switch pin, mayBeHere := body.PinEarly(r.opts.Bodies, id); {
	case pin != nil:
		s.keepAll(pin)
	case h.Pull:
		s.l.pool.Go(func() { s.pull(h.Lines.Mail()) })
	case mayBeHere: // looking it up may wait for the disk
		s.l.pool.Go(func() { s.bodyCame(id) })
	}
}

// pull is for a body that the link had no room to push, as on one that is not yet known to be wide.
func (s *slips) pull(mail *mailbox.Message) {
	s.l.awaitSturdy()
	pins, err := s.l.carrier.Fetch(s.l.ctx, []mailbox.ContentID{mail.Content}, mail.Size, true)
	if err == nil && pins[0] != nil { // otherwise the log's line will have it asked for again
		s.keepAll(pins[0])
	}
}

// bodyCame keeps the slips that wait for a body, if that is here.
func (s *slips) bodyCame(id mailbox.ContentID) {
	s.mu.Lock()
	awaited := len(s.bodiless[id]) > 0
	s.mu.Unlock()
	if !awaited {
		return
	}
	pin, _ := body.PinEarly(s.l.r.opts.Bodies, id)
	if pin == nil {
		pin, _ = s.l.r.opts.Bodies.Pin(id)
	}
	if pin != nil {
		s.keepAll(pin)
	}
}

// keepAll takes over the pin.
func (s *slips) keepAll(pin *body.Pin) {
	defer pin.Release()
	s.mu.Lock()
	waiting := s.bodiless[pin.Content()]
	delete(s.bodiless, pin.Content())
	s.mu.Unlock()
	for _, arrived := range waiting {
		s.keep(arrived, pin.Clone())
	}
}

func (s *slips) keep(arrived arrivedSlip, pin *body.Pin) {
	r := s.l.r
	key, ticket := r.store.Slips.Put(arrived.record)
	if onLink, late := r.side.Slips.Keep(arrived.HeldSlip, releaseSlip(r, key, pin)); !onLink {
		if late {
			r.nudge(arrived.Account, func(*account) {})
		}
		return
	}
	s.mu.Lock()
	first := len(s.unsynced) == 0 || s.unsynced[len(s.unsynced)-1].ticket != ticket
	s.unsynced = append(s.unsynced, unsyncedSlip{arrived.Number, ticket})
	s.mu.Unlock()
	if first {
		r.store.After(ticket, s.sendReceipt)
	}
}

func releaseSlip(r *Replica, key store.SlipKey, pin *body.Pin) func() {
	return func() {
		r.store.Slips.Delete(key)
		pin.Release()
	}
}

// sendReceipt sends one for all that are durable.
func (s *slips) sendReceipt() {
	durable := store.Ticket(s.l.r.store.Seq())
	var numbers []uint64
	s.mu.Lock()
	s.unsynced = slices.DeleteFunc(s.unsynced, func(u unsyncedSlip) bool {
		if u.ticket <= durable {
			numbers = append(numbers, u.number)
		}
		return u.ticket <= durable
	})
	s.mu.Unlock()
	if len(numbers) > 0 {
		s.l.r.side.Slips.Receipt(s.l.id, numbers)
	}
}

// tidy drops those that their lines have overtaken, and those whose bodies never came.
func (s *slips) tidy() {
	for r := s.l.r; sleep.For(s.l.ctx, r.timing.Lease); {
		stepForSlips(r)
		s.mu.Lock()
		for id, waiting := range s.bodiless {
			if !slices.ContainsFunc(waiting, func(a arrivedSlip) bool { return !r.side.Slips.Dropped(a.HeldSlip) }) {
				delete(s.bodiless, id)
			}
		}
		s.mu.Unlock()
	}
}

// stepForSlips files those of links that have ended.
func stepForSlips(r *Replica) {
	for _, name := range r.side.Slips.Due(r.now()) {
		r.nudge(name, func(*account) {})
	}
}

// FileSlips returns once those of links that have ended have had their steps.
func (r Inside) FileSlips() { stepForSlips(r.Replica) }

// AwaitSlips comes before a copy of the records. It returns once the acknowledged mail that this side has only as slips is in its accounts.
// It waits for a lease at most: what takes longer is behind a backlog, which the copy lacks too.
func AwaitSlips(ctx context.Context, r *Replica) {
	ctx, cancel := context.WithTimeout(ctx, r.timing.Lease)
	defer cancel()
	box := &r.side.Slips
	for _, h := range box.Answered() {
		if !box.Dropped(h) {
			r.nudge(h.Account, func(*account) {}) // its lines may have overtaken it
		}
		for !box.Dropped(h) {
			if !sleep.For(ctx, r.timing.Glance()) {
				return
			}
		}
	}
}

// loadSlips comes before any step, and before any body is collected.
func loadSlips(r *Replica) {
	err := r.store.Slips.Load(func(key store.SlipKey, record []byte) {
		var m protocol.Message
		if codec.Decode(record, &m) != nil || m.Slip == nil || !m.Slip.Lines.Valid() {
			r.log.Error("dropping the record of a delivery on the peer, as it makes no sense: please report this", "account", m.Account)
			r.store.Slips.Delete(key)
			return
		}
		pin, _ := r.opts.Bodies.Pin(m.Slip.Lines.Mail().Content)
		r.side.Slips.Load(&m, releaseSlip(r, key, pin))
	})
	if err != nil {
		r.store.Fail(err)
	}
}
