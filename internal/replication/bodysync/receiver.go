package bodysync

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
)

const (
	// maxWanted bounds the bodies that one track has asked for: several round trips' worth on a long, fast link.
	maxWanted = 8192
	// An urgent fetch of up to fewIDs, such as live mail's, has as many again, or it would queue behind long ones.
	fewIDs = 32
	// storeMemory bounds the bytes that one track has taken and not yet made durable.
	storeMemory = 24 << 20
	// The peer hears of pushes taken with every request, and otherwise after this many bytes.
	reportPushesAfter = 1 << 20
)

// cost is the memory that a record takes while it is being stored, its goroutine included.
func cost(record []byte) int64 { return int64(len(record)) + 8<<10 }

// receiver is the half of a carrier that wants bodies.
type receiver struct {
	*Carrier
	inlets  [tracks]*inlet
	few     *semaphore.Weighted // the slots of short urgent fetches
	onOffer *semaphore.Weighted // and of the peer's offers, which it paces itself

	taken atomic.Int64 // see Carrier.Crossed

	mu         sync.Mutex
	flights    map[mailbox.ContentID]*flight
	pushes     int64 // taken so far
	unreported int64 // their cost, since the peer was last told
}

// inlet is the receiving end of a track.
type inlet struct {
	slots  *semaphore.Weighted // one for each flight
	memory *semaphore.Weighted
}

// A flight is a body on its way here. There is one for each id, however many want it.
type flight struct {
	id      mailbox.ContentID
	slot    *semaphore.Weighted // nil if it began with a push
	offered bool
	tier    segment.Tier

	// Guarded by receiver.mu.
	stage   stage
	track   track
	remnant *partial // until its first part comes

	done chan struct{}
	pin  *body.Pin
	err  error
	// users counts the fetches that wait, and one more until it lands. The last releases the pin.
	users atomic.Int32
}

type stage byte

const (
	looking stage = iota // in our own store
	asked
	landing // somebody has undertaken to call land
)

func (fl *flight) leave() {
	if fl.users.Add(-1) == 0 {
		fl.pin.Release()
	}
}

func newReceiver(f *Carrier) *receiver {
	r := &receiver{Carrier: f, few: semaphore.NewWeighted(maxWanted), flights: map[mailbox.ContentID]*flight{}}
	r.onOffer = semaphore.NewWeighted(MaxOffers * MaxOffered)
	for t := range tracks {
		r.inlets[t] = &inlet{slots: semaphore.NewWeighted(maxWanted), memory: semaphore.NewWeighted(storeMemory)}
	}
	r.inlets[bulk].memory = semaphore.NewWeighted(max(storeMemory, body.BulkMemory(f.bodies)))
	return r
}

// begin needs r.mu.
func (r *receiver) begin(id mailbox.ContentID, t track, slot *semaphore.Weighted) *flight {
	fl := &flight{id: id, track: t, slot: slot, done: make(chan struct{})}
	fl.users.Store(1)
	r.flights[id] = fl
	return fl
}

// wish is what one fetch is for.
type wish struct {
	ids      []mailbox.ContentID
	track    track
	meanSize int64
	offered  bool
	tier     segment.Tier
}

func (r *receiver) fetch(ctx context.Context, w wish, pins []*body.Pin) error {
	t, ids := w.track, w.ids
	slots := r.inlets[t].slots
	if t == urgent && len(ids) <= fewIDs {
		slots = r.few
	} else if w.offered {
		slots = r.onOffer
	}
	// The end of the link frees the slots of every fetch that waits, and so comes to be seen here.
	if err := slots.Acquire(ctx, int64(len(ids))); err != nil {
		return err
	}
	// Long lists of ids are backlog too. They wait their turn before they are flights, as a client may come to want one of those.
	asked := func() {}
	if t == bulk && len(ids) > fewIDs {
		pass, _ := r.link.Admit(peer.Place{Class: peer.Bodies}, len(ids)*idSize) // ask sees if the link has ended
		asked = pass.Cancel                                                      // from then on the request counts like new work
	}
	flights, begun := r.join(w, slots)
	defer func() {
		for _, fl := range flights {
			fl.leave()
		}
	}()
	r.ask(begun, w.meanSize)
	asked()
	for i, fl := range flights {
		select {
		case <-fl.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if fl.err != nil {
			return fl.err
		} else if fl.pin != nil && !w.offered {
			pins[i] = fl.pin.Clone()
		}
	}
	return nil
}

// join returns the flight of each id, and those that it had to begin.
func (r *receiver) join(w wish, slots *semaphore.Weighted) (flights, begun []*flight) {
	t, ids := w.track, w.ids
	r.mu.Lock()
	defer r.mu.Unlock()
	flights, begun = make([]*flight, len(ids)), make([]*flight, 0, len(ids))
	var hurried []mailbox.ContentID
	for i, id := range ids {
		fl := r.flights[id]
		if fl == nil {
			fl = r.begin(id, t, slots)
			fl.offered, fl.tier, begun = w.offered, w.tier, append(begun, fl)
		} else if t == urgent && fl.track == bulk {
			if fl.track = urgent; fl.stage == asked {
				hurried = append(hurried, id)
			}
		}
		fl.users.Add(1)
		flights[i] = fl
	}
	slots.Release(int64(len(ids) - len(begun)))
	if len(hurried) > 0 {
		r.request(frame{kind: kindHurry, track: urgent, ids: hurried, meanSize: w.meanSize})
	}
	return flights, begun
}

// ask requests the bodies that are not here. Their flights were begun before the store is
// looked at, so a push is found in one or the other, whenever it comes.
func (r *receiver) ask(flights []*flight, meanSize int64) {
	missing := make([]*flight, 0, len(flights))
	sought := make([]mailbox.ContentID, len(flights))
	for i, fl := range flights {
		sought[i] = fl.id
	}
	full := r.bodies.Full()
	for i, pin := range r.bodies.PinAll(sought) {
		if fl := flights[i]; pin != nil {
			r.settle(fl, pin, nil)
		} else if full {
			r.settle(fl, nil, backend.ErrDiskFull)
		} else {
			missing = append(missing, fl)
		}
	}
	if len(missing) == 0 {
		return
	}
	ids := [tracks][]mailbox.ContentID{bulk: sought[:0]}
	r.mu.Lock()
	for _, fl := range missing {
		if fl.stage != looking {
			continue
		}
		fl.stage, fl.remnant = asked, r.remnants.take(fl.id)
		if fl.remnant == nil {
			ids[fl.track] = append(ids[fl.track], fl.id)
		} else {
			r.request(frame{kind: kindWant, track: fl.track, ids: []mailbox.ContentID{fl.id}, meanSize: meanSize, had: fl.remnant.prefix()})
		}
	}
	for t := range tracks {
		if len(ids[t]) > 0 {
			r.request(frame{kind: kindWant, track: t, ids: ids[t], meanSize: meanSize})
		}
	}
	r.mu.Unlock()
	if r.link.Err() != nil {
		r.abandon()
	}
}

// request needs r.mu, which keeps the count of pushes true to the flights' stages.
func (r *receiver) request(fr frame) {
	r.unreported, fr.count = 0, r.pushes
	r.tell(fr)
}

// abandon fails every flight that waits for the peer, once the link has ended.
func (r *receiver) abandon() {
	var lost []*flight
	r.mu.Lock()
	for _, fl := range r.flights {
		if fl.stage == asked {
			fl.stage, lost = landing, append(lost, fl)
		}
	}
	r.mu.Unlock()
	r.landAll(lost, nil, r.link.Err())
}

// settle lands a flight, unless a push has come for it.
func (r *receiver) settle(fl *flight, pin *body.Pin, err error) {
	r.mu.Lock()
	ours := fl.stage != landing
	fl.stage = landing
	r.mu.Unlock()
	if ours {
		r.land(fl, pin, err)
	} else {
		pin.Release()
	}
}

// claim returns the flight that a frame from the peer ends for each of its ids, or nil if there is nothing to do.
func (r *receiver) claim(fr frame) []*flight {
	flights := make([]*flight, len(fr.ids))
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, id := range fr.ids {
		flights[i] = r.claimOne(&fr, id)
	}
	return flights
}

func (r *receiver) claimOne(fr *frame, id mailbox.ContentID) *flight {
	fl := r.flights[id]
	if fr.kind == kindPush {
		if fl == nil {
			fl = r.begin(id, urgent, nil)
		}
		r.pushes++
		if r.unreported += cost(fr.data); r.unreported >= reportPushesAfter {
			r.request(frame{kind: kindWant, track: urgent})
		}
	}
	if fl == nil || fl.stage == landing || fl.stage == looking && fr.kind != kindPush {
		return nil
	}
	fl.stage = landing
	return fl
}

// land ends a flight, which takes over the pin.
func (r *receiver) land(fl *flight, pin *body.Pin, err error) {
	r.landAll([]*flight{fl}, []*body.Pin{pin}, err)
}

// landAll is land for several. With an error there need be no pins.
func (r *receiver) landAll(flights []*flight, pins []*body.Pin, err error) {
	if errors.Is(err, body.ErrDamaged) {
		err = nil // the peer has no sound copy
	}
	r.mu.Lock()
	for _, fl := range flights {
		delete(r.flights, fl.id)
	}
	r.mu.Unlock()
	r.listings.forget(flights)
	var taken int64
	for i, pin := range pins {
		flights[i].pin = pin
		if pin != nil && flights[i].offered {
			taken++
		}
	}
	r.taken.Add(taken)
	slots := map[*semaphore.Weighted]int64{}
	for _, fl := range flights {
		if fl.remnant != nil && err != nil {
			r.remnants.keep(fl.id, fl.remnant)
		} else {
			fl.remnant.close()
		}
		fl.err = err
		close(fl.done)
		fl.leave()
		slots[fl.slot]++
	}
	delete(slots, nil)
	for slot, n := range slots {
		slot.Release(n)
	}
}
