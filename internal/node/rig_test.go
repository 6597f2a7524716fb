package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	a, b = 0, 1
	// bound is the longest that a healthy server's client may wait.
	bound = 3 * time.Second
	// linkedBound is the same while there is a link, however far behind the peer is.
	linkedBound = 600 * time.Millisecond
)

// rig is a pair of whole servers, with the default lease, on disks and a network that can fail.
type rig struct {
	record
	t     testing.TB
	wire  wire
	sides [2]*server
	tweak func(*node.Options)
	// keepDeleted starts as the default. A story that wants the space of deleted mail back sets it to 0.
	keepDeleted time.Duration
	// fault, if set, comes before every operation on a disk. It may wait, or fail the operation.
	fault atomic.Pointer[func(side int, op errorfs.Op) error]
}

// server is one run of a side.
type server struct {
	*node.Node
	disk *vfs.MemFS
	// dead says that it has lost power. It runs on, but nobody hears it.
	dead atomic.Bool
	// removed has the paths of the segments that it has deleted.
	removed sync.Map
}

func TestMain(m *testing.M) {
	fakeclock.OneThread()
	m.Run()
}

// The race detector has only one thread, so the longest tests run without it.
func skipIfRacing(t *testing.T) {
	if fakeclock.Racing() && !*thorough {
		t.Skip("run it without -race, as make test does, or with -thorough")
	}
}

// story runs on a fake clock. So waits are exact, cost nothing, and don't depend on the machine.
func story(t *testing.T, tell func(*rig)) {
	t.Helper()
	fakeclock.Test(t, func(t *testing.T) { tell(newRig(t)) })
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, tweak: func(*node.Options) {}, keepDeleted: nodetest.KeepDeleted}
	for side := range r.sides {
		r.sides[side] = &server{disk: vfs.NewCrashableMem()}
	}
	t.Cleanup(func() {
		r.fault.Store(nil)
		r.stop(a)
		r.stop(b)
		r.wire.cut()
		r.wire.carriers.Wait()
		time.Sleep(10 * time.Millisecond) // a writer of bodies may still be waiting for its group to grow, and the fake clock ends with the test
	})
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) inject(fault func(side int, op errorfs.Op) error) { r.fault.Store(&fault) }

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// The parts of a disk, by how their files' names end.
const (
	metadata = ".log"
	bodies   = ".seg"
)

func syncs(op errorfs.Op, part string) bool { return isSync(op) && strings.HasSuffix(op.Path, part) }

func (r *rig) start(side int) {
	r.t.Helper()
	s := r.sides[side]
	o := nodetest.Options(r.t, mailbox.Side(side), errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll && strings.HasSuffix(op.Path, bodies) {
			s.removed.Store(op.Path, nil)
		}
		if fault := r.fault.Load(); fault != nil {
			return (*fault)(side, op)
		}
		return nil
	})))
	port := r.wire.plug(side)
	if s.dead.Load() {
		r.unplug(side)
	}
	o.Lease, o.PeerListener, o.Dial = 0, port, port.dial
	o.KeepDeleted = r.keepDeleted
	r.tweak(&o)
	var err error
	if s.Node, err = node.Open(o); errors.Is(err, store.ErrDamaged) {
		s.Node, err = node.Open(o) // as `twinbox serve` does
	}
	r.must(err)
}

func (r *rig) unplug(side int) { r.wire.change(func() { r.wire.ports[side] = nil }) }

func (r *rig) stop(side int) {
	if s := r.sides[side]; s.Node != nil {
		if err := s.Close(); err != nil && !s.dead.Load() {
			r.t.Error(err)
		}
	}
}

// restart starts a side again, on a disk.
func (r *rig) restart(side int, disk *vfs.MemFS) {
	r.t.Helper()
	r.stop(side)
	r.sides[side] = &server{disk: disk}
	r.start(side)
}

// pair starts both sides, and waits until they have met.
func (r *rig) pair() {
	r.t.Helper()
	r.start(a)
	r.start(b)
	r.settle()
}

// image returns what would be on a side's disk after a loss of power, which keeps a share of what wasn't synced.
func (r *rig) image(side, percent int) *vfs.MemFS {
	// A MemFS undoes every removal that wasn't synced, but the worst case is that it stays.
	var removed []string
	r.sides[side].removed.Range(func(path, _ any) bool {
		removed = append(removed, path.(string))
		return true
	})
	image := r.sides[side].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	for _, path := range removed {
		r.must(image.RemoveAll(path))
	}
	return image
}

// restore stops a side, and puts a backup in place of its data folder. The witness stays.
func (r *rig) restore(side int, backup *vfs.MemFS) {
	r.stop(side)
	r.must(backup.RemoveAll("/state"))
	_, err := vfs.Clone(r.sides[side].disk, backup, "/state", "/state", vfs.CloneSync)
	r.must(err)
	root, err := backup.OpenDir("/")
	r.must(err)
	r.must(root.Sync())
	r.sides[side] = &server{disk: backup}
}

// await allows the 60 s that convergence may take.
func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting for %s:\n%+v\n%+v", what, r.sides[a].Status(), r.sides[b].Status())
		}
	}
}

func (r *rig) anyDead() bool { return r.sides[a].dead.Load() || r.sides[b].dead.Load() }

// settle waits until the sides agree, with no client's help, or one loses power.
func (r *rig) settle() {
	r.t.Helper()
	settled := func(side int) bool {
		s := r.sides[side].Status()
		return s.CaughtUp && !s.Rebuilding && s.Backlog.Accounts == 0
	}
	r.await("the sides to agree", func() bool { return r.anyDead() || settled(a) && settled(b) })
}

// converge settles, and fails the test for each promise that is broken.
func (r *rig) converge() {
	r.t.Helper()
	r.settle()
	for _, broken := range append(r.checkOwnCopies(), r.check()...) {
		r.t.Error(broken)
	}
}

// inTime fails the test if a client's call fails, or takes longer than limit.
func (r *rig) inTime(limit time.Duration, what string, call func() error) {
	r.t.Helper()
	began := time.Now()
	if err := call(); err != nil || time.Since(began) > limit {
		r.t.Errorf("%s at %s took %v, with error %v", what, began.Format("04:05.000"), time.Since(began), err)
	}
}

func (r *rig) promptly(what string, call func() error) {
	r.t.Helper()
	r.inTime(bound, what, call)
}

func (r *rig) quickly(what string, call func() error) {
	r.t.Helper()
	r.inTime(linkedBound, what, call)
}

// convergeWithin is converge, and fails the test if a message has had more than so many new UIDs.
func (r *rig) convergeWithin(newUIDs int) {
	r.t.Helper()
	if r.converge(); r.renumberings() > newUIDs {
		r.t.Errorf("a message was renumbered %d times", r.renumberings())
	}
}

func (r *rig) awaitLink() {
	r.t.Helper()
	r.await("the link", func() bool { return r.sides[a].Status().Linked && r.sides[b].Status().Linked })
}

// part cuts the link, and waits until both sides are alone.
func (r *rig) part() {
	r.wire.cut()
	time.Sleep(bound)
}

func (r *rig) rejoin() {
	r.t.Helper()
	r.wire.repair()
	r.awaitLink()
}

// every pauses and calls do, until it is stopped. Stopping waits for the clients that do has started.
func (r *rig) every(pause time.Duration, do func(i int, clients *sync.WaitGroup)) (stop func()) {
	stopped := make(chan struct{})
	var clients sync.WaitGroup
	clients.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-stopped:
				return
			case <-time.After(pause):
			}
			do(i, &clients)
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopped)
		clients.Wait()
	})
	r.t.Cleanup(stop)
	return stop
}

// together runs a client for each home, and waits for both.
func together(client func(account string)) {
	var clients sync.WaitGroup
	for home := range 2 {
		clients.Go(func() { client(accountAt(home)) })
	}
	clients.Wait()
}

func accountAt(home int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("u", i); mailbox.Home(name) == mailbox.Side(home) {
			return name
		}
	}
}

// keepsTheLink fails the test if the link ends during some work.
func (r *rig) keepsTheLink(work func()) {
	r.t.Helper()
	links := r.sides[a].Status().Links
	work()
	if s := r.sides[a].Status(); !s.Linked || s.Links != links {
		r.t.Error("the link ended")
	}
}

// atEachHome tells a story about an account of a's, and about one of b's.
func atEachHome(t *testing.T, name string, tell func(r *rig, account string)) {
	for home := range 2 {
		t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				stock(r)
				tell(r, accountAt(home))
			})
		})
	}
}
