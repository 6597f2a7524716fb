// Package rig runs a pair of whole servers on a fake clock, for the tests in test/stories.
// A file that is named for one of their packages has the steps of that subject which other packages use too.
package rig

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
	"twinbox.dev/twinbox/internal/storage/ring"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	A, B = 0, 1
	// Bound is the longest that a healthy server's client may wait.
	Bound = 3 * time.Second
	// LinkedBound is the same while there is a link, however far behind the peer is.
	LinkedBound = 600 * time.Millisecond
)

// Rig is a pair of whole servers, with the default lease, on disks and a network that can fail.
type Rig struct {
	Record
	T     testing.TB
	Wire  Wire
	Sides [2]*Server
	Tweak func(*node.Options)
	// KeepDeleted starts as the default. A story that wants the space of deleted mail back sets it to 0.
	KeepDeleted time.Duration
	// Fault, if set, comes before every operation on a disk. It may wait, or fail the operation.
	Fault atomic.Pointer[func(side int, op errorfs.Op) error]
}

// Server is one run of a side.
type Server struct {
	*node.Node
	FS *vfs.MemFS
	// Dead says that it has lost power. It runs on, but nobody hears it.
	Dead atomic.Bool
	// removed has the paths of the segments that it has deleted.
	removed sync.Map
}

// Long marks one of the longest tests. They are left out with -short, and under the race detector, which has only one thread.
func Long(t *testing.T) {
	if (testing.Short() || fakeclock.Racing()) && !*Thorough {
		t.Skip("run it without -race and -short, as make test does, or with -thorough")
	}
}

// Story runs on a fake clock. So waits are exact, cost nothing, and don't depend on the machine.
func Story(t *testing.T, tell func(*Rig)) {
	t.Helper()
	fakeclock.Test(t, func(t *testing.T) { tell(NewRig(t)) })
}

func NewRig(t testing.TB) *Rig {
	r := &Rig{T: t, Tweak: func(*node.Options) {}, KeepDeleted: nodetest.KeepDeleted}
	for side := range r.Sides {
		r.Sides[side] = &Server{FS: vfs.NewCrashableMem()}
	}
	t.Cleanup(func() {
		r.Fault.Store(nil)
		r.Stop(A)
		r.Stop(B)
		r.Wire.Cut()
		r.Wire.carriers.Wait()
		time.Sleep(10 * time.Millisecond) // a writer of bodies may still be waiting for its group to grow, and the fake clock ends with the test
	})
	return r
}

func (r *Rig) Must(err error) {
	r.T.Helper()
	if err != nil {
		r.T.Fatal(err)
	}
}

func (r *Rig) Inject(fault func(side int, op errorfs.Op) error) { r.Fault.Store(&fault) }

func IsSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// The parts of a disk, by how their files' names end.
const (
	Metadata = ".log"
	Bodies   = ".seg"
	Ring     = ring.Suffix
)

// Touches counts the ring with the metadata, whose log it stands in for.
func Touches(op errorfs.Op, part string) bool {
	return strings.HasSuffix(op.Path, part) || part == Metadata && strings.HasSuffix(op.Path, Ring)
}

func Syncs(op errorfs.Op, part string) bool { return IsSync(op) && Touches(op, part) }

func (r *Rig) Start(side int) {
	r.T.Helper()
	s := r.Sides[side]
	o := nodetest.Options(r.T, mailbox.Side(side), errorfs.Wrap(s.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll && strings.HasSuffix(op.Path, Bodies) {
			s.removed.Store(op.Path, nil)
		}
		if fault := r.Fault.Load(); fault != nil {
			return (*fault)(side, op)
		}
		return nil
	})))
	port := r.Wire.plug(side)
	if s.Dead.Load() {
		r.Unplug(side)
	}
	o.Lease, o.PeerListener, o.Dial = 0, port, port.dial
	o.KeepDeleted = r.KeepDeleted
	r.Tweak(&o)
	var err error
	if s.Node, err = node.Open(o); errors.Is(err, store.ErrDamaged) {
		s.Node, err = node.Open(o) // as `twinbox serve` does
	}
	r.Must(err)
}

func (r *Rig) Unplug(side int) { r.Wire.change(func() { r.Wire.ports[side] = nil }) }

func (r *Rig) Stop(side int) {
	if s := r.Sides[side]; s.Node != nil {
		if err := s.Close(); err != nil && !s.Dead.Load() {
			r.T.Error(err)
		}
	}
}

// Restart starts a side again, on a disk.
func (r *Rig) Restart(side int, disk *vfs.MemFS) {
	r.T.Helper()
	r.Stop(side)
	r.Sides[side] = &Server{FS: disk}
	r.Start(side)
}

// Pair starts both sides, and waits until they have met.
func (r *Rig) Pair() {
	r.T.Helper()
	r.Start(A)
	r.Start(B)
	r.Settle()
}

// Image returns what would be on a side's disk after a loss of power, which keeps a share of what wasn't synced.
func (r *Rig) Image(side, percent int) *vfs.MemFS {
	// A MemFS undoes every removal that wasn't synced, but the worst case is that it stays.
	var removed []string
	r.Sides[side].removed.Range(func(path, _ any) bool {
		removed = append(removed, path.(string))
		return true
	})
	image := r.Sides[side].FS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	for _, path := range removed {
		r.Must(image.RemoveAll(path))
	}
	return image
}

// Restore stops a side, and puts a backup in place of its data folder. The witness stays.
func (r *Rig) Restore(side int, backup *vfs.MemFS) {
	r.Stop(side)
	r.Must(backup.RemoveAll("/state"))
	_, err := vfs.Clone(r.Sides[side].FS, backup, "/state", "/state", vfs.CloneSync)
	r.Must(err)
	root, err := backup.OpenDir("/")
	r.Must(err)
	r.Must(root.Sync())
	r.Sides[side] = &Server{FS: backup}
}

// Await allows the 60 s that convergence may take.
func (r *Rig) Await(what string, done func() bool) {
	r.T.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.T.Fatalf("gave up waiting for %s:\n%+v\n%+v", what, r.Sides[A].Status(), r.Sides[B].Status())
		}
	}
}

func (r *Rig) AnyDead() bool { return r.Sides[A].Dead.Load() || r.Sides[B].Dead.Load() }

// Settle waits until the sides agree, with no client's help, or one loses power.
func (r *Rig) Settle() {
	r.T.Helper()
	settled := func(side int) bool {
		s := r.Sides[side].Status()
		return s.CaughtUp && !s.Rebuilding && s.Backlog.Accounts == 0
	}
	r.Await("the sides to agree", func() bool { return r.AnyDead() || settled(A) && settled(B) })
}

// Converge settles, and fails the test for each promise that is broken.
func (r *Rig) Converge() {
	r.T.Helper()
	r.Settle()
	for _, broken := range append(r.checkOwnCopies(), r.Check()...) {
		r.T.Error(broken)
	}
}

// InTime fails the test if a client's call fails, or takes longer than limit.
func (r *Rig) InTime(limit time.Duration, what string, call func() error) {
	r.T.Helper()
	began := time.Now()
	if err := call(); err != nil || time.Since(began) > limit {
		r.T.Errorf("%s at %s took %v, with error %v", what, began.Format("04:05.000"), time.Since(began), err)
	}
}

func (r *Rig) Promptly(what string, call func() error) {
	r.T.Helper()
	r.InTime(Bound, what, call)
}

func (r *Rig) Quickly(what string, call func() error) {
	r.T.Helper()
	r.InTime(LinkedBound, what, call)
}

// ConvergeWithin is converge, and fails the test if a message has had more than so many new UIDs.
func (r *Rig) ConvergeWithin(newUIDs int) {
	r.T.Helper()
	if r.Converge(); r.Renumberings() > newUIDs {
		r.T.Errorf("a message was renumbered %d times", r.Renumberings())
	}
}

func (r *Rig) AwaitLink() {
	r.T.Helper()
	r.Await("the link", func() bool { return r.Sides[A].Status().Linked && r.Sides[B].Status().Linked })
}

// Part cuts the link, and waits until both sides are alone.
func (r *Rig) Part() {
	r.Wire.Cut()
	time.Sleep(Bound)
}

func (r *Rig) Rejoin() {
	r.T.Helper()
	r.Wire.Repair()
	r.AwaitLink()
}

// Every pauses and calls do, until it is stopped. Stopping waits for the clients that do has started.
func (r *Rig) Every(pause time.Duration, do func(i int, clients *sync.WaitGroup)) (stop func()) {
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
	r.T.Cleanup(stop)
	return stop
}

// Together runs a client for each home, and waits for both.
func Together(client func(account string)) {
	var clients sync.WaitGroup
	for home := range 2 {
		clients.Go(func() { client(AccountAt(home)) })
	}
	clients.Wait()
}

func AccountAt(home int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("u", i); mailbox.Home(name) == mailbox.Side(home) {
			return name
		}
	}
}

// KeepsTheLink fails the test if the link ends during some work.
func (r *Rig) KeepsTheLink(work func()) {
	r.T.Helper()
	links := r.Sides[A].Status().Links
	work()
	if s := r.Sides[A].Status(); !s.Linked || s.Links != links {
		r.T.Error("the link ended")
	}
}

// AtEachHome tells a story about an account of a's, and about one of b's.
func AtEachHome(t *testing.T, name string, tell func(r *Rig, account string)) {
	for home := range 2 {
		t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
			t.Parallel()
			Story(t, func(r *Rig) {
				Stock(r)
				tell(r, AccountAt(home))
			})
		})
	}
}
