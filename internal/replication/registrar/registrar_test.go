package registrar_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/registrar"
	"twinbox.dev/twinbox/internal/replication/standin/standintest"
)

// backend is a real registrar, and what can befall it.
type backend struct {
	registrar.Registrar
	restart func()
	// backUp returns how to restore it as the manual says.
	backUp func() (restore func())
}

func onAStandIn(t *testing.T) backend {
	const key = "a key for tests"
	disk := vfs.NewCrashableMem()
	var call registrar.StandIn
	stop := func() {}
	start := func(on *vfs.MemFS) {
		stop()
		address, end := standintest.Start(t, on, key)
		disk, stop, call = on, end, standintest.Connect(t, address, key).Call
	}
	start(disk)
	return backend{
		Registrar: registrar.StandIn(func(ctx context.Context, name string, request []byte) ([]byte, error) {
			return call(ctx, name, request)
		}),
		restart: func() { start(disk.CrashClone(vfs.CrashCloneCfg{})) },
	}
}

// inAFolder is a stand-in's part on a real disk, where a copy can be told from its original.
func inAFolder(t *testing.T) backend {
	dir, turn := t.TempDir(), make(chan struct{}, 1)
	path := filepath.Join(dir, "registers")
	return backend{
		Registrar: registrar.StandIn(func(_ context.Context, _ string, request []byte) ([]byte, error) {
			turn <- struct{}{}
			defer func() { <-turn }()
			return registrar.Answer(vfs.Default, dir, request)
		}),
		restart: func() {},
		backUp: func() func() {
			copied := must.Get(os.ReadFile(path))(t)
			return func() { must.Succeed(t, os.WriteFile(path, copied, 0o600)) }
		},
	}
}

func inTheDirectory(t *testing.T) backend {
	d := directorytest.Start(t)
	side := directory.Side{IMAP: "localhost:143", LMTP: "localhost:24", Admin: "localhost:7080"}
	must.Succeed(t, d.AddPair(t.Context(), directory.Pair{Name: "p1", Sides: [2]directory.Side{side, side}}, false))
	r := directory.Registrar{Client: d.Client, Pair: "p1"}
	restart := func() {
		d.Restart()
		must.Eventually(t, func() error { _, err := r.Ask(t.Context(), protocol.Petition{}); return err })
	}
	return backend{r, restart, func() func() {
		copied := filepath.Join(t.TempDir(), "etcd")
		d.Stop()
		must.Succeed(t, os.CopyFS(copied, os.DirFS(d.Options.Dir)))
		restart()
		return func() {
			d.Stop()
			d.Options.Dir = copied
			must.Succeed(t, errors.Join(os.Chmod(copied, 0o700), fleet.BumpRevision(copied, 1_000_000_000)))
			restart()
		}
	}}
}

// The runs of the two sides' disks.
const a, b = 11, 12

func petition(errand protocol.Errand, run, term uint64, raises ...merge.Raise) protocol.Petition {
	return protocol.Petition{Errand: errand, Pair: 7, Oldest: term, Newest: term, Runs: protocol.History{{Epoch: run, Seq: 1}}, Raises: raises}
}

func raise(account string) merge.Raise {
	return merge.Raise{Account: account, Folder: mailbox.InboxID, Bounds: mailbox.BoundsAt(1, 100_000)}
}

func expect(t *testing.T, r registrar.Registrar, p protocol.Petition, want protocol.Ruling, raises ...merge.Raise) {
	t.Helper()
	if reply := must.Get(r.Ask(t.Context(), p))(t); reply.Ruling != want || !slices.Equal(reply.Raises, raises) {
		t.Errorf("%+v is %v with %v, want %v with %v", p, reply.Ruling, reply.Raises, want, raises)
	}
}

// eachBackend gives a test a registrar at which the pair has begun term 5.
func eachBackend(t *testing.T, test func(*testing.T, backend)) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) backend{"a stand-in": onAStandIn, "its folder": inAFolder, "the directory": inTheDirectory} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t)
			expect(t, r, petition(protocol.ToFence, a, 5), protocol.Forgotten)
			expect(t, r, petition(protocol.ToRenew, a, 5), protocol.Granted)
			test(t, r)
		})
	}
}

func TestASurvivorReadsEveryRaiseAndTheLostSideMakesNoMore(t *testing.T) {
	eachBackend(t, func(t *testing.T, r backend) {
		expect(t, r, petition(protocol.ToRaise, a, 5, raise("ann")), protocol.Granted)
		other := petition(protocol.ToRenew, a, 9)
		other.Pair++
		expect(t, r, other, protocol.Granted)
		r.restart()
		expect(t, r, petition(protocol.ToFence, b, 5), protocol.Granted, raise("ann"))
		r.restart()
		expect(t, r, petition(protocol.ToRaise, a, 5, raise("bob")), protocol.Refuted)
		expect(t, r, petition(protocol.ToFence, a, 5), protocol.Refuted)
		expect(t, r, petition(protocol.ToRenew, b, 6), protocol.Granted)
		expect(t, r, petition(protocol.ToFence, a, 6), protocol.Granted)
	})
}

func TestARaiseThatRacesAFenceIsReadOrRefused(t *testing.T) {
	eachBackend(t, func(t *testing.T, r backend) {
		began, taken := make(chan struct{}, 1), make(chan []merge.Raise)
		go func() {
			var all []merge.Raise
			for len(all) < 50 {
				next := raise(fmt.Sprint(len(all)))
				reply, err := r.Ask(t.Context(), petition(protocol.ToRaise, a, 5, next))
				if err != nil || reply.Ruling != protocol.Granted {
					break
				}
				if all = append(all, next); len(all) == 1 {
					began <- struct{}{}
				}
			}
			close(began)
			taken <- all
		}()
		<-began
		read := must.Get(r.Ask(t.Context(), petition(protocol.ToFence, b, 5)))(t).Raises
		if all := <-taken; len(all) == 0 || !slices.Equal(read, all) {
			t.Errorf("the registrar has taken %v, and the survivor reads %v", all, read)
		}
	})
}

// Its term is still the pair's, so only the backend can tell.
func TestARestoredRegistrarVouchesForNobodyUntilThePairEnrolsAgain(t *testing.T) {
	eachBackend(t, func(t *testing.T, r backend) {
		if r.backUp == nil {
			t.Skip("a disk in memory has no inodes")
		}
		restore := r.backUp()
		expect(t, r, petition(protocol.ToRaise, a, 5, raise("ann")), protocol.Granted)
		restore()
		for range 2 {
			expect(t, r, petition(protocol.ToFence, b, 5), protocol.Forgotten)
			expect(t, r, petition(protocol.ToRaise, a, 5, raise("bob")), protocol.Forgotten)
		}
		expect(t, r, petition(protocol.ToRenew, a, 6), protocol.Granted)
		expect(t, r, petition(protocol.ToFence, b, 6), protocol.Granted)
	})
}

func TestAFullRegisterCanBeStoredAndRead(t *testing.T) {
	eachBackend(t, func(t *testing.T, r backend) {
		var all []merge.Raise
		for i := range protocol.MaxRaises {
			all = append(all, raise(fmt.Sprintf("%0254d", i)))
		}
		expect(t, r, petition(protocol.ToRaise, a, 5, all...), protocol.Granted)
		expect(t, r, petition(protocol.ToRaise, a, 5, raise("one more")), protocol.Declined)
		if read := must.Get(r.Ask(t.Context(), petition(protocol.ToFence, b, 5)))(t).Raises; !slices.Equal(read, all) {
			t.Errorf("the survivor reads %d raises", len(read))
		}
	})
}

func FuzzAnswer(f *testing.F) {
	f.Add(codec.Append(nil, new(petition(protocol.ToRenew, a, 5))), codec.Append(nil, new(petition(protocol.ToRaise, a, 5, raise("ann")))))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		disk := vfs.NewMem()
		for _, request := range [][]byte{first, second} {
			if answer, err := registrar.Answer(disk, "/", request); err == nil {
				must.Succeed(t, codec.Decode(answer, new(protocol.Reply)))
			}
		}
	})
}
