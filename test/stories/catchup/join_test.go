package catchup_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug R1. A side that had served alone gave an account's join one second, and then showed its own view, though the sides were linked and it might
// hold the peer's notice. That view lacked mail which the peer had acknowledged. Showing it also raised the mark, so the join renumbered
// mail that no client had seen on both sides.

// Bug R1. No disk is slow, and nothing is lost or held up. The account's records just need some seconds to cross.
func TestALinkedSideShowsAllOfALargeAccountAfterAPartition(t *testing.T) {
	rig.Long(t)
	for _, messages := range []int{100, 3000} { // the first is the control
		for home := range 2 {
			t.Run(fmt.Sprint(messages, " messages, home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					account := rig.AccountAt(home)
					rig.Stock(r)
					r.DeliverApart(b, account, messages)
					r.Must(r.Current(b, account)) // nobody looks at a
					r.Wire.Limit(64 << 10)
					r.Rejoin()
					r.KeepsTheLink(func() {
						for range 2 {
							began := time.Now()
							if err := r.Current(a, account); err != nil {
								r.T.Errorf("on a linked pair, after %v: %v", time.Since(began), err)
							}
						}
					})
					r.Wire.Limit(0)
					r.ConvergeWithin(0)
				})
			})
		}
	}
}

// Bug R1. The owner is waiting for the records when the connections are reset. The network works throughout.
func TestAResetInACatchUpShowsNothingStale(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "a listing", func(r *rig.Rig, account string) {
		r.DeliverApart(b, account, 3000)
		r.Must(r.Current(b, account))
		r.Wire.Limit(64 << 10)
		r.Rejoin()
		time.AfterFunc(1500*time.Millisecond, r.Wire.Repair)
		r.Must(r.Current(a, account))
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
}

// Bug R1. There is no partition at all: b is restarted as for an upgrade. Side a has given a receipt for b's notice.
func TestALinkedSideShowsMailThatItHasNoticeOfAfterAPlannedRestart(t *testing.T) {
	rig.Long(t)
	for _, queue := range []time.Duration{500 * time.Millisecond, 2500 * time.Millisecond} { // the first is the control
		for home := range 2 {
			t.Run(fmt.Sprint("a queue of ", queue, ", home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					account := rig.AccountAt(home)
					rig.Stock(r)
					r.Stop(b)
					r.DeliverApart(a, "other", 3000) // so that the catch-up takes a while
					r.Wire.Limit(64 << 10)
					r.Wire.Repair()
					r.Restart(b, r.Sides[b].FS)
					r.AwaitLink()
					time.Sleep(time.Second)
					r.KeepsTheLink(func() {
						r.Wire.HoldUpAllButSignals(b, queue)
						r.Must(r.Send(b, account, "acknowledged on the link", 10))
						if err := r.Current(a, account); err != nil {
							r.T.Errorf("on a linked pair: %v", err)
						}
					})
					r.Wire.Limit(0)
					r.ConvergeWithin(0)
				})
			})
		}
	}
}

// Bug P5. After a partition in which both sides served, a side gives an account's join one second, and then shows its own view, although the link
// is up and its peer answers every heartbeat. So if the join is held up behind other work, as on starved servers behind a backlog,
// a linked side shows a small folder without the mail that its peer has acknowledged, long before the 3 s that a command may wait.
func TestALinkedSideShowsThePeersMailThoughTheJoinTakesTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, queued := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
		rig.AtEachHome(t, fmt.Sprint("queued for ", queued), func(r *rig.Rig, account string) {
			r.Part()
			for side := range r.Sides {
				r.Must(r.Send(side, account, fmt.Sprint("apart ", side), 100))
				r.Must(r.Read(side, account))
			}
			r.Wire.SetRoundTrip(100 * time.Millisecond)
			r.Rejoin()
			r.Wire.HoldUpAllButSignals(a, queued)
			r.Wire.HoldUpAllButSignals(b, queued)
			r.KeepsTheLink(func() {
				r.Promptly("a listing", func() error { return r.Current(a, account) })
			})
		})
	}
}

// Bug U6. After links that died young, a side that is alone refuses its peer for up to four leases. A peer that starts in that time hears
// nothing for a lease, and so serves alone beside a healthy side that it can reach. Its clients see a folder without the mail of
// the outage, and what they are shown is renumbered. A server that crashes a few times just after its start does that.
func TestASideThatStartsBesideAHealthyPeerShowsNothingStale(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, crashes := range []int{0, 3} { // the first is the control
		rig.AtEachHome(t, fmt.Sprint(crashes, " crashes just after a start"), func(r *rig.Rig, account string) {
			crash := func() {
				r.Sides[b].Dead.Store(true)
				r.Unplug(b)
			}
			crash()
			time.Sleep(rig.Bound)
			for i := range 1000 {
				r.Must(r.Send(a, fmt.Sprint("m", i), "backlog", 0))
			}
			r.Wire.Limit(256 << 10)
			for range crashes {
				r.Restart(b, r.Image(b, 100))
				r.AwaitLink()
				time.Sleep(100 * time.Millisecond)
				crash()
				time.Sleep(time.Second)
			}
			r.Wire.Limit(0)
			r.Must(r.Send(a, account, "during the outage", 10))
			r.Must(r.Read(a, account))

			r.Restart(b, r.Image(b, 100))
			if err := r.Current(b, account); err != nil {
				r.T.Errorf("both servers run, and the network is whole: %v", err)
			}
			r.Must(r.Send(b, account, "afterwards", 10))
			r.Must(r.Read(b, account))
			r.ConvergeWithin(0)
		})
	}
}

// Every step of one account panics on one side, until the bug is cured.
func TestAnAccountThatCannotJoinIsSetAsideAndCostsTheOthersNothing(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*rig.Rig){
		"a linked pair": func(r *rig.Rig) { r.Rejoin(); r.Settle() },
		"a catch-up":    func(*rig.Rig) {},
		"a rebuild": func(r *rig.Rig) {
			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
		},
	} {
		for i := range 4 {
			faulty, broken, other := i%2, rig.AccountAt(i/2), rig.AccountAt(1-i/2)
			t.Run(fmt.Sprint(name, ", a bug on side ", faulty, ", home ", i/2), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					var bug atomic.Bool
					r.Tweak = func(o *node.Options) {
						side := int(o.Side)
						o.ValidityOffset = func(account string) uint32 {
							if side == faulty && account == broken && bug.Load() {
								panic("a bug")
							}
							return 0
						}
					}
					rig.Stock(r)
					r.Part()
					rig.Together(func(account string) { r.Must(r.Send(a, account, "backlog", 100)) })
					begin(r)
					bug.Store(true)
					if !r.Sides[a].Status().Linked {
						r.Rejoin()
					}
					r.KeepsTheLink(func() {
						stop := r.Every(time.Second/2, func(i int, _ *sync.WaitGroup) {
							r.Quickly("its mail", func() error { return r.Send(1-faulty, broken, fmt.Sprint(i), 100) })
							r.InTime(0, "another's mail", func() error { return r.Send(i%2, other, fmt.Sprint(i), 100) })
							r.InTime(0, "another's listing", func() error { return r.Current(1-i%2, other) })
							r.InTime(0, "an idle account", func() error { return r.Status(i%2, fmt.Sprint("idle", i)) })
						})
						time.Sleep(30*time.Second + time.Second/4)
						for _, server := range r.Sides {
							if s := server.Status(); !slices.Equal(s.Aside, []string{broken}) || !s.KeepsUp {
								t.Errorf("the status is %+v", s)
							}
						}
						stop()
						bug.Store(false)
						r.Await("another try", func() bool { return len(r.Sides[a].Status().Aside)+len(r.Sides[b].Status().Aside) == 0 })
						r.Converge()
					})
				})
			})
		}
	}
}
