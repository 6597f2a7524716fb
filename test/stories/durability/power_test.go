package durability_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// outage says which sides lose power, given the one that was about to sync.
type outage struct {
	own, peer bool
	percent   int // of the unsynced blocks and names that reach the disk even so
}

var outages = [...]outage{{true, true, 0}, {true, false, 50}, {false, true, 0}, {true, true, 50}, {true, false, 0}}

// A plot has a beginning that is safe, and a part in which power may fail. Clients' errors
// don't matter there: the record has what they were told.
type plot struct {
	name          string
	before, risky func(*rig.Rig)
}

var plots = []plot{
	{"first start", func(*rig.Rig) {}, func(r *rig.Rig) {
		r.Start(a)
		_ = r.Send(a, rig.AccountAt(b), "early", 100)
		r.Start(b)
		r.Settle()
		_ = r.Read(b, rig.AccountAt(b))
	}},
	{"live", rig.Stock, live},
	{"live, on slow disks", stockSlowly, func(r *rig.Rig) {
		slowMetadata(r)
		live(r)
	}},
	{"apart, and catching up", func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Cut()
	}, func(r *rig.Rig) {
		rig.Together(func(account string) {
			_ = r.Send(a, account, "new at a", 20<<10)
			_ = r.Mark(a, account, "old 0", mailbox.Deleted)
			_ = r.Send(b, account, "new at b", 100)
			_ = r.Mark(b, account, "old 1", mailbox.Flagged)
		})
		r.Wire.Repair()
		r.Settle()
	}},
	{"an empty disk", func(r *rig.Rig) {
		rig.Stock(r)
		r.Restore(b, vfs.NewCrashableMem())
	}, rebuild},
	{"an empty disk, and accounts that take several steps", func(r *rig.Rig) {
		rig.Stock(r)
		rig.Together(func(account string) { r.Multiply(account, 9) })
		r.Restore(b, vfs.NewCrashableMem())
	}, rebuild},
	{"an old disk", func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Cut()
		r.Must(r.Send(b, rig.AccountAt(a), "only in the backup", 100))
		backup := r.Image(b, 0)
		rig.Together(func(account string) { r.Must(r.Read(b, account)) })
		r.Restore(b, backup)
		r.Must(r.Mark(a, rig.AccountAt(b), "old 0", mailbox.Deleted))
		r.Wire.Repair()
	}, rebuild},
	{"collection", func(r *rig.Rig) {
		r.KeepDeleted = 0
		rig.Stock(r)
		rig.Together(func(account string) { r.Must(r.Send(a, account, "large", 50<<10)) })
	}, func(r *rig.Rig) {
		rig.Together(func(account string) { _ = r.Mark(b, account, "large", mailbox.Deleted) })
		r.Await("collection", func() bool {
			return r.AnyDead() || min(r.Sides[a].Status().Bodies.Reclaimed, r.Sides[b].Status().Bodies.Reclaimed) > 0
		})
		_ = r.Send(a, rig.AccountAt(a), "afterwards", 100)
	}},
}

func live(r *rig.Rig) {
	rig.Together(func(account string) {
		_ = r.Send(a, account, "new at a", 20<<10)
		_ = r.Mark(b, account, "new at a", mailbox.Flagged)
		_ = r.Send(b, account, "new at b", 100)
		_ = r.Mark(a, account, "old", mailbox.Deleted)
	})
}

func rebuild(r *rig.Rig) {
	r.Start(b)
	rig.Together(func(account string) {
		_ = r.Send(b, account, "during the rebuild", 100)
		_ = r.Read(b, account)
	})
	r.Settle()
}

// play cuts the power just before the nth sync of the pair that it strikes, and brings it back.
// It reports false if the plot ended first.
func (p plot) play(r *rig.Rig, strikes func(errorfs.Op) bool, n int, o outage) bool {
	p.before(r)
	var count atomic.Int64
	var images [2]*vfs.MemFS
	struck := make(chan struct{})
	r.Inject(func(syncing int, op errorfs.Op) error {
		if !strikes(op) || count.Add(1) != int64(n) {
			return nil
		}
		defer close(struck)
		var victims []int
		for side, s := range r.Sides {
			if side == syncing && o.own || side != syncing && o.peer {
				s.Dead.Store(true)
				r.Unplug(side)
				victims = append(victims, side)
			}
		}
		for _, side := range victims {
			images[side] = r.Image(side, o.percent)
		}
		return nil
	})
	p.risky(r)
	if count.Add(int64(n)) < int64(2*n) {
		return false
	}
	<-struck
	for side, disk := range images {
		if disk != nil {
			r.Restart(side, disk)
		}
	}
	r.Settle()
	return true
}

func TestPowerLossAtEverySync(t *testing.T) { losePowerAtEach(t, rig.IsSync, outages[:]...) }

func TestPowerLossWithTheLogAheadOfTheBodies(t *testing.T) {
	lateBodies := func(op errorfs.Op) bool {
		if !rig.Syncs(op, rig.Bodies) {
			return false
		}
		time.Sleep(time.Millisecond)
		return true
	}
	losePowerAtEach(t, lateBodies, outage{true, true, 0}, outage{true, false, 50}, outage{true, false, 0})
}

func losePowerAtEach(t *testing.T, strikes func(errorfs.Op) bool, outages ...outage) {
	rig.Long(t)
	t.Parallel()
	for _, p := range plots {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			for n, more := 1, true; more && !t.Failed(); n++ {
				for i, o := range outages {
					if i != n%len(outages) && !*rig.Thorough {
						continue
					}
					t.Run(fmt.Sprintf("sync %d %v", n, o), func(t *testing.T) {
						rig.Story(t, func(r *rig.Rig) {
							more = p.play(r, strikes, n, o)
							r.Converge()
							if r.Sides[a].Status().RepairedBodies+r.Sides[b].Status().RepairedBodies > 0 {
								r.T.Error("a body survived only on the peer")
							}
							if r.Sides[a].Status().Bodies.LossVersion+r.Sides[b].Status().Bodies.LossVersion > 0 {
								r.T.Error("a record survived without its body")
							}
						})
					})
				}
			}
		})
	}
}

// A server that acknowledges before its fsync is one whose disk is a sync behind.
func TestPowerLossCatchesAnEarlyAcknowledgement(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.Cut()
		synctest.Wait() // or a sync that is left over could take the delivery along
		var behind []*vfs.MemFS
		r.Inject(func(side int, op errorfs.Op) error {
			if side == a && rig.Syncs(op, rig.Ring) {
				behind = append(behind, r.Image(a, 0))
			}
			return nil
		})
		r.Must(r.Send(a, "u0", "acknowledged", 100))
		synctest.Wait()
		r.Fault.Store(nil)
		if len(behind) != 1 {
			t.Fatalf("the delivery took %d syncs", len(behind))
		}
		r.Restart(a, behind[0])
		r.Wire.Repair()
		r.Settle()
		if broken := r.Check(); len(broken) != 1 || broken[0] != `u0: "acknowledged" is lost` {
			t.Errorf("the check found %q", broken)
		}
	})
}

// The server can't know that its data folder is a copy, as it is the latest.
func TestADataFolderThatWasOnlyCopiedBackSurvivesAPowerCut(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "ann", "kept", 1000))
		r.Settle()
		r.Stop(b)
		copied := vfs.NewCrashableMem()
		_, err := vfs.Clone(r.Sides[b].FS, copied, "/", "/")
		r.Must(err)
		r.Sides[b] = &rig.Server{FS: copied}
		r.Start(b)
		r.Settle()

		r.Stop(a)
		r.Restart(b, r.Image(b, 0))
		time.Sleep(rig.Bound)
		if v, err := r.Look(b, "ann"); err != nil || len(v.Listed) != 1 {
			t.Errorf("it shows %d messages, with error %v", len(v.Listed), err)
		}
	})
}
