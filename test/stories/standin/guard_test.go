package standin_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/frontend/sieve/filter"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/removal"
	"twinbox.dev/twinbox/internal/replication/lodging"
)

// loseUnread has a do some work alone. Its machine is then replaced while the stand-in is away.
func (s *story) loseUnread(work func()) {
	s.Settle()
	s.Stop(b)
	time.Sleep(rig.Bound)
	work()
	next := s.destroy(a)
	s.thirds[0].away.Store(true)
	s.boot(b)
	s.Restart(a, next)
	s.AwaitLink()
	s.Settle()
}

// beforeAndAfterRestarts checks something, starts both sides again, and checks it again.
func (s *story) beforeAndAfterRestarts(check func(when string)) {
	check("at first")
	s.RestartBoth()
	time.Sleep(rig.Bound)
	check("after a restart")
}

func (s *story) bringBack() {
	s.thirds[0].away.Store(false)
	s.rest()
}

func (s *story) retire(side int) error {
	return s.Sides[side].Retire(s.T.Context(), func(context.Context, bool) error { return nil })
}

func (s *story) wantAllowed(when string) {
	s.T.Helper()
	for side, server := range s.Sides {
		if err := errors.Join(server.StandIn().Allows(lodging.Destroy), server.StandIn().Allows(lodging.Bounce)); err != nil {
			s.T.Errorf("%s, side %d: %v", when, side, err)
		}
	}
}

// Bug KL1. Bug KL4.
func TestNothingExpiresOrIsErasedWhileItsHoldLiesUnread(t *testing.T) {
	tell(t, func(s *story) {
		s.KeepDeleted = 2 * time.Minute
		s.Pair()
		s.SendAndDelete(a, users[0], "deleted", 5, 1000)
		s.loseUnread(func() { s.SetHold(users[0], true) })
		s.beforeAndAfterRestarts(func(when string) {
			time.Sleep(3 * time.Minute)
			for side, server := range s.Sides {
				if _, err := server.HeldOnEitherSide(s.T.Context(), users[0]); !errors.Is(err, lodging.ErrUnread) {
					s.T.Errorf("%s, side %d knows of no hold, and says %v", when, side, err)
				}
			}
		})
		s.bringBack()
		s.WantBinned("once it has been read", users[0], 5, 5)
		s.wantAllowed("once it has been read")
	}, third)
}

// dueAccount is a removal.Register with one account whose time is up.
type dueAccount struct {
	removal.Register
	record auth.Removed
}

func (r *dueAccount) Removed() []auth.Removed { return []auth.Removed{r.record} }
func (r *dueAccount) Renamed() []auth.Removed { return nil }

func (r *dueAccount) Note(_ context.Context, account auth.Removed) error {
	r.record.Notes = account.Notes
	return nil
}

func (r *dueAccount) Erase(context.Context, auth.Removed) error {
	r.record.Erased = true
	return nil
}

// Bug LG11.
func TestNoRemovedAccountFallsDueWhileAStandInIsUnread(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.loseUnread(func() { s.deliverToAll(a, "lodged") })
		due := auth.Removed{Name: users[b], Key: users[b], At: time.Now().Add(-2 * time.Hour), Notes: auth.Notes{Next: 1, Seen: 1}}
		home, log := &dueAccount{record: due}, slog.New(slog.DiscardHandler)
		removal.NewKeeper(s.Sides[a].Node, &dueAccount{record: due}, time.Hour, log)
		keeper := removal.NewKeeper(s.Sides[b].Node, home, time.Hour, log)
		if s.Must(keeper.Pass(s.T.Context())); home.record.Erased {
			s.T.Error("it was erased beside an unread stand-in")
		}
		s.bringBack()
		if s.Must(keeper.Pass(s.T.Context())); !home.record.Erased {
			s.T.Error("it is not erased once that has been read")
		}
	}, third)
}

// Bug KL2. Bug LG10.
func TestNobodyRetiresOrGivesMailUpWhileAStandInIsUnread(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.loseUnread(func() { s.deliverToAll(a, "lodged") })
		s.beforeAndAfterRestarts(func(when string) {
			for side, server := range s.Sides {
				if err := s.retire(side); err == nil || !strings.Contains(err.Error(), lodging.WayOut) {
					s.T.Fatalf("%s, side %d retires: %v", when, side, err)
				}
				if _, err := server.Acknowledge(s.T.Context(), "", false); !errors.Is(err, lodging.ErrUnread) {
					s.T.Errorf("%s, side %d takes an acknowledgement: %v", when, side, err)
				}
				if must.Get(server.LostMail(s.T.Context(), ""))(s.T).Unread == "" || !must.Get(server.Verify(s.T.Context()))(s.T).Unsafe {
					s.T.Errorf("%s, side %d says that all is there", when, side)
				}
			}
		})
		s.bringBack()
		s.Converge()
		s.Must(s.retire(b))
	}, third)
}

func (s *story) pairWithScript(script string) {
	usual, opts := s.Tweak, filter.Options{Site: sieve.Site{Relay: true, MaxRedirects: 4}, Log: slog.New(slog.DiscardHandler)}
	s.Tweak = func(o *node.Options) {
		usual(o)
		o.Filter = must.Get(filter.New(opts))(s.T)
	}
	s.Pair()
	s.Must(s.Sides[a].PutScript(s.T.Context(), users[0], "main", script))
	s.Must(s.Sides[a].ActivateScript(s.T.Context(), users[0], "main"))
}

func (s *story) offer(side int, subject string) error {
	body := must.Get(s.Sides[side].Receive(s.T.Context(), strings.NewReader("Subject: "+subject+"\r\n\r\n")))(s.T)
	defer body.Release()
	return s.Sides[side].Deliver(s.T.Context(), backend.Delivery{Account: users[0], Recipient: "zoe@example.test", Sender: "ann@example.org", Body: body})
}

// Bug LG9.
func TestAScriptThatMayHaveBeenSwitchedOffDefersMailUntilTheStandInIsRead(t *testing.T) {
	for _, script := range []string{`redirect "old@example.net";`, `require "copy"; redirect :copy "old@example.net";`, `require "reject"; reject "no";`, "discard;"} {
		t.Run(script, func(t *testing.T) {
			tell(t, func(s *story) {
				s.pairWithScript(script)
				s.loseUnread(func() { s.Must(s.Sides[a].ActivateScript(s.T.Context(), users[0], "")) })
				for side := range s.Sides {
					if err := s.offer(side, "new"); !errors.Is(err, lodging.ErrUnread) {
						s.T.Errorf("side %d: %v", side, err)
					}
					s.Must(s.Send(side, users[1], "for another", 1000))
				}
				s.bringBack()
				s.Must(s.offer(a, "new"))
				rig.ExpectMessages(s.Rig, "after the retry", users[0], 1)
			}, third)
		})
	}
}

// Bug LG5.
func TestALostSidesRedirectIsNotSentAgainBeforeTheStandInIsRead(t *testing.T) {
	tell(t, func(s *story) {
		s.pairWithScript(`redirect "far@example.net";`)
		s.Must(s.offer(a, "forwarded"))
		s.Settle()
		posts := must.Get(s.Sides[b].Posts(backend.PostID{}))(s.T)
		if len(posts) != 1 {
			s.T.Fatalf("b knows of the posts %v", posts)
		}
		s.Part()
		must.Get(s.Sides[a].EndPost(posts[0], false))(s.T)
		s.destroy(a)
		s.thirds[0].readDelay.Store(int64(5 * time.Second))
		s.Must(s.Sides[b].DeclarePeerGone())
		for range 100 {
			if post := must.Get(s.Sides[b].OpenPost(s.T.Context(), posts[0]))(s.T); post != nil {
				s.Must(post.Mail.Close())
				s.T.Fatal("b sends it again")
			}
			time.Sleep(100 * time.Millisecond)
		}
	}, third)
}

func TestTheGuardEndsWhenTheStandInIsTakenOutOfTheSettings(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.loseUnread(func() { s.deliverToAll(a, "lodged") })
		s.thirds = nil
		s.giveUp()
		s.RestartBoth()
		s.wantAllowed("without it")
	}, third)
}

func TestAStandInThatHasBeenReadIsNotWaitedForAgain(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.deliverToAll(a, "lodged")
		s.replace()
		s.thirds[0].away.Store(true)
		s.beforeAndAfterRestarts(s.wantAllowed)
	}, third)
}

func TestARetiredMachinesSuccessorWaitsForNoStandIn(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		s.thirds[0].away.Store(true)
		s.Must(s.retire(a))
		s.Restart(a, vfs.NewCrashableMem())
		s.AwaitLink()
		s.Settle()
		s.beforeAndAfterRestarts(s.wantAllowed)
	}, third)
}

func TestAKeptStreamGuardsBothSidesThoughTheStandInGoesAway(t *testing.T) {
	tell(t, func(s *story) {
		machine := s.drill()
		s.thirds[0].away.Store(true)
		s.beforeAndAfterRestarts(func(when string) {
			for side := range s.Sides {
				if s.status(side).Unread == "" {
					s.T.Errorf("%s, side %d has no guard", when, side)
				}
			}
		})
		s.thirds[0].away.Store(false)
		s.Await("b to find it again", func() bool { return s.Sides[b].StandIn().GiveUp(machine) })
		s.rest()
		s.wantAllowed("once it is discarded")
	}, third)
}

// loseDisk has a lodge some mail alone, and returns its machine with an empty data disk.
func (s *story) loseDisk() *vfs.MemFS {
	s.alone()
	s.deliverToAll(a, "lodged")
	next := s.kill(a)
	s.Must(next.RemoveAll("/data"))
	return next
}

// Bug GV1.
func TestTheGuardEndsThoughTheNewDiskReachesTheStandInLongAfterItsPeer(t *testing.T) {
	tell(t, func(s *story) {
		next, usual := s.loseDisk(), s.Tweak
		s.Tweak = func(o *node.Options) {
			if usual(o); o.Side == a {
				o.StandIns.Machines[0].Keeper = &way{&machine{}, &rig.Server{}}
				o.StandIns.Machines[0].Keeper.(*way).away.Store(true)
			}
		}
		s.boot(b)
		s.Restart(a, next)
		s.Settle()
		time.Sleep(time.Minute)
		s.Tweak = usual
		s.boot(a)
		s.rest()
		s.wantAllowed("once it has been listed")
		if s.alarmed() {
			s.T.Error("status says that changes may be lost")
		}
	}, third)
}

// Bug GV4.
func TestTheSurvivorWaitsForAStreamThatOnlyItsPeersWitnessKnowsOf(t *testing.T) {
	tell(t, func(s *story) {
		next := s.loseDisk()
		s.thirds[0].boot(s.Rig, vfs.NewCrashableMem())
		s.boot(b)
		s.Restart(a, next)
		s.Settle()
		s.beforeAndAfterRestarts(func(when string) {
			if s.Sides[b].StandIn().Allows(lodging.Bounce) == nil || s.Sides[b].StandIn().Allows(lodging.Destroy) == nil {
				s.T.Errorf("%s, b has no guard", when)
			}
		})
		for _, side := range []int{b, a} {
			must.Get(s.Sides[side].Acknowledge(s.T.Context(), "", false))(s.T)
		}
		s.giveUp()
		s.rest()
		s.wantAllowed("once that is acknowledged")
	}, third)
}

// Bug GV3.
func TestADiskThatOwedItsPeerNothingIsReplacedWithNoGuard(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.deliverToAll(a, "one")
		s.Settle()
		s.thirds[0].away.Store(true)
		s.Stop(a)
		s.Must(s.Sides[a].FS.RemoveAll("/data"))
		s.boot(a)
		s.AwaitLink()
		s.Settle()
		s.beforeAndAfterRestarts(s.wantAllowed)
	}, third)
}

// Bug GV5.
func TestDeletedMailIsKeptWhileAHoldMayLieUnreadThoughNoneIsOtherwise(t *testing.T) {
	tell(t, func(s *story) {
		s.KeepDeleted = 0
		s.Pair()
		s.loseUnread(func() { s.SetHold(users[0], true) })
		for _, u := range users {
			s.SendAndDelete(b, u, "deleted", 2, 1000)
		}
		s.bringBack()
		s.WantBinned("under the hold", users[0], 2, 2)
		s.WantBinned("with no hold", users[1], 0, 0)
	}, third)
}
