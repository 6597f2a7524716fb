package rebuild_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug K10. A side whose metadata was damaged, or that was restored, has nearly all of the mail on its own disk. Its rebuild forgets each account
// (merge.Empty) before the peer's records of it have come. If the peer's disk dies meanwhile, the accounts that were under way are
// left with nothing, though this disk had their mail a moment before. After `twinbox resume` no loss is known.
func TestARebuildThatLosesItsPeerKeepsTheMailThatItsOwnDiskHad(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const accounts, each = 50, 20
	for _, c := range []struct {
		name    string
		damaged bool
		after   time.Duration
	}{
		{"control: restored, and the peer dies before the rebuild", false, 0},
		{"restored, and the peer dies in the rebuild", false, 700 * time.Millisecond},
		{"control: damaged, and the peer dies before the rebuild", true, 0},
		{"damaged, and the peer dies in the rebuild", true, 700 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				for i := range accounts * each {
					r.Must(r.Send(a, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 100))
				}
				r.Settle()
				backup := r.Image(b, 100)
				r.Restart(b, r.Sides[b].FS)
				r.Wire.Cut()
				if c.damaged { // in a way that lets every record be salvaged
					r.Stop(b)
					disk := r.Sides[b].FS
					r.Spoil(disk, r.Files(disk, "/data/meta/marker.manifest*")[0], nil)
					r.Restart(b, disk)
				} else {
					r.Restore(b, backup)
					r.Start(b)
				}
				if c.after > 0 {
					r.Wire.Limit(128 << 10)
					r.Rejoin()
					time.Sleep(c.after)
				}
				r.Sides[a].Dead.Store(true)
				r.Unplug(a)
				time.Sleep(rig.Bound)
				r.Must(r.Sides[b].Resume())

				left := 0
				for i := range accounts {
					v, err := r.List(b, fmt.Sprint("m", i))
					r.Must(err)
					left += len(v.Listed)
				}
				if left < accounts*each {
					t.Errorf("this disk had all %d messages when its rebuild began, and has %d. It knows of the losses %+v", accounts*each, left, r.Sides[b].Status().Losses)
				}
			})
		})
	}
}

// Bug R3. An account stays Refilling, and so refuses to be served alone, until an instant at which its list of lacking bodies is empty.
// New mail is on that list too. So an account that has been busy ever since a rebuild, with each body landing just after
// its fact, is still Refilling long after status has said that the rebuild is over. When the peer then dies, its IMAP clients are
// refused until an operator steps in.
func TestASideServesABusyAccountAloneOnceItsRebuildIsOver(t *testing.T) {
	rig.Long(t)
	for _, rebuilt := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("b was rebuilt: ", rebuilt), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				account := rig.AccountAt(a)
				r.Stall(30*time.Millisecond, rig.Bodies) // an ordinary disk, far within peer.wait
				stop := r.Every(time.Second/50, func(i int, clients *sync.WaitGroup) {
					if !r.Sides[a].Dead.Load() {
						clients.Go(func() { _ = r.Send(a, account, fmt.Sprint(i), 10) })
					}
				})
				if rebuilt {
					r.Restore(b, vfs.NewCrashableMem())
					r.Start(b)
				}
				r.Await("the pair to catch up", func() bool {
					s := r.Sides[b].Status()
					return s.CaughtUp && !s.Rebuilding
				})
				time.Sleep(30 * time.Second)
				if s := r.Sides[a].Status(); !s.CaughtUp || s.Rebuilding || !s.KeepsUp {
					t.Fatalf("the story needs a healthy pair, but the status is %+v", s)
				}

				r.Sides[a].Dead.Store(true) // its machine dies
				r.Unplug(a)
				time.Sleep(rig.Bound)
				r.Promptly("a STATUS on b, 30 s after it had caught up,", func() error { return r.Status(b, account) })
				stop()
			})
		})
	}
}

// Bug U7. In a rebuild, the bodies that arrive are crossed off their accounts' lists only once the pair is current, or the peer has ended its offers.
// If the peer is lost before that, an account that has joined, and has all of its bodies on this disk, stays Refilling, as nothing looks
// again while the sides are apart. Its IMAP clients are refused until the peer is back, or an operator runs `twinbox resume`.
func TestASideThatIsBeingRebuiltServesAloneAnAccountThatItHasAllOf(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, pause := range map[string]time.Duration{"control: the offers have ended": 300 * time.Millisecond, "they have not": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				const small, large = 200, "zoe"
				r.Pair()
				for i := range small {
					r.Must(r.Send(a, fmt.Sprint("m", i), fmt.Sprint("hello ", i), 0))
				}
				r.Must(r.Send(a, large, "one of many", 10))
				r.Multiply(large, 15)
				r.Settle()
				all := r.Sides[a].Status().Bodies.Bytes

				r.Restore(b, vfs.NewCrashableMem())
				r.Wire.SetRoundTrip(100 * time.Millisecond)
				delayTables(r, time.Second) // or the large account's records might be no slower than the bodies
				r.Start(b)
				r.Await("all bodies", func() bool { return r.Sides[b].Status().Bodies.Bytes >= all })
				if time.Sleep(pause); r.Sides[b].Status().Current || r.Sides[b].Status().Backlog.Changes > 0 {
					r.T.Fatal("the story needs the small accounts to have joined, and the large one not yet")
				}
				r.Part()
				for i := 0; i < small && !r.T.Failed(); i++ {
					r.Promptly("reading an account", func() error { return r.Read(b, fmt.Sprint("m", i)) })
				}
			})
		})
	}
}

func TestADiskThatIsLostBesideAClearWitnessRenumbersNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.AwaitClearWitness(b)
		r.Wire.Cut()
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		r.Restart(b, r.Sides[b].FS) // the witness must still vouch for it
		time.Sleep(rig.Bound)
		rig.Together(func(account string) {
			r.Must(r.Send(a, account, "meanwhile", 100))
			r.Must(r.Read(a, account))
		})
		r.Wire.Repair()
		if r.Converge(); r.Renumberings() > 0 {
			t.Error("a message was renumbered")
		}
	})
}

// b has served alone, so its witness is set. It clears by itself once a has heard of that.
func TestAWitnessIsClearOnlyWhileThePeerKnowsAllThatItsSideHasShown(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a new disk", func(r *rig.Rig, account string) {
		r.AwaitClearWitness(b)
		r.Part()
		r.Must(r.Send(b, account, "apart", 100))
		r.Must(r.Read(b, account))
		r.Restart(b, r.Image(b, 0))
		if time.Sleep(time.Minute); r.Sides[b].Disk().Clear {
			r.T.Error("the witness is clear, though only b knows what it has shown")
		}
		r.Rejoin()
		r.Promptly("clearing the witness", func() error {
			r.AwaitClearWitness(b)
			return nil
		})

		r.Restore(b, vfs.NewCrashableMem())
		r.Must(r.Send(a, account, "during the repair", 100))
		r.Must(r.Read(a, account))
		r.Start(b)
		r.ConvergeWithin(0)
	})
}
