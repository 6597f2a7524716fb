package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// In these stories b's disk is slow, and a is the healthy side.

// stall makes each sync of some parts of b's disk take a while, until the disk is cured.
func (r *rig) stall(while time.Duration, parts ...string) (cure func()) {
	cured := make(chan struct{})
	r.inject(func(side int, op errorfs.Op) error {
		for _, part := range parts {
			if side == b && syncs(op, part) {
				select {
				case <-cured:
				case <-time.After(while):
				}
			}
		}
		return nil
	})
	cure = sync.OnceFunc(func() { close(cured) })
	r.t.Cleanup(cure)
	return cure
}

// useBothSides has clients deliver to an account on both sides, and read it there. None may be refused, and a's must be answered
// within limit. If that is the limit for a linked pair, nobody may be shown anything stale either.
// Stopping them fails the test if a side has given a message more than so many new UIDs.
func (r *rig) useBothSides(account string, limit time.Duration, newUIDs int) (stop func()) {
	var shown [2]record
	look := func(side int) error {
		v, err := r.look(side, account)
		shown[side].note(account, "", func(*fate) { shown[side].views[account] = append(shown[side].views[account], v) })
		return err
	}
	poll := r.status
	if limit == linkedBound {
		poll = r.current
	}
	stopClients := r.every(time.Second/2, func(i int, clients *sync.WaitGroup) {
		for side, limit := range [...]time.Duration{a: limit, b: time.Minute} {
			if side == i%2 {
				clients.Go(func() {
					r.inTime(limit, "a delivery", func() error { return r.send(side, account, fmt.Sprint("shared", i), 10) })
				})
			}
			clients.Go(func() { r.inTime(limit, "a poll", func() error { return poll(side, account) }) })
			clients.Go(func() { r.must(look(side)) })
		}
	})
	return func() {
		stopClients()
		r.settle()
		for side := range shown {
			if r.must(look(side)); shown[side].renumberings() > newUIDs {
				r.t.Errorf("side %d renumbered a message %d times", side, shown[side].renumberings())
			}
		}
	}
}

var slowSyncs = []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond}

func TestASlowDiskDelaysNoClientOfThePeerAndRenumbersNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	tell := func(delay time.Duration, parts ...string) {
		atEachHome(t, fmt.Sprint("syncs of ", delay, parts), func(r *rig, account string) {
			r.keepsTheLink(func() {
				cure, stop := r.stall(delay, parts...), r.useBothSides(account, linkedBound, 0)
				time.Sleep(20 * time.Second)
				cure()
				stop()
			})
			r.convergeWithin(0)
		})
	}
	for _, delay := range slowSyncs {
		tell(delay, metadata, bodies)
	}
	tell(1500*time.Millisecond, bodies)
}

// The slow side takes seconds to store the promotion, and the same mail must not be promoted again meanwhile.
func TestAPartitionFromASlowDiskRenumbersMailOnce(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, delay := range slowSyncs {
		atEachHome(t, fmt.Sprint("syncs of ", delay), func(r *rig, account string) {
			cure, stop := r.stall(delay, metadata, bodies), r.useBothSides(account, bound, 1)
			r.wire.cut()
			time.Sleep(5 * time.Second)
			ends := time.After(15 * time.Second)
			r.rejoin()
			r.keepsTheLink(func() {
				<-ends
				cure()
				stop()
			})
			r.converge()
		})
	}
}

// lateReport parts the sides, and gives each mail that the readers see. Then it runs work on a link whose other end takes seconds to report.
func (r *rig) lateReport(account string, readers []int, work func()) {
	r.pair()
	r.part()
	for side := range r.sides {
		r.must(r.send(side, account, fmt.Sprint("from", side), 10))
	}
	for _, side := range readers {
		r.must(r.read(side, account))
	}
	cure := r.stall(1500*time.Millisecond, metadata)
	stop := r.every(time.Second/2, func(i int, clients *sync.WaitGroup) { // so that the report waits for a sync
		clients.Go(func() { r.must(r.send(b, account, fmt.Sprint("more", i), 10)) })
	})
	r.rejoin()
	work()
	cure()
	stop()
}

// The healthy side has the other's mail before its report, and must neither number that nor show a folder without it.
func TestMailThatASlowSideHasShownIsNumberedOnlyByTheJoin(t *testing.T) {
	story(t, func(r *rig) {
		account := accountAt(a)
		r.lateReport(account, []int{a, b}, func() { r.must(r.current(a, account)) })
		r.convergeWithin(1)
	})
}

func TestASlowSideThatWasAloneButShowedNothingDelaysNobody(t *testing.T) {
	story(t, func(r *rig) {
		account := accountAt(a)
		r.lateReport(account, []int{a}, func() {
			r.quickly("a listing", func() error { return r.current(a, account) })
		})
		r.convergeWithin(0)
	})
}

func TestMailCrossesToASlowDiskAndStatusSaysThatItIsBehind(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "both ways", func(r *rig, account string) {
		r.part()
		r.must(r.send(a, "idle", "backlog", 10))
		r.stall(900*time.Millisecond, metadata, bodies)
		stop := r.useBothSides(account, bound, 1)
		time.Sleep(bound)
		r.wire.repair()
		time.Sleep(6 * time.Second)
		if s := r.sides[a].Status(); !s.Linked || s.KeepsUp || s.Behind == 0 {
			r.t.Errorf("the operator is told %+v", s)
		}
		r.keepsTheLink(func() {
			for side := range r.sides {
				r.must(r.send(side, fmt.Sprint("from", side), "live", 10))
			}
			r.must(r.current(b, "from0"))
			r.quickly("a listing", func() error { return r.current(a, "from1") })
			time.Sleep(6 * time.Second)
			for account, side := range map[string]int{"idle": b, "from0": b, "from1": a} {
				began := time.Now()
				if v, err := r.look(side, account); err != nil || len(v.messages) != 1 || side == a && time.Since(began) > time.Second/2 {
					r.t.Errorf("%s has %d messages after %v, with error %v", account, len(v.messages), time.Since(began), err)
				}
			}
			stop()
		})
		r.converge()
	})
}

// If it served alone it would show stale mail first, and then numbers that must be withdrawn.
func TestASideThatReturnsToASlowPeerRenumbersNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "SELECT", func(r *rig, account string) {
		r.stop(a)
		cure := r.stall(400*time.Millisecond, metadata)
		stop := r.every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, "busy", fmt.Sprint(i), 10)) })
		})
		r.must(r.send(b, account, "meanwhile", 10))
		r.must(r.read(b, account))
		time.Sleep(5 * time.Second)
		r.restart(a, r.sides[a].disk)
		r.must(r.current(a, account))
		r.must(r.read(a, account))
		stop()
		cure()
		r.convergeWithin(0)
	})
}

// Its handshake alone takes longer than a lease, which is no silence of the peer's.
func TestASideThatReturnsOnASlowDiskShowsNothingStale(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, delay := range slowSyncs {
		atEachHome(t, fmt.Sprint("syncs of ", delay), func(r *rig, account string) {
			r.stop(b)
			r.must(r.send(a, account, "meanwhile", 10))
			r.must(r.read(a, account))
			time.Sleep(2 * time.Minute)
			cure := r.stall(delay, metadata, bodies, "witness")
			r.restart(b, r.sides[b].disk)
			stop := r.useBothSides(account, bound, 0)
			r.must(r.current(b, account))
			r.keepsTheLink(func() { time.Sleep(10 * time.Second) })
			cure()
			stop()
			r.convergeWithin(0)
		})
	}
}

func TestASlowDiskWithALargeBacklogDelaysNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	atEachHome(t, "STATUS", func(r *rig, account string) {
		r.part()
		r.must(r.send(b, account, "large", 5<<20))
		r.wire.limit(256 << 10)
		r.rejoin()
		r.keepsTheLink(func() {
			cure := r.stall(900*time.Millisecond, metadata)
			stop := r.every(time.Second/2, func(i int, clients *sync.WaitGroup) {
				clients.Go(func() { r.must(r.send(b, "busy", fmt.Sprint(i), 10)) })
			})
			time.Sleep(bound)
			r.quickly("the command", func() error { return r.current(a, account) })
			stop()
			cure()
			r.convergeWithin(0)
		})
	})
}

func TestARatherSlowDiskCatchesUpOnOneLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "after a cut", func(r *rig, account string) {
		r.stall(250*time.Millisecond, metadata)
		stop := r.every(3*time.Second, func(i int, _ *sync.WaitGroup) { r.must(r.send(b, "busy", fmt.Sprint(i), 10)) })
		r.wire.cut()
		time.Sleep(10 * time.Second)
		r.must(r.read(a, account))
		r.rejoin()
		r.keepsTheLink(func() { time.Sleep(10 * time.Second) })
		if s := r.sides[a].Status(); !s.CaughtUp {
			r.t.Errorf("the status is %+v", s)
		}
		stop()
		r.convergeWithin(0)
	})
}

// Only its disk remembers that b has served alone, as it has no readers now.
func TestASlowSideThatIsRestartedAfterAPartitionRenumbersMailOnce(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "a is read", func(r *rig, account string) {
		r.part()
		for side := range r.sides {
			r.must(r.send(side, account, fmt.Sprint("apart", side), 10))
			r.must(r.status(side, account))
		}
		r.restart(b, r.sides[b].disk)
		cure := r.stall(900*time.Millisecond, metadata, bodies)
		stop := r.every(400*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(a, account, fmt.Sprint(i), 10)) })
			clients.Go(func() { r.must(r.read(a, account)) })
		})
		r.wire.repair()
		time.Sleep(22 * time.Second)
		stop()
		cure()
		r.convergeWithin(1)
	})
}

func TestABadDiskHoldsUpNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	for _, parts := range [][]string{{metadata}, {bodies}, {metadata, bodies}} {
		for _, while := range []time.Duration{1100 * time.Millisecond, 2200 * time.Millisecond, time.Hour} {
			t.Run(fmt.Sprint(parts, while), func(t *testing.T) {
				t.Parallel()
				story(t, func(r *rig) {
					stock(r)
					links, limit := r.sides[a].Status().Links, bound
					if while < 2*time.Second { // a disk that takes a whole lease has hung, and its side leaves
						limit = linkedBound
					}
					for spell := range 2 {
						cure := r.stall(while, parts...)
						together(func(account string) {
							for i := range 4 {
								name := fmt.Sprint("new ", spell, i)
								r.inTime(limit, "a delivery", func() error { return r.send(a, account, name, 100) })
								r.inTime(limit, "a read", func() error { return r.read(a, account) })
								r.inTime(limit, "a change", func() error {
									h := r.sides[a].Open(account)
									defer h.Close()
									return h.Create(r.t.Context(), name, "")
								})
								time.Sleep(time.Second)
							}
						})
						cure()
						r.convergeWithin(0)
					}
					if n := r.sides[a].Status().Links - links; n > 0 && limit == linkedBound {
						t.Errorf("the link ended %d times", n)
					}
				})
			})
		}
	}
}

func TestHungBodiesUnderABusyAccount(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		cure := r.stall(time.Hour, bodies)
		var senders sync.WaitGroup
		for i := range 300 {
			senders.Go(func() { r.quickly("a delivery", func() error { return r.send(a, "u0", fmt.Sprint(i), 10) }) })
		}
		time.Sleep(time.Millisecond)
		r.quickly("a read", func() error { return r.read(a, "u0") })
		senders.Wait()
		cure()
		r.convergeWithin(0)
	})
}

// Mail for new accounts piles up at the slow disk, and the link is reset once.
func TestMailThatPilesUpAtASlowDiskDelaysNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{700 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				links, reset := r.sides[a].Status().Links, time.Now().Add(3*time.Second)
				cure := r.stall(delay, metadata, bodies)
				time.AfterFunc(time.Until(reset), r.wire.repair)
				stop := r.every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() {
						account, limit := fmt.Sprint("m", i), linkedBound
						if since := time.Since(reset); since > -2*linkedBound && since < bound {
							limit = bound
						}
						r.inTime(limit, "a delivery", func() error { return r.send(a, account, "live", 32<<10) })
						r.inTime(limit, "a read", func() error { return r.current(a, account) })
					})
				})
				time.Sleep(15 * time.Second)
				stop()
				cure()
				if r.convergeWithin(0); r.sides[a].Status().Links != links+1 {
					t.Errorf("one reset took %d links", r.sides[a].Status().Links-links)
				}
			})
		})
	}
}

// pollAsTheLinkReturns is a's clients after a partition. They may wait the whole bound until both sides
// report the link, and for the second after that, in which the joins begin.
func (r *rig) pollAsTheLinkReturns(account string) {
	limit := bound
	if s := r.sides[a].Status(); s.Linked && r.sides[b].Status().Linked && time.Since(s.Since) > time.Second {
		limit = linkedBound
	}
	r.inTime(limit, "a read", func() error { return r.status(a, account) })
}

func TestASlowDiskThatTakesTheMailDelaysNoReaderOnThePeer(t *testing.T) {
	t.Parallel()
	atEachHome(t, "STATUS", func(r *rig, account string) {
		r.part()
		r.must(r.send(b, account, "backlog", 384<<10))
		cure := r.stall(time.Second, metadata)
		r.wire.repair()
		stop := r.every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, account, fmt.Sprint(i), 32<<10)) })
			clients.Go(func() { r.pollAsTheLinkReturns(account) })
		})
		time.Sleep(10 * time.Second)
		stop()
		cure()
		r.convergeWithin(0)
	})
}

func TestABacklogThatTricklesOffASlowDiskDelaysNoListing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.wire.cut()
		const accounts = 12
		for i := range accounts {
			r.must(r.send(b, fmt.Sprint("m", i), "backlog", 8<<10))
		}
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && isSync(op) {
				time.Sleep(400 * time.Millisecond)
			} else if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, bodies) {
				time.Sleep(6 * time.Second) // behind all those syncs
			}
			return nil
		})
		r.wire.repair()
		stop := r.every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, fmt.Sprint("live", i), "live", 32<<10)) })
			clients.Go(func() { r.pollAsTheLinkReturns(fmt.Sprint("m", i%accounts)) })
		})
		time.Sleep(10 * time.Second)
		stop()
		r.inject(func(int, errorfs.Op) error { return nil })
		r.convergeWithin(0)
	})
}
