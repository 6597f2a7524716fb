package bodysync

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/replication/peer"
)

// Bug L71.
func TestAPartThatWaitsAsBacklogIsHurriedForAClient(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	id := a.deliver(1, 200_000)[0]
	allTheRoom := must.Get(a.link.Admit(peer.Place{Class: peer.Bodies}, 1<<30))(t)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer allTheRoom.Cancel()
	fetches.Go(func() { b.fetch(t, false, id) })
	must.Await(t, "the backlog has taken the body", func() bool {
		a.sender.mu.Lock()
		defer a.sender.mu.Unlock()
		return len(a.sender.hurried) == 1
	})
	fetches.Go(func() { b.fetch(t, true, id) })
	must.Await(t, "the client has it", func() bool { return b.Get(id) == nil })
}

// Bug L71.
func TestABodyThatIsHurriedJustBeforeTheBacklogTakesItStaysHurried(t *testing.T) {
	a, _ := connect(t, inMemory(t), inMemory(t), nil)
	s := a.sender
	s.outlets[bulk].workers, s.outlets[urgent].workers = readers, readers // so that none is started
	must.Succeed(t, s.want(frame{kind: kindWant, track: bulk, ids: absent(1)}))
	must.Succeed(t, s.want(frame{kind: kindHurry, track: urgent, ids: absent(1)}))
	hurried, _ := s.beginParts(absent(1)[0])
	select {
	case <-hurried:
	default:
		t.Error("its parts would wait as backlog")
	}
}

// Bug RP4.
func TestABacklogsLargeBodiesCrossOneAfterAnother(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	ids := a.deliver(4, 3<<20)
	allTheRoom := must.Get(a.link.Admit(peer.Place{Class: peer.Bodies}, 1<<30))(t)
	var fetch sync.WaitGroup
	defer fetch.Wait()
	defer allTheRoom.Cancel()
	fetch.Go(func() { b.fetch(t, false, ids...) })
	begun := func() int {
		a.sender.mu.Lock()
		defer a.sender.mu.Unlock()
		return len(a.sender.hurried)
	}
	must.Await(t, "the first has begun", func() bool { return begun() > 0 })
	time.Sleep(200 * time.Millisecond)
	if n := begun(); n != 1 {
		t.Errorf("%d share the link, and would all be lost with it", n)
	}
}

// Bug RP4. Each link is reset once it has carried a part of the body.
func TestABodyCrossesThoughNoLinkOutlivesIt(t *testing.T) {
	for _, size := range []int{3 << 19, 3 << 20} {
		from, to, remnants := inMemory(t), inMemory(t), newRemnants(t)
		ids := side{Store: from}.deliver(1, size)
		for links := 1; to.Get(ids[0]) != nil; links++ {
			if links > 40 {
				t.Fatalf("%d bytes have not crossed", size)
			}
			a, b := connectWith(t, from, to, remnants, func(w *wire.Wire) { w.SetRate(4 << 20) })
			var fetch sync.WaitGroup
			fetch.Go(func() {
				pins, _ := b.Fetch(t.Context(), ids, 0, false)
				for _, pin := range pins {
					t.Cleanup(pin.Release)
				}
			})
			must.Await(t, "a part has crossed", func() bool {
				_, received := b.link.Bytes()
				return int(received) > size/4 || to.Get(ids[0]) == nil
			})
			for _, s := range []side{a, b} {
				s.link.Close(io.EOF)
				s.Wait()
			}
			fetch.Wait()
		}
	}
}

func TestARemnantOfAnotherRecordIsNotContinued(t *testing.T) {
	a, b := connect(t, inMemory(t), inMemory(t), nil)
	for _, id := range []mailbox.ContentID{a.deliver(1, 100)[0], a.deliver(1, 3<<20)[0]} {
		other := []byte("packed otherwise")
		p := &partial{spool: b.Spool(), sum: xxhash.New(), length: int64(len(other))}
		must.Get(io.MultiWriter(p.spool, p.sum).Write(other))(t)
		b.remnants.keep(id, p)
		b.fetch(t, false, id)
	}
}
