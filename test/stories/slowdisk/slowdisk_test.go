package slowdisk_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// useBothSides has clients deliver to an account on both sides, and read it there. None may be refused, and a's must be answered
// within limit. If that is the limit for a linked pair, nobody may be shown anything stale either.
// Stopping them fails the test if a side has given a message more than so many new UIDs.
func useBothSides(r *rig.Rig, account string, limit time.Duration, newUIDs int) (stop func()) {
	var shown [2]rig.Record
	look := func(side int) error {
		v, err := r.Look(side, account)
		shown[side].Note(account, "", func(*rig.Fate) { shown[side].Views[account] = append(shown[side].Views[account], v) })
		return err
	}
	poll := r.Status
	if limit == rig.LinkedBound {
		poll = r.Current
	}
	stopClients := r.Every(time.Second/2, func(i int, clients *sync.WaitGroup) {
		for side, limit := range [...]time.Duration{a: limit, b: time.Minute} {
			if side == i%2 {
				clients.Go(func() {
					r.InTime(limit, "a delivery", func() error { return r.Send(side, account, fmt.Sprint("shared", i), 10) })
				})
			}
			clients.Go(func() { r.InTime(limit, "a poll", func() error { return poll(side, account) }) })
			clients.Go(func() { r.Must(look(side)) })
		}
	})
	return func() {
		stopClients()
		r.Settle()
		for side := range shown {
			if r.Must(look(side)); shown[side].Renumberings() > newUIDs {
				r.T.Errorf("side %d renumbered a message %d times", side, shown[side].Renumberings())
			}
		}
	}
}

var slowSyncs = []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond}

func TestASlowDiskDelaysNoClientOfThePeerAndRenumbersNothing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	tell := func(delay time.Duration, parts ...string) {
		rig.AtEachHome(t, fmt.Sprint("syncs of ", delay, parts), func(r *rig.Rig, account string) {
			r.KeepsTheLink(func() {
				cure, stop := r.Stall(delay, parts...), useBothSides(r, account, rig.LinkedBound, 0)
				time.Sleep(20 * time.Second)
				cure()
				stop()
			})
			r.ConvergeWithin(0)
		})
	}
	for _, delay := range slowSyncs {
		tell(delay, rig.Metadata, rig.Bodies)
	}
	tell(1500*time.Millisecond, rig.Bodies)
}

// The slow side takes seconds to store the promotion, and the same mail must not be promoted again meanwhile.
func TestAPartitionFromASlowDiskRenumbersMailOnce(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, delay := range slowSyncs {
		rig.AtEachHome(t, fmt.Sprint("syncs of ", delay), partFromASlowDisk(delay))
	}
}

func partFromASlowDisk(delay time.Duration) func(*rig.Rig, string) {
	return func(r *rig.Rig, account string) {
		cure, stop := r.Stall(delay, rig.Metadata, rig.Bodies), useBothSides(r, account, rig.Bound, 1)
		r.Wire.Cut()
		time.Sleep(5 * time.Second)
		ends := time.After(15 * time.Second)
		r.Rejoin()
		r.KeepsTheLink(func() {
			<-ends
			cure()
			stop()
		})
		r.Converge()
	}
}

// lateReport parts the sides, and gives each mail that the readers see. Then it runs work on a link whose other end takes seconds to report.
func lateReport(r *rig.Rig, account string, readers []int, work func()) {
	r.Pair()
	r.Part()
	for side := range r.Sides {
		r.Must(r.Send(side, account, fmt.Sprint("from", side), 10))
	}
	for _, side := range readers {
		r.Must(r.Read(side, account))
	}
	cure := r.Stall(1500*time.Millisecond, rig.Metadata)
	stop := r.Every(time.Second/2, func(i int, clients *sync.WaitGroup) { // so that the report waits for a sync
		clients.Go(func() { r.Must(r.Send(b, account, fmt.Sprint("more", i), 10)) })
	})
	r.Rejoin()
	work()
	cure()
	stop()
}

// The healthy side has the other's mail before its report, and must neither number that nor show a folder without it.
func TestMailThatASlowSideHasShownIsNumberedOnlyByTheJoin(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(a)
		lateReport(r, account, []int{a, b}, func() { r.Must(r.Current(a, account)) })
		r.ConvergeWithin(1)
	})
}

func TestASlowSideThatWasAloneButShowedNothingDelaysNobody(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(a)
		lateReport(r, account, []int{a}, func() {
			r.Quickly("a listing", func() error { return r.Current(a, account) })
		})
		r.ConvergeWithin(0)
	})
}

func TestMailCrossesToASlowDiskAndStatusSaysThatItIsBehind(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "both ways", func(r *rig.Rig, account string) {
		r.Part()
		r.Must(r.Send(a, "idle", "backlog", 10))
		r.Stall(900*time.Millisecond, rig.Metadata, rig.Bodies)
		stop := useBothSides(r, account, rig.Bound, 1)
		time.Sleep(rig.Bound)
		r.Wire.Repair()
		time.Sleep(6 * time.Second)
		if s := r.Sides[a].Status(); !s.Linked || s.KeepsUp || s.Behind == 0 {
			r.T.Errorf("the operator is told %+v", s)
		}
		r.KeepsTheLink(func() {
			for side := range r.Sides {
				r.Must(r.Send(side, fmt.Sprint("from", side), "live", 10))
			}
			r.Must(r.Current(b, "from0"))
			r.Quickly("a listing", func() error { return r.Current(a, "from1") })
			time.Sleep(6 * time.Second)
			for account, side := range map[string]int{"idle": b, "from0": b, "from1": a} {
				began := time.Now()
				if v, err := r.Look(side, account); err != nil || len(v.Listed) != 1 || side == a && time.Since(began) > time.Second/2 {
					r.T.Errorf("%s has %d messages after %v, with error %v", account, len(v.Listed), time.Since(began), err)
				}
			}
			stop()
		})
		r.Converge()
	})
}

// If it served alone it would show stale mail first, and then numbers that must be withdrawn.
func TestASideThatReturnsToASlowPeerRenumbersNothing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "SELECT", func(r *rig.Rig, account string) {
		r.Stop(a)
		cure := r.Stall(400*time.Millisecond, rig.Metadata)
		stop := r.Every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(b, "busy", fmt.Sprint(i), 10)) })
		})
		r.Must(r.Send(b, account, "meanwhile", 10))
		r.Must(r.Read(b, account))
		time.Sleep(5 * time.Second)
		r.Restart(a, r.Sides[a].FS)
		r.Must(r.Current(a, account))
		r.Must(r.Read(a, account))
		stop()
		cure()
		r.ConvergeWithin(0)
	})
}

// Its handshake alone takes longer than a lease, which is no silence of the peer's.
func TestASideThatReturnsOnASlowDiskShowsNothingStale(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, delay := range slowSyncs {
		rig.AtEachHome(t, fmt.Sprint("syncs of ", delay), func(r *rig.Rig, account string) {
			r.Stop(b)
			r.Must(r.Send(a, account, "meanwhile", 10))
			r.Must(r.Read(a, account))
			time.Sleep(2 * time.Minute)
			cure := r.Stall(delay, rig.Metadata, rig.Bodies, "witness")
			r.Restart(b, r.Sides[b].FS)
			stop := useBothSides(r, account, rig.Bound, 0)
			r.Must(r.Current(b, account))
			r.KeepsTheLink(func() { time.Sleep(10 * time.Second) })
			cure()
			stop()
			r.ConvergeWithin(0)
		})
	}
}

func TestASlowDiskWithALargeBacklogDelaysNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "STATUS", func(r *rig.Rig, account string) {
		r.Part()
		r.Must(r.Send(b, account, "large", 5<<20))
		r.Wire.Limit(256 << 10)
		r.Rejoin()
		r.KeepsTheLink(func() {
			cure := r.Stall(900*time.Millisecond, rig.Metadata)
			stop := r.Every(time.Second/2, func(i int, clients *sync.WaitGroup) {
				clients.Go(func() { r.Must(r.Send(b, "busy", fmt.Sprint(i), 10)) })
			})
			time.Sleep(rig.Bound)
			r.Quickly("the command", func() error { return r.Current(a, account) })
			stop()
			cure()
			r.ConvergeWithin(0)
		})
	})
}

func TestARatherSlowDiskCatchesUpOnOneLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "after a cut", func(r *rig.Rig, account string) {
		r.Stall(250*time.Millisecond, rig.Metadata)
		stop := r.Every(3*time.Second, func(i int, _ *sync.WaitGroup) { r.Must(r.Send(b, "busy", fmt.Sprint(i), 10)) })
		r.Wire.Cut()
		time.Sleep(10 * time.Second)
		r.Must(r.Read(a, account))
		r.Rejoin()
		r.KeepsTheLink(func() { time.Sleep(10 * time.Second) })
		if s := r.Sides[a].Status(); !s.CaughtUp {
			r.T.Errorf("the status is %+v", s)
		}
		stop()
		r.ConvergeWithin(0)
	})
}

// Only its disk remembers that b has served alone, as it has no readers now.
func TestASlowSideThatIsRestartedAfterAPartitionRenumbersMailOnce(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "a is read", func(r *rig.Rig, account string) {
		r.Part()
		for side := range r.Sides {
			r.Must(r.Send(side, account, fmt.Sprint("apart", side), 10))
			r.Must(r.Status(side, account))
		}
		r.Restart(b, r.Sides[b].FS)
		cure := r.Stall(900*time.Millisecond, rig.Metadata, rig.Bodies)
		stop := r.Every(400*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(a, account, fmt.Sprint(i), 10)) })
			clients.Go(func() { r.Must(r.Read(a, account)) })
		})
		r.Wire.Repair()
		time.Sleep(22 * time.Second)
		stop()
		cure()
		r.ConvergeWithin(1)
	})
}

func TestABadDiskHoldsUpNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	for _, parts := range [][]string{{rig.Metadata}, {rig.Bodies}, {rig.Metadata, rig.Bodies}} {
		for _, while := range []time.Duration{1100 * time.Millisecond, 2200 * time.Millisecond, time.Hour} {
			t.Run(fmt.Sprint(parts, while), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					rig.Stock(r)
					links, limit := r.Sides[a].Status().Links, rig.Bound
					if while < 2*time.Second { // a disk that takes a whole lease has hung, and its side leaves
						limit = rig.LinkedBound
					}
					for spell := range 2 {
						cure := r.Stall(while, parts...)
						rig.Together(func(account string) {
							for i := range 4 {
								name := fmt.Sprint("new ", spell, i)
								r.InTime(limit, "a delivery", func() error { return r.Send(a, account, name, 100) })
								r.InTime(limit, "a read", func() error { return r.Read(a, account) })
								r.InTime(limit, "a change", func() error {
									h := r.Sides[a].Open(account)
									defer h.Close()
									return h.Create(r.T.Context(), name, "")
								})
								time.Sleep(time.Second)
							}
						})
						cure()
						r.ConvergeWithin(0)
					}
					if n := r.Sides[a].Status().Links - links; n > 0 && limit == rig.LinkedBound {
						t.Errorf("the link ended %d times", n)
					}
				})
			})
		}
	}
}

func TestHungBodiesUnderABusyAccount(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		cure := r.Stall(time.Hour, rig.Bodies)
		var senders sync.WaitGroup
		for i := range 300 {
			senders.Go(func() { r.Quickly("a delivery", func() error { return r.Send(a, "u0", fmt.Sprint(i), 10) }) })
		}
		time.Sleep(time.Millisecond)
		r.Quickly("a read", func() error { return r.Read(a, "u0") })
		senders.Wait()
		cure()
		r.ConvergeWithin(0)
	})
}

// Mail for new accounts piles up at the slow disk, and the link is reset once.
func TestMailThatPilesUpAtASlowDiskDelaysNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{700 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				links, reset := r.Sides[a].Status().Links, time.Now().Add(3*time.Second)
				cure := r.Stall(delay, rig.Metadata, rig.Bodies)
				time.AfterFunc(time.Until(reset), r.Wire.Repair)
				stop := r.Every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() {
						account, limit := fmt.Sprint("m", i), rig.LinkedBound
						if since := time.Since(reset); since > -2*rig.LinkedBound && since < rig.Bound {
							limit = rig.Bound
						}
						r.InTime(limit, "a delivery", func() error { return r.Send(a, account, "live", 32<<10) })
						r.InTime(limit, "a read", func() error { return r.Current(a, account) })
					})
				})
				time.Sleep(15 * time.Second)
				stop()
				cure()
				if r.ConvergeWithin(0); r.Sides[a].Status().Links != links+1 {
					t.Errorf("one reset took %d links", r.Sides[a].Status().Links-links)
				}
			})
		})
	}
}

// pollAsTheLinkReturns is a's clients after a partition. They may wait the whole bound until both sides
// report the link, and for the second after that, in which the joins begin.
func pollAsTheLinkReturns(r *rig.Rig, account string) {
	limit := rig.Bound
	if s := r.Sides[a].Status(); s.Linked && r.Sides[b].Status().Linked && time.Since(s.Since) > time.Second {
		limit = rig.LinkedBound
	}
	r.InTime(limit, "a read", func() error { return r.Status(a, account) })
}

func TestASlowDiskThatTakesTheMailDelaysNoReaderOnThePeer(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "STATUS", func(r *rig.Rig, account string) {
		r.Part()
		r.Must(r.Send(b, account, "backlog", 384<<10))
		cure := r.Stall(time.Second, rig.Metadata)
		r.Wire.Repair()
		stop := r.Every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(b, account, fmt.Sprint(i), 32<<10)) })
			clients.Go(func() { pollAsTheLinkReturns(r, account) })
		})
		time.Sleep(10 * time.Second)
		stop()
		cure()
		r.ConvergeWithin(0)
	})
}

func TestABacklogThatTricklesOffASlowDiskDelaysNoListing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.Cut()
		const accounts = 12
		for i := range accounts {
			r.Must(r.Send(b, fmt.Sprint("m", i), "backlog", 8<<10))
		}
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && rig.IsSync(op) {
				time.Sleep(400 * time.Millisecond)
			} else if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) {
				time.Sleep(6 * time.Second) // behind all those syncs
			}
			return nil
		})
		r.Wire.Repair()
		stop := r.Every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(b, fmt.Sprint("live", i), "live", 32<<10)) })
			clients.Go(func() { pollAsTheLinkReturns(r, fmt.Sprint("m", i%accounts)) })
		})
		time.Sleep(10 * time.Second)
		stop()
		r.Inject(func(int, errorfs.Op) error { return nil })
		r.ConvergeWithin(0)
	})
}

// Bug Z5. A guard for the fix of K3. It PASSES without any fix and with a right one, and fails if an answer waits for the witness's
// sync with no limit. The witness is on the system's disk, and a stall there must not stop a server whose own disk is sound.
func TestAWitnessThatSyncsSlowlyDelaysNoDelivery(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(b, "u0", "the first", 100))
		r.Must(r.Read(b, "u0"))
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && strings.HasPrefix(op.Path, "/state") && rig.IsSync(op) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		for i := range 3 {
			r.Promptly("a delivery", func() error { return r.Send(b, "u0", fmt.Sprint(i), 100) })
			time.Sleep(time.Second / 3)
		}
	})
}
