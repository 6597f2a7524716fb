package node_test

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// With -thorough about 1,500 outages are tried. What more that finds was not measured. It is off to keep make test short. Use it
// after changing what is synced, or when. See journal/checks/review.md.
var thorough = flag.Bool("thorough", false, "try every kind of outage at each sync, and run the tests that take a minute")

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
	before, risky func(*rig)
}

var plots = []plot{
	{"first start", func(*rig) {}, func(r *rig) {
		r.start(a)
		_ = r.send(a, accountAt(b), "early", 100)
		r.start(b)
		r.settle()
		_ = r.read(b, accountAt(b))
	}},
	{"live", stock, func(r *rig) {
		together(func(account string) {
			_ = r.send(a, account, "new at a", 20<<10)
			_ = r.mark(b, account, "new at a", mailbox.Flagged)
			_ = r.send(b, account, "new at b", 100)
			_ = r.mark(a, account, "old", mailbox.Deleted)
		})
	}},
	{"apart, and catching up", func(r *rig) {
		stock(r)
		r.wire.cut()
	}, func(r *rig) {
		together(func(account string) {
			_ = r.send(a, account, "new at a", 20<<10)
			_ = r.mark(a, account, "old 0", mailbox.Deleted)
			_ = r.send(b, account, "new at b", 100)
			_ = r.mark(b, account, "old 1", mailbox.Flagged)
		})
		r.wire.repair()
		r.settle()
	}},
	{"an empty disk", func(r *rig) {
		stock(r)
		r.restore(b, vfs.NewCrashableMem())
	}, rebuild},
	{"an old disk", func(r *rig) {
		stock(r)
		r.wire.cut()
		r.must(r.send(b, accountAt(a), "only in the backup", 100))
		backup := r.image(b, 0)
		together(func(account string) { r.must(r.read(b, account)) })
		r.restore(b, backup)
		r.must(r.mark(a, accountAt(b), "old 0", mailbox.Deleted))
		r.wire.repair()
	}, rebuild},
	{"collection", func(r *rig) {
		r.keepDeleted = 0
		stock(r)
		together(func(account string) { r.must(r.send(a, account, "large", 50<<10)) })
	}, func(r *rig) {
		together(func(account string) { _ = r.mark(b, account, "large", mailbox.Deleted) })
		r.await("collection", func() bool {
			return r.anyDead() || min(r.sides[a].Status().Bodies.Reclaimed, r.sides[b].Status().Bodies.Reclaimed) > 0
		})
		_ = r.send(a, accountAt(a), "afterwards", 100)
	}},
}

// stock starts a pair with some mail that clients have seen.
func stock(r *rig) {
	r.pair()
	together(func(account string) {
		for side := range r.sides {
			r.must(r.send(side, account, fmt.Sprint("old ", side), 1000))
			r.must(r.read(side, account))
		}
	})
	r.settle()
}

func rebuild(r *rig) {
	r.start(b)
	together(func(account string) {
		_ = r.send(b, account, "during the rebuild", 100)
		_ = r.read(b, account)
	})
	r.settle()
}

// play cuts the power just before the nth sync of the pair, and brings it back.
// It reports false if the plot ended first.
func (p plot) play(r *rig, n int, o outage) bool {
	p.before(r)
	var count atomic.Int64
	var images [2]*vfs.MemFS
	struck := make(chan struct{})
	r.inject(func(syncing int, op errorfs.Op) error {
		if !isSync(op) || count.Add(1) != int64(n) {
			return nil
		}
		defer close(struck)
		var victims []int
		for side, s := range r.sides {
			if side == syncing && o.own || side != syncing && o.peer {
				s.dead.Store(true)
				r.unplug(side)
				victims = append(victims, side)
			}
		}
		for _, side := range victims {
			images[side] = r.image(side, o.percent)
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
			r.restart(side, disk)
		}
	}
	r.settle()
	return true
}

func TestPowerLossAtEverySync(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, p := range plots {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			for n, more := 1, true; more && !t.Failed(); n++ {
				for i, o := range outages {
					if i != n%len(outages) && !*thorough {
						continue
					}
					t.Run(fmt.Sprintf("sync %d %v", n, o), func(t *testing.T) {
						story(t, func(r *rig) {
							more = p.play(r, n, o)
							r.converge()
							if r.sides[a].Status().RepairedBodies+r.sides[b].Status().RepairedBodies > 0 {
								r.t.Error("a body survived only on the peer")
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
	story(t, func(r *rig) {
		r.pair()
		r.wire.cut()
		synctest.Wait() // or a sync that is left over could take the delivery along
		var behind []*vfs.MemFS
		r.inject(func(side int, op errorfs.Op) error {
			if side == a && syncs(op, metadata) {
				behind = append(behind, r.image(a, 0))
			}
			return nil
		})
		r.must(r.send(a, "u0", "acknowledged", 100))
		synctest.Wait()
		r.fault.Store(nil)
		if len(behind) != 1 {
			t.Fatalf("the delivery took %d syncs", len(behind))
		}
		r.restart(a, behind[0])
		r.wire.repair()
		r.settle()
		if broken := r.check(); len(broken) != 1 || broken[0] != `u0: "acknowledged" is lost` {
			t.Errorf("the check found %q", broken)
		}
	})
}

// The server can't know that its data folder is a copy, as it is the latest.
func TestADataFolderThatWasOnlyCopiedBackSurvivesAPowerCut(t *testing.T) {
	story(t, func(r *rig) {
		r.pair()
		r.must(r.send(a, "ann", "kept", 1000))
		r.settle()
		r.stop(b)
		copied := vfs.NewCrashableMem()
		_, err := vfs.Clone(r.sides[b].disk, copied, "/", "/")
		r.must(err)
		r.sides[b] = &server{disk: copied}
		r.start(b)
		r.settle()

		r.stop(a)
		r.restart(b, r.image(b, 0))
		time.Sleep(bound)
		if v, err := r.look(b, "ann"); err != nil || len(v.messages) != 1 {
			t.Errorf("it shows %d messages, with error %v", len(v.messages), err)
		}
	})
}
