package bodysync

import (
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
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
