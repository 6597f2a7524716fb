package bodysync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// side is one end of a link.
type side struct {
	*bodytest.Store
	*Carrier
}

// connect links two stores. If shape is given, the link runs through a wire that it sets up.
func connect(t testing.TB, a, b *bodytest.Store, shape func(*wire.Wire)) (side, side) {
	return connectWith(t, a, b, newRemnants(t), shape)
}

func newRemnants(t testing.TB) *Remnants {
	r := new(Remnants)
	t.Cleanup(r.Close)
	return r
}

// connectWith is connect for a b that has had other links.
func connectWith(t testing.TB, a, b *bodytest.Store, ofB *Remnants, shape func(*wire.Wire)) (side, side) {
	remnants := [2]*Remnants{newRemnants(t), ofB}
	var listeners [2]net.Listener
	var dial [2]string
	for i := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must.Succeed(t, err)
		listeners[i], dial[1-i] = listener, listener.Addr().String()
	}
	if shape != nil {
		w, err := wire.New(dial[1], dial[0])
		must.Succeed(t, err)
		t.Cleanup(w.Close)
		shape(w)
		dial = [2]string{w.Address(wire.A), w.Address(wire.B)}
	}
	sides := [2]side{{Store: a}, {Store: b}}
	var linking sync.WaitGroup
	for i, name := range []mailbox.Side{mailbox.A, mailbox.B} {
		connector := peer.Connect(peer.Options{Side: name, Keys: func() []string { return []string{"key"} }, Listener: listeners[i], Address: dial[i], Silence: time.Minute})
		linking.Go(func() {
			link, err := connector.Next(t.Context())
			must.Succeed(t, err)
			sides[i].Carrier = New(link, sides[i].Store.Store, remnants[i], func() func() { return func() {} })
			t.Cleanup(func() { connector.Close(); sides[i].Wait() })
		})
	}
	linking.Wait()
	return sides[0], sides[1]
}

func inMemory(t testing.TB, tweaks ...func(*body.Options)) *bodytest.Store {
	return bodytest.Open(t, vfs.NewMem(), "", tweaks...)
}

func (s side) deliver(n, size int) (ids []mailbox.ContentID) {
	for range n {
		ids = append(ids, s.Deliver(bodytest.Noise(size)))
	}
	return ids
}

// absent returns ids that no side has.
func absent(n int) []mailbox.ContentID {
	ids := make([]mailbox.ContentID, n)
	for i := range ids {
		ids[i][0], ids[i][1] = byte(i), byte(i>>8)
	}
	return ids
}

// fetch fails the test unless every body arrives.
func (s side) fetch(t testing.TB, isUrgent bool, ids ...mailbox.ContentID) {
	pins, err := s.Fetch(t.Context(), ids, 0, isUrgent)
	if err != nil {
		t.Error(err)
	}
	for i, pin := range pins {
		if pin == nil || pin.Content() != ids[i] || s.Get(ids[i]) != nil {
			t.Errorf("%v did not arrive", ids[i])
		}
		pin.Release()
	}
}

func (s side) sent() int {
	sent, _ := s.link.Bytes()
	return int(sent)
}

// gate holds up one kind of operation on segments, while it has a quota of them to hold.
type gate struct {
	quota, held atomic.Int32
	open        func()
}

func (g *gate) on(t *testing.T, kind errorfs.OpKind) func(*body.Options) {
	ctx, cancel := context.WithCancel(t.Context())
	g.open = cancel
	return func(o *body.Options) {
		o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, ".seg") && g.quota.Add(-1) >= 0 {
				g.held.Add(1)
				<-ctx.Done()
			}
			return nil
		}))
	}
}

func TestBodiesOfAnySizeCrossOnceHoweverManyWantThem(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	var ids []mailbox.ContentID
	total := 0
	for _, size := range []int{0, 1, 100_000, 1 << 20, body.Small, 3 << 20} {
		ids, total = append(ids, a.deliver(1, size)...), total+size
	}
	var fetches sync.WaitGroup
	for i := range 8 {
		fetches.Go(func() { b.fetch(t, i%2 == 0, append(ids[:len(ids):len(ids)], ids[2])...) })
	}
	fetches.Wait()
	if a.sent() > total+90_000 {
		t.Errorf("%d bytes crossed for %d", a.sent(), total)
	}
}

func TestMoreIDsThanAWindowCross(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	b.fetch(t, false, a.deliver(maxIDs+100, 16)...)
	_, err := b.Fetch(t.Context(), absent(2*maxWanted), 0, false)
	must.Succeed(t, err)
}

func TestAWantThatCrossesAPushDoesNotDoubleIt(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), func(w *wire.Wire) { w.SetDelay(5 * time.Millisecond) })
	const senders, each, size = 10, 10, 50_000
	var deliveries sync.WaitGroup
	for i := range senders {
		deliveries.Go(func() {
			for range each {
				pin, err := a.Put(t.Context(), bytes.NewReader(bodytest.Noise(size)), pushing(a))
				must.Succeed(t, err)
				b.fetch(t, i%2 == 0, pin.Content())
			}
		})
	}
	deliveries.Wait()
	if a.sent() > senders*each*size*102/100 {
		t.Errorf("%d bytes crossed for %d", a.sent(), senders*each*size)
	}
}

func TestPushesThatAreDroppedArePulled(t *testing.T) {
	var network *wire.Wire
	a, b := connect(t, inMemory(t), inMemory(t), func(w *wire.Wire) { network = w })
	network.SilenceFrom(wire.B)
	var ids []mailbox.ContentID
	for range pushWindow/cost(nil) + 50 {
		id := bodytest.ID(bodytest.Noise(16))
		ids = append(ids, id)
		a.Push(id, nil) // not its record, so the peer stores nothing
	}
	if n := len(a.sender.pushes); n == len(ids) {
		t.Errorf("all %d pushes were queued for a silent peer", n)
	}
	dropped, err := a.Put(t.Context(), bytes.NewReader(bodytest.Noise(100)), pushing(a))
	must.Succeed(t, err)
	network.Heal()
	b.fetch(t, true, dropped.Content())
	if pins, err := b.Fetch(t.Context(), ids[:1], 0, true); err != nil || pins[0] != nil {
		t.Errorf("a bad push gave %v, %v", pins, err)
	}
}

// Nor then does a receipt, whose delay the peer would take for a full link, and send nothing.
func TestARequestDoesNotQueueBehindTheAskersOwnMail(t *testing.T) {
	var between *wire.Wire
	a, b := connect(t, inMemory(t), inMemory(t), func(w *wire.Wire) { between = w; w.SetRate(32 << 10) })
	wanted := a.deliver(1, 100)
	for range 64 {
		pin, err := b.Put(t.Context(), bytes.NewReader(bodytest.Noise(4<<10)), pushing(b))
		must.Succeed(t, err)
		pin.Release()
	}
	b.fetch(t, true, wanted...)
	b.sender.mu.Lock()
	pushes := b.sender.pushesTaken + int64(len(b.sender.pushes))
	b.sender.mu.Unlock()
	allHaveCome := func() bool {
		a.receiver.mu.Lock()
		defer a.receiver.mu.Unlock()
		return a.receiver.pushes == pushes
	}
	if allHaveCome() {
		t.Error("the request came after all the pushes")
	}
	between.SetRate(0)
	must.Await(t, "the pushes come, or that check could never fail", allHaveCome)
}

func TestWhatThePeerLacksIsNilAndDamageHereIsRepaired(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	ids := []mailbox.ContentID{bodytest.ID([]byte("nowhere"))}
	for _, size := range []int{1000, 3 << 20} {
		data := bodytest.Noise(size)
		ids = append(ids, a.Deliver(data))
		a.Flip(data[size-20:])
	}
	pins, err := b.Fetch(t.Context(), ids, 0, false)
	if err != nil || !reflect.DeepEqual(pins, make([]*body.Pin, len(ids))) {
		t.Errorf("got %v, %v", pins, err)
	}

	data := bodytest.Noise(1000)
	id := a.Deliver(data)
	b.Deliver(data)
	b.Flip(data[:20])
	if b.Get(id) == nil {
		t.Error("damage was served")
	}
	b.fetch(t, true, id)
}

func TestUrgentBodiesOvertakeABacklog(t *testing.T) {
	var reads gate
	a, b := connect(t, inMemory(t, reads.on(t, errorfs.OpFileReadAt)), inMemory(t), nil)
	backlog, other := a.deliver(3*readers, 100), a.deliver(1, 3<<20)
	// A request for each, as neighbours would share a read: every bulk worker must be stuck, and all the reads in use.
	const bulkReads = min(readers, readAhead/minRead)
	reads.quota.Store(bulkReads)
	var fetches sync.WaitGroup
	for _, id := range backlog {
		fetches.Go(func() { b.fetch(t, false, id) })
	}
	must.Await(t, "every bulk worker is stuck", func() bool {
		a.sender.mu.Lock()
		defer a.sender.mu.Unlock()
		return reads.held.Load() == bulkReads && len(a.sender.wanted) == len(backlog) && a.sender.outlets[bulk].workers == readers
	})
	b.fetch(t, true, append(other, backlog...)...)
	reads.open()
	fetches.Wait()
}

func TestAShortUrgentFetchPassesAWindowOfLongOnes(t *testing.T) {
	var network *wire.Wire
	_, b := connect(t, inMemory(t), inMemory(t), func(w *wire.Wire) { network = w })
	network.Silence()
	for ids := range slices.Chunk(absent(maxWanted), maxIDs) {
		go b.Fetch(t.Context(), ids, 0, true)
	}
	must.Await(t, "the window is full", func() bool {
		b.receiver.mu.Lock()
		defer b.receiver.mu.Unlock()
		return len(b.receiver.flights) == maxWanted
	})
	b.fetch(t, true, b.deliver(1, 100)...)
}

func TestUrgentRequestsEndOneByOneShortestFirst(t *testing.T) {
	s := newSender(&Carrier{ctx: t.Context()})
	o := s.outlets[urgent]
	o.workers = readers // so that none is started
	const long = 3 * turn
	ids := absent(2*long + 1)
	first, second, short := ids[:long], ids[long:2*long], ids[2*long:]
	for _, ids := range [][]mailbox.ContentID{first, second, short} {
		must.Succeed(t, s.want(frame{kind: kindWant, track: urgent, ids: slices.Clone(ids), meanSize: shortRequest}))
	}
	var served []mailbox.ContentID
	for some, _ := s.next(o); some != nil; some, _ = s.next(o) {
		served = append(served, some...)
	}
	if !slices.Equal(served, slices.Concat(short, first, second)) {
		t.Errorf("they were served in the order %v", served)
	}
}

// On a full link, the readers hold the first shares of a request while they wait for their turn. The link goes by rank, and then by age.
func TestRequestsOfOneLengthLeaveOneByOne(t *testing.T) {
	const requests, length = 4, 4 * readers * turn
	s := newSender(&Carrier{ctx: t.Context()})
	o := s.outlets[urgent]
	o.workers = readers // so that none is started
	ids := absent(requests * length)
	for some := range slices.Chunk(ids, length) {
		must.Succeed(t, s.want(frame{kind: kindWant, track: urgent, ids: slices.Clone(some), meanSize: shortRequest}))
	}
	var last peer.Place
	for i := 0; i < len(ids); i += turn {
		piece, rank := s.next(o)
		place := s.begin(o, rank).Place
		if piece[0] != ids[i] || place.Rank < last.Rank || place.Begun <= last.Begun {
			t.Fatalf("share %d begins with body %d, and has the place %v after %v", i/turn, slices.Index(ids, piece[0]), place, last)
		}
		last = place
	}
}

func TestShortRequestsKeepTheirOrderAndTheRestGoBySize(t *testing.T) {
	s := newSender(&Carrier{ctx: t.Context()})
	o := s.outlets[urgent]
	o.workers = readers // so that none is started
	ids := absent(12 + 20 + 5 + 1 + 3)
	for _, r := range []struct{ bodies, meanSize int }{{12, maxMeanSize}, {20, maxMeanSize / 2}, {5, 10_000}, {1, 8 * shortRequest}, {3, 100}} {
		must.Succeed(t, s.want(frame{kind: kindWant, track: urgent, ids: ids[:r.bodies], meanSize: int64(r.meanSize)}))
		ids = ids[r.bodies:]
	}
	var order []int
	for piece, _ := s.next(o); piece != nil; piece, _ = s.next(o) {
		order = append(order, len(piece))
	}
	if want := []int{5, 1, 3, turn, turn, 20 - 2*turn, turn, 12 - turn}; !slices.Equal(order, want) {
		t.Errorf("the requests went in the order %v, not %v", order, want)
	}
}

func TestLiveMailPassesBulkThatWaitsForTheDisk(t *testing.T) {
	var syncs gate
	a, b := connect(t, inMemory(t), inMemory(t, syncs.on(t, errorfs.OpFileSyncData)), nil)
	backlog := a.deliver(3, 1000)
	syncs.quota.Store(1)
	var bulk sync.WaitGroup
	bulk.Go(func() { b.fetch(t, false, backlog...) })
	must.Await(t, "a sync is held", func() bool { return syncs.held.Load() == 1 })
	b.fetch(t, true, a.deliver(1, 1000)...)
	syncs.open()
	bulk.Wait()
}

func TestASmallBodyPassesAHugeOne(t *testing.T) {
	var reads gate
	a, b := connect(t, inMemory(t, reads.on(t, errorfs.OpFileReadAt)), inMemory(t), nil)
	huge, small := a.deliver(1, 3<<20), a.deliver(1, 100)
	reads.quota.Store(1)
	var slow sync.WaitGroup
	slow.Go(func() { b.fetch(t, true, huge...) })
	must.Await(t, "a read is held", func() bool { return reads.held.Load() == 1 })
	b.fetch(t, true, small...)
	reads.open()
	slow.Wait()
}

func TestAFetchEndsWithItsContextOrTheLinkAndHoldsNothing(t *testing.T) {
	var network *wire.Wire
	a, b := connect(t, inMemory(t), inMemory(t), func(w *wire.Wire) { network = w })
	here := b.deliver(1, 100)
	ids := append(here, a.deliver(2, 100)...)
	network.Silence()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := b.Fetch(ctx, ids, 0, false); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	time.AfterFunc(10*time.Millisecond, func() { b.link.Close(nil) })
	for range 2 {
		if _, err := b.Fetch(t.Context(), ids, 0, true); !errors.Is(err, peer.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
	b.Delete(bodytest.Sync, here...)
	must.Await(t, "the bodies are collected", func() bool { return b.Stats().Bytes == 0 })
}

func TestAFullDiskFailsAFetchButStillServes(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t, func(o *body.Options) { o.Budget = 1 }), nil)
	a.fetch(t, true, b.deliver(1, 100)...)
	if _, err := b.Fetch(t.Context(), a.deliver(1, 100), 0, true); !errors.Is(err, backend.ErrDiskFull) {
		t.Errorf("got %v", err)
	}
}

func TestAPeerThatBreaksTheRulesLosesTheLink(t *testing.T) {
	var parts []frame
	for i := range maxPartial + 1 {
		parts = append(parts, frame{kind: kindPart, ids: []mailbox.ContentID{{byte(i)}}})
	}
	for _, frames := range [][]frame{{{kind: kinds}}, {{kind: kindWant, count: 1}}, parts} {
		a, b := connect(t, inMemory(t), inMemory(t), nil)
		for _, fr := range frames {
			a.tell(fr)
		}
		if <-b.link.Done(); !strings.Contains(b.link.Err().Error(), "bodies") {
			t.Errorf("the link ended with %v", b.link.Err())
		}
	}
}

func FuzzDecode(f *testing.F) {
	for k := range kinds {
		head := frame{kind: k, track: bulk, count: 300, ids: []mailbox.ContentID{{1}}}.head()
		f.Add(head)
		f.Add(append(head, "data"...))
		f.Add(slices.Concat(frame{kind: k}.with([]body.Loaded{{Bytes: []byte("one")}, {}, {Bytes: []byte("three")}})...))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		fr, err := decode(raw)
		if err != nil {
			return
		}
		if again, err := decode(append(fr.head(), fr.data...)); err != nil || !reflect.DeepEqual(again, fr) {
			t.Errorf("%+v came back as %+v, %v", fr, again, err)
		}
	})
}

func TestAFrameSkipsNewFieldsAndDoesNotCopyItsData(t *testing.T) {
	head := append(frame{kind: kindPush, ids: absent(1)}.head(), 15<<3, 1) // a number with tag 15
	head[0] += 2
	raw := append(head, "data"...)
	if fr, err := decode(raw); err != nil || string(fr.data) != "data" || &fr.data[0] != &raw[len(head)] {
		t.Errorf("got %+v, %v", fr, err)
	}
}

func TestAPauseReachesThePeerAndEndsWithTheLink(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	paused := func() bool {
		b.sender.mu.Lock()
		defer b.sender.mu.Unlock()
		return b.sender.resume != nil
	}
	a.sender.tellPaused(true)
	must.Await(t, "b pauses", paused)
	a.sender.tellPaused(false)
	must.Await(t, "b resumes", func() bool { return !paused() })
	a.sender.tellPaused(true)
	must.Await(t, "b pauses again", paused)
	a.link.Close(nil)
	if b.Wait(); paused() {
		t.Error("the pause has outlived its link")
	}
}

func TestAHeaderCrossesOnceHoweverManyListIt(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	const messages, size = 2 * maxHeaderIDs, 1000
	var ids []mailbox.ContentID
	var want [][]byte
	for range messages {
		header := fmt.Appendf(nil, "X: %x\r\n\r\n", bodytest.Noise(size/2))
		ids, want = append(ids, a.Deliver(append(header, "text"...))), append(want, header)
	}
	ids, want = append(ids, absent(1)...), append(want, nil)
	var readers sync.WaitGroup
	for first := range 8 {
		readers.Go(func() {
			for range 2 {
				if got, _, err := b.Headers(t.Context(), ids[first:]); err != nil || !slices.EqualFunc(got, want[first:], bytes.Equal) {
					t.Errorf("the headers are not those that were stored: %v", err)
				}
			}
		})
	}
	if readers.Wait(); a.sent() > messages*size*3/2 {
		t.Errorf("%d bytes crossed, for headers of %d", a.sent(), messages*size)
	}
	if b.fetch(t, false, ids[:messages]...); len(b.listings.kept) > 0 || b.listings.keptBytes != 0 {
		t.Errorf("%d headers are kept, though their bodies have come", len(b.listings.kept))
	}
}

func TestManyShortListingsShareARoundTrip(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	var between *wire.Wire
	a, b := connect(t, inMemory(t), inMemory(t), func(w *wire.Wire) { between = w })
	ids := a.deliver(headersAtOnce/leastListing+1, 40)
	between.SetDelay(roundTrip / 2)
	began := time.Now()
	var readers sync.WaitGroup
	for _, id := range ids {
		readers.Go(func() {
			got, _, err := b.Headers(t.Context(), []mailbox.ContentID{id})
			if err != nil || len(got[0]) == 0 {
				t.Errorf("a header is missing: %v", err)
			}
		})
	}
	readers.Wait()
	if took := time.Since(began); took > 12*roundTrip {
		t.Errorf("%d listings took %v", len(ids), took)
	}
}

func TestWhatAClientWaitsForPassesPushesThatAreLate(t *testing.T) {
	var between *wire.Wire
	a, b := connect(t, inMemory(t), inMemory(t), func(w *wire.Wire) { between = w })
	wanted := a.deliver(1, 100)
	must.Await(t, "the path passes for a wide one", func() bool {
		before := a.link.Urgent.Sent()
		pin := must.Get(a.Put(t.Context(), bytes.NewReader(bodytest.Noise(120<<10)), pushing(a)))(t)
		defer pin.Release()
		pushed := a.link.Urgent.Sent() > before+120<<10
		b.fetch(t, true, append(a.deliver(1, 100), pin.Content())...)
		return pushed
	})
	between.SetRate(8 << 10)
	sent := a.link.Urgent.Sent()
	must.Await(t, "the pushes are late", func() bool {
		must.Get(a.Put(t.Context(), bytes.NewReader(bodytest.Noise(16<<10)), pushing(a)))(t).Release()
		return a.link.Urgent.Clogged()
	})
	if b.fetch(t, true, wanted...); b.link.Urgent.Received()-sent > (a.link.Urgent.Sent()-sent)*3/4 {
		t.Error("the body came after the pushes")
	}
	between.SetRate(0)
}

// pushing returns Push as body.Store.Put takes it.
func pushing(to interface {
	Push(mailbox.ContentID, []byte) bool
}) func(mailbox.ContentID, []byte) {
	return func(id mailbox.ContentID, record []byte) { to.Push(id, record) }
}
