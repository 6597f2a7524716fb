package link_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Bug R9. Once the peer is 250 ms behind, deliveries are acknowledged with only a notice. Unless their answers are kept
// back, an account's records can come faster than they cross. Each reader on the other side must wait for all that had been noticed
// when it came, so its wait grows for as long as the flood lasts.

// floodAccount offers an account so many deliveries a second, on at most so many connections. It returns how many were taken, and how many deferred.
func floodAccount(t *testing.T, home, width, most int, perSecond, longestWait time.Duration) (taken, deferred int64) {
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		account := rig.AccountAt(home)
		r.Wire.Limit(width)
		r.Wire.OneQueue.Store(true)
		connections := make(chan struct{}, most) // the MTAs'; each waits for its answer
		flood := r.Every(time.Second/perSecond, func(i int, clients *sync.WaitGroup) {
			select {
			case connections <- struct{}{}:
				clients.Go(func() {
					r.Promptly("a delivery", func() error {
						err := r.Send(a, account, fmt.Sprint(i), 100)
						if errors.Is(err, backend.ErrFlooded) {
							atomic.AddInt64(&deferred, 1)
							return nil
						}
						atomic.AddInt64(&taken, 1)
						return err
					})
					<-connections
				})
			default:
			}
		})
		var longest [2]atomic.Int64
		stop := r.Every(time.Second/2, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() {
				began := time.Now()
				r.Must(r.Status(i%2, account))
				longest[i%2].Store(max(longest[i%2].Load(), int64(time.Since(began))))
			})
		})
		r.KeepsTheLink(func() {
			time.Sleep(15 * time.Second)
			flood()
			stop()
		})
		for side := range longest {
			if waited := time.Duration(longest[side].Load()); waited > longestWait {
				r.T.Errorf("a STATUS on side %d waited %v", side, waited)
			}
		}
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
	return taken, deferred
}

// Bug R9. An answer is kept back for 2.5 s at most, and in that time this link barely carries one delivery for each connection.
func TestAFloodedAccountsReadersDoNotWaitLong(t *testing.T) {
	rig.Long(t)
	for _, perSecond := range []time.Duration{20, 400} { // the first is the control
		for home := range 2 {
			t.Run(fmt.Sprint(int(perSecond), " a second, home ", home), func(t *testing.T) {
				_, deferred := floodAccount(t, home, 64<<10, 600, perSecond, rig.Bound)
				if deferred > 0 {
					t.Errorf("%d deliveries were deferred", deferred)
				}
			})
		}
	}
}

// Bug R9. This link carries far less than that, and readers waited 35 s. They now wait only for what was taken before that was known.
func TestAFloodWithMoreConnectionsThanTheLinkCarriesIsDeferred(t *testing.T) {
	rig.Long(t)
	for home := range 2 {
		t.Run(fmt.Sprint("home ", home), func(t *testing.T) {
			taken, deferred := floodAccount(t, home, 16<<10, 600, 400, 15*time.Second)
			if taken < 400 || deferred == 0 {
				t.Errorf("%d deliveries were taken, and %d deferred", taken, deferred)
			}
		})
	}
}

// Bug N40. The account's own mail takes a tenth of the link, and waits behind a mailing list's.
func TestABurstForOtherAccountsDefersNoOrdinaryMail(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Limit(32 << 10)
		stop := r.Every(time.Second/10, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Promptly("a delivery", func() error { return r.Send(a, "u0", fmt.Sprint(i), 100) }) })
		})
		var list sync.WaitGroup
		for i := range 1500 {
			list.Go(func() { r.Must(r.Send(a, fmt.Sprint("m", i), "list", 10)) })
		}
		list.Wait()
		time.Sleep(10 * time.Second)
		stop()
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
}

// Bug R9.
func TestAFloodThatThePeerHasYetToReadIsSlowed(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Drips.Store(true)
		r.Wire.HoldUpAllButSignals(a, 5*time.Second)
		var senders sync.WaitGroup
		for i := range 100 {
			senders.Go(func() { r.Promptly("a delivery", func() error { return r.Send(a, "u0", fmt.Sprint(i), 10) }) })
			time.Sleep(5 * time.Millisecond)
		}
		r.Quickly("another account's", func() error { return r.Send(a, "u1", "other", 10) })
		began := time.Now()
		r.Promptly("the flood's next", func() error { return r.Send(a, "u0", "next", 10) })
		if took := time.Since(began); took < 2*time.Second {
			r.T.Errorf("the flood's next delivery was answered after %v", took)
		}
		senders.Wait()
		r.ConvergeWithin(0)
	})
}

// Bug R9. Only the link slows a flood. A peer whose disk is slow reads all that it is sent.
func TestAFloodIsNotSlowedBesideASlowDisk(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		lagBehind(r, time.Second)
		flood := r.Every(time.Second/100, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Quickly("a delivery", func() error { return r.Send(a, "u0", fmt.Sprint(i), 100) }) })
		})
		r.KeepsTheLink(func() { time.Sleep(3 * time.Second) })
		flood()
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// lagBehind makes each sync of b's bodies and metadata end late. For the metadata it delays the witness, which
// is written last: Pebble changes its log under a mutex, at which the fake clock would stand still.
func lagBehind(r *rig.Rig, by time.Duration) {
	r.Inject(func(side int, op errorfs.Op) error {
		if side == b && (rig.Syncs(op, rig.Bodies) || op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, "/state")) {
			time.Sleep(by)
		}
		return nil
	})
}

// Bug R9. The account always has many changes unconfirmed, but the link is wide. A long round trip, or a pause that was over, passed for a full one.
func TestABusyAccountIsNotSlowedOnALinkThatHasRoom(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct{ roundTrip, pause, limit time.Duration }{
		"a long round trip":  {roundTrip: 300 * ms, limit: 1500 * ms},
		"a peer that pauses": {pause: 550 * ms, limit: 800 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Wire.SetRoundTrip(c.roundTrip)
				time.Sleep(rig.Bound)
				lagBehind(r, 700*ms)
				pauses := r.Every(1370*ms, func(int, *sync.WaitGroup) { r.Wire.HoldUp(b, c.pause) })
				mail := r.Every(time.Second/60, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() { r.InTime(c.limit, "a delivery", func() error { return r.Send(a, "u0", fmt.Sprint(i), 100) }) })
				})
				r.KeepsTheLink(func() { time.Sleep(6 * time.Second) })
				mail()
				pauses()
				r.Fault.Store(nil)
				r.ConvergeWithin(0)
			})
		})
	}
}

// Bug R9. A pause makes the link crowded for a moment. Bodies that waited for any reason prolonged that, and beside a slow disk some always do.
func TestAFloodBesideASlowDiskIsNotSlowedForLongByOnePause(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.SetRoundTrip(20 * time.Millisecond)
		time.Sleep(rig.Bound)
		lagBehind(r, time.Second)
		over := time.Now().Add(12 * time.Second)
		flood := r.Every(time.Second/150, func(i int, clients *sync.WaitGroup) {
			limit := rig.Bound
			if time.Now().After(over) {
				limit = time.Second
			}
			clients.Go(func() { r.InTime(limit, "a delivery", func() error { return r.Send(a, "u0", fmt.Sprint(i), 10_000) }) })
		})
		r.KeepsTheLink(func() {
			time.Sleep(2 * time.Second)
			r.Wire.HoldUp(a, 1500*time.Millisecond)
			time.Sleep(time.Until(over) + time.Second)
		})
		flood()
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug R2. Once over 1,024 new messages of one account have lacked their bodies at the same moment, the receiver stops tracking them
// (arrivals.overflow), and says that it holds no later body until an instant at which it lacks none. A busy folder has no such instant
// if each body lands just after its fact. So the sender counts its peer as behind for as long as the folder stays busy, and
// acknowledges the mail of every account from one disk, though the peer has long caught up.
func TestAPeerThatHasCaughtUpWithABurstIsWaitedForAgain(t *testing.T) {
	rig.Long(t)
	for _, burst := range []int{900, 1100} { // the first is the control
		t.Run(fmt.Sprint("a burst of ", burst), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				var stop func()
				r.KeepsTheLink(func() {
					cure := r.Stall(time.Second, rig.Bodies) // one hiccup of b's disk
					stop = r.Every(time.Second/50, func(i int, clients *sync.WaitGroup) {
						clients.Go(func() { _ = r.Send(a, "busy", fmt.Sprint("steady ", i), 10) })
					})
					var senders sync.WaitGroup
					for i := range burst {
						senders.Go(func() { r.Must(r.Send(a, "busy", fmt.Sprint("burst ", i), 10)) })
					}
					senders.Wait()
					r.Stall(30*time.Millisecond, rig.Bodies) // from now on it is an ordinary disk, far within peer.wait
					cure()
					time.Sleep(90 * time.Second)
				})
				if s := r.Sides[a].Status(); !s.KeepsUp {
					t.Errorf("90 s later a counts its peer as %v behind, though that lacks only %d bodies", s.Behind, r.Sides[b].Status().Backlog.Lacking)
				}

				// Another account's mail gets its 250. At that moment both sides lose power, and a's disk is lost.
				r.Must(r.Send(a, "quiet", "acknowledged", 10))
				for side, s := range r.Sides {
					s.Dead.Store(true)
					r.Unplug(side)
				}
				image := r.Image(b, 0)
				stop()
				r.Restart(b, image)
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Settle()
				if v, err := r.Look(b, "quiet"); err != nil || len(v.Listed) != 1 {
					t.Errorf("a delivery that was acknowledged on a healthy link is lost with one disk: b shows %d messages, with error %v", len(v.Listed), err)
				}
			})
		})
	}
}
