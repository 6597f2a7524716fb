// Package standin_test checks that what a side acknowledges without its peer outlasts the loss of its disk, or of its machine.
package standin_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/standin"
)

const (
	a, b   = rig.A, rig.B
	wait   = 250 * time.Millisecond // peer.wait
	budget = 64 << 20
)

var users = []string{rig.AccountAt(a), rig.AccountAt(b)}

func TestMain(m *testing.M) {
	fakeclock.OneThread()
	m.Run()
}

// setup is which stand-ins a pair has.
type setup struct {
	folder   bool
	machines int
}

var (
	control   = setup{}
	byDefault = setup{folder: true}
	third     = setup{machines: 1}
	both      = setup{folder: true, machines: 1}
)

func (s setup) String() string { return fmt.Sprintf("folder %v, %d machines", s.folder, s.machines) }

type story struct {
	*rig.Rig
	setup
	thirds []*machine
	keys   atomic.Pointer[[]string]
	memos  [2]lodging.Memos
	// These are for the judge.
	commands []string
	crowded  bool // so deleted mail may give way
}

// tell runs a story with each of some setups.
func tell(t *testing.T, do func(s *story), setups ...setup) {
	for _, set := range setups {
		t.Run(set.String(), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				s := newStory(r, set)
				do(s)
				s.judge()
			})
		})
	}
}

func newStory(r *rig.Rig, set setup) *story {
	s := &story{Rig: r, setup: set}
	s.keys.Store(&[]string{"the first key"})
	for range set.machines {
		m := &machine{}
		m.boot(r, vfs.NewCrashableMem())
		s.thirds = append(s.thirds, m)
	}
	r.Tweak = func(o *node.Options) {
		o.Keys, o.Memos = func() []string { return *s.keys.Load() }, s.memos[o.Side]
		if set.folder {
			o.StandIns.FolderBudget = budget
		}
		for i, m := range s.thirds {
			way := &way{m, r.Sides[o.Side]}
			o.StandIns.Machines = append(o.StandIns.Machines, lodging.Place{Name: fmt.Sprint("third ", i), Keeper: standin.Seal(way, o.Keys)})
		}
	}
	return s
}

// machine is a third one.
type machine struct {
	disk   *vfs.MemFS
	folder atomic.Pointer[standin.Folder]

	away, hung atomic.Bool
	forgets    atomic.Int32 // so many appends take effect, and get no answer
	delay      atomic.Int64
	readDelay  atomic.Int64
	appends    atomic.Int64
	bytes      atomic.Int64
}

func (m *machine) boot(r *rig.Rig, disk *vfs.MemFS) {
	folder, err := standin.OpenFolder(disk, "/stand-in", budget)
	r.Must(err)
	m.disk = disk
	m.folder.Store(folder)
}

func (m *machine) image() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

// way is one run's way to a machine.
type way struct {
	*machine
	from *rig.Server
}

var errAway = errors.New("connection refused")

func (w *way) reach(ctx context.Context) error {
	for w.hung.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if w.away.Load() || w.from.Dead.Load() {
		return errAway
	}
	return ctx.Err()
}

func (w *way) Begin(ctx context.Context, b standin.Batch) func() error {
	if err := w.reach(ctx); err != nil {
		return func() error { return err }
	}
	w.appends.Add(1)
	for _, e := range b.Entries {
		w.bytes.Add(int64(len(e)))
	}
	due, synced := time.Now().Add(time.Duration(w.delay.Load())), w.folder.Load().Begin(ctx, b)
	return func() error {
		err := synced()
		if time.Sleep(time.Until(due)); w.forgets.Load() > 0 {
			w.forgets.Add(-1)
			return errAway
		}
		return err
	}
}

func (w *way) List(ctx context.Context) ([]standin.Info, error) {
	if err := w.reach(ctx); err != nil {
		return nil, err
	}
	return w.folder.Load().List(ctx)
}

func (w *way) Read(ctx context.Context, stream string, from uint64, visit func(uint64, []byte) error) error {
	if err := w.reach(ctx); err != nil {
		return err
	}
	time.Sleep(time.Duration(w.readDelay.Load()))
	return w.folder.Load().Read(ctx, stream, from, visit)
}

func (w *way) Drop(ctx context.Context, stream string, length uint64) error {
	if err := w.reach(ctx); err != nil {
		return err
	}
	return w.folder.Load().Drop(ctx, stream, length)
}

// kill cuts a side's power, and returns what is on its disks.
func (s *story) kill(side int) *vfs.MemFS {
	s.Sides[side].Dead.Store(true)
	s.Unplug(side)
	left := s.Image(side, 0)
	s.Stop(side)
	return left
}

// destroy kills a side, and returns what takes its place: a new machine if there is a third, and otherwise a new data disk.
func (s *story) destroy(side int) *vfs.MemFS {
	left := s.kill(side)
	if s.machines > 0 {
		return vfs.NewCrashableMem()
	}
	s.Must(left.RemoveAll("/data"))
	return left
}

func (s *story) boot(side int) { s.Restart(side, s.Sides[side].FS) }

func (s *story) declareGone(side int) {
	time.Sleep(rig.Bound)
	s.Must(s.Sides[side].DeclarePeerGone())
	s.awaitRead(side)
}

func (s *story) status(side int) lodging.Status { return s.Sides[side].StandIn().Status() }

func (s *story) awaitRead(side int) {
	s.T.Helper()
	s.Await("the stand-ins to be read", func() bool { return len(s.status(side).Unheard) == 0 })
}

// awaitWhole waits until a side uses its best stand-in, and that has all.
func (s *story) awaitWhole(side int) {
	s.T.Helper()
	s.Await("the stand-in to catch up", func() bool { return s.status(side).Places[0].Trouble == "" && !s.status(side).Exposed })
	time.Sleep(time.Second)
}

// rest waits until the sides agree, and have nothing left with a stand-in but heads and positions.
func (s *story) rest() {
	s.T.Helper()
	s.AwaitLink()
	s.Settle()
	time.Sleep(15 * time.Second)
	s.Settle()
	for side := range s.Sides {
		st := s.status(side)
		if len(st.Unheard)+len(st.Kept) > 0 || st.Exposed || slices.ContainsFunc(st.Places, func(p lodging.PlaceStatus) bool { return p.Trouble != "" }) {
			s.T.Errorf("side %d is not at rest: %+v", side, st)
		}
		if err := s.Sides[side].StandIn().Allows(lodging.GiveUp); err != nil {
			s.T.Errorf("side %d is not at rest: %v", side, err)
		}
	}
}

// lodgedStreams counts the live streams that have more than a few small entries.
func (s *story) lodgedStreams() (n int) {
	folders := []*standin.Folder{}
	for _, m := range s.thirds {
		folders = append(folders, m.folder.Load())
	}
	for side := range s.Sides {
		folder, err := standin.OpenFolder(s.Image(side, 0), node.StandInDir("/state/witness"), budget)
		s.Must(err)
		folders = append(folders, folder)
	}
	for _, folder := range folders {
		infos, err := folder.List(s.T.Context())
		s.Must(err)
		for _, info := range infos {
			size := 0
			if !info.Dropped {
				s.Must(folder.Read(s.T.Context(), info.Stream, 1, func(_ uint64, entry []byte) error {
					size = max(size, len(entry))
					return nil
				}))
			}
			if size > 150 {
				n++
			}
		}
	}
	return n
}

func (s *story) deliverToAll(side int, names ...string) {
	s.T.Helper()
	for _, u := range users {
		for _, name := range names {
			s.Must(s.Send(side, u, name, 3000))
		}
	}
}

// number is what a client caches a message under.
type number struct {
	account, folder string
	validity        uint32
	uid             mailbox.UID
}

// mail is all that a side shows.
type mail struct {
	texts   map[string]string // with the flags, by account, folder and name
	numbers map[number]string
}

func (s *story) mailOf(side int) mail {
	s.T.Helper()
	all := mail{map[string]string{}, map[number]string{}}
	for _, u := range users {
		for _, folder := range []string{mailbox.Inbox, "Work", "Tmp", "Kept"} {
			status, shown, err := rig.ReadFolder(s.T.Context(), s.Sides[side].Node, u, folder)
			if errors.Is(err, mailbox.ErrNoFolder) {
				continue
			}
			s.Must(err)
			for _, m := range shown {
				key := u + "/" + folder + "/" + rig.NameOf(m.Text)
				for all.texts[key] != "" {
					key += " again"
				}
				all.texts[key] = fmt.Sprint(slices.Sorted(slices.Values(m.Flags)), m.Text)
				all.numbers[number{u, folder, uint32(status.Validity), m.UID}] = rig.NameOf(m.Text)
			}
		}
	}
	return all
}

func (m mail) names() string { return strings.Join(slices.Sorted(maps.Keys(m.texts)), " ") }

// reuses reports whether a number now stands for another message than it did.
func (m mail) reuses(earlier mail) bool {
	for n, name := range m.numbers {
		if was, shown := earlier.numbers[n]; shown && was != name {
			return true
		}
	}
	return false
}

// expect fails the test unless a side has just that mail. Without a stand-in it must not, or the story proves nothing.
func (s *story) expect(side int, want mail, when string) {
	s.T.Helper()
	got := s.mailOf(side)
	if same := maps.Equal(got.texts, want.texts); same == (s.setup == control) {
		s.T.Errorf("%s, side %d has the same mail and flags: %v\n got %s\nwant %s", when, side, same, got.names(), want.names())
	}
}

func (s *story) uid(side int, account, name string) mailbox.UID {
	s.T.Helper()
	_, shown, err := rig.Inbox(s.T.Context(), s.Sides[side].Node, account)
	s.Must(err)
	i := slices.IndexFunc(shown, func(m rig.Shown) bool { return rig.NameOf(m.Text) == name })
	if i < 0 {
		s.T.Fatalf("%s has no %q", account, name)
	}
	return shown[i].UID
}

// run has a client send commands, in which <name> stands for a message's UID.
func (s *story) run(side int, account string, commands ...string) {
	s.T.Helper()
	c := s.LoginAt(side, account)
	for _, command := range commands {
		for strings.Contains(command, "<") {
			before, rest, _ := strings.Cut(command, "<")
			name, after, _ := strings.Cut(rest, ">")
			command = fmt.Sprint(before, s.uid(side, account, name), after)
		}
		s.Must(c.Do(command))
	}
	s.Must(c.Do("LOGOUT"))
}

func (s *story) expunge(side int, account, name string) {
	s.T.Helper()
	s.run(side, account, "UID STORE <"+name+`> +FLAGS (\Deleted)`, "EXPUNGE")
}
