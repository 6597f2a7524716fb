package roster

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// runLinked runs a side on a new link, which never answers some questions.
func runLinked(t *testing.T, r *Roster, hangs func(*question) bool) {
	ask := r.ask
	r.started, r.status = make(chan struct{}), func() replica.Status { return replica.Status{Linked: true, Links: 1} }
	r.contact = func() replica.Contact { return replica.Contact{Linked: true, Leased: true, Links: 1} }
	r.ask = func(ctx context.Context, q question) (answer, error) {
		if hangs(&q) {
			<-ctx.Done()
			return answer{}, ctx.Err()
		}
		return ask(ctx, q)
	}
	r.Prepare()
	var running sync.WaitGroup
	running.Go(func() { r.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

// Bug AC5. Bug AC9.
func TestOnlyNamesWithNewsWaitForALongRound(t *testing.T) {
	t.Parallel()
	for _, oldPeer := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			sides := twoRosters(t, "locked:*\nreused:*\nroomy:*\nsame:*\n")
			meet(t, sides, 0)
			stayed, back := sides[0], sides[1]
			must.Get(stayed.files.Set([]string{"locked"}, auth.Settings{Rules: auth.ChangeLock(true)}, false))(t)
			must.Get(stayed.files.Set([]string{"roomy"}, auth.Settings{Quota: new(int64(1 << 30))}, false))(t)
			must.Succeed(t, stayed.files.Rename("reused", "earlier"))
			must.Succeed(t, stayed.files.Add(auth.Record{Account: auth.Account{Name: "reused"}}, ""))
			must.Succeed(t, stayed.files.Add(auth.Record{Account: auth.Account{Name: "same+new"}}, ""))
			for _, r := range sides {
				runLinked(t, r, func(q *question) bool {
					if oldPeer {
						q.Name = ""
					}
					return len(q.Buckets) > 0
				})
			}
			for name, want := range map[string]struct{ mail, login error }{
				"locked": {nil, auth.ErrBusy}, "reused": {auth.ErrBusy, auth.ErrBusy}, "roomy": {},
				"same": {}, "same+new": {auth.ErrBusy, auth.ErrBusy},
			} {
				_, _, mail := auth.New(back).Lookup(name)
				if _, login := back.ForLogins().Find(name); !errors.Is(mail, want.mail) || !errors.Is(login, want.login) {
					t.Errorf("%s: the side that is back gives mail %v, and a login %v", name, mail, login)
				}
				_, _, mail = auth.New(stayed).Lookup(name)
				if _, login := stayed.ForLogins().Find(name); mail != nil || login != nil {
					t.Errorf("%s: the side that stayed up gives mail %v, and a login %v", name, mail, login)
				}
			}
		})
	}
}

// Bug AC5.
func TestSilenceOnALinkIsNotTakenForNoNews(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := twoRosters(t, "ann:*\n")[0]
		runLinked(t, r, func(*question) bool { return true })
		_, mail := r.Find("ann")
		if _, login := r.ForLogins().Find("ann"); !errors.Is(mail, auth.ErrBusy) || !errors.Is(login, auth.ErrBusy) || !r.CatchingUp() {
			t.Errorf("mail gets %v, and a login %v", mail, login)
		}
	})
}

// Bug FG1.
func TestASideThatStayedUpAnswersInTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := twoRosters(t, "ann:*\n")[0]
		r.lease = 2 * time.Second
		r.ask = func(context.Context, question) (answer, error) { return answer{}, replica.ErrApart }
		r.heardOn.Store(1)
		for _, c := range []struct {
			story   string
			contact replica.Contact
			want    error
			within  time.Duration
		}{
			{"its peer has just crashed", replica.Contact{Links: 1}, nil, 0},
			{"its peer is silent on a new link", replica.Contact{Links: 2, Linked: true, Leased: true}, auth.ErrBusy, 3 * time.Second},
			{"a new link has ended before its round", replica.Contact{Links: 2}, nil, 0},
			{"a new link has lost its lease before its round", replica.Contact{Links: 2, Linked: true}, nil, 3 * time.Second},
			{"it was paused itself", replica.Contact{Links: 1, Back: true}, auth.ErrBusy, time.Minute},
			{"its first link since then has ended before its round", replica.Contact{Links: 2}, auth.ErrBusy, 3 * time.Second},
		} {
			r.contact = func() replica.Contact { return c.contact }
			began := time.Now()
			if err := r.awaitNews("ann", forMail); !errors.Is(err, c.want) || time.Since(began) > c.within {
				t.Errorf("%s: got %v after %v", c.story, err, time.Since(began))
			}
		}
	})
}

// Bug FG1.
func TestASideOutwaitsTheLeaseOfANewLinkThatIsSilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, began := twoRosters(t, "ann:*\n")[0], time.Now()
		r.lease = 6 * time.Second
		r.ask = func(context.Context, question) (answer, error) { return answer{}, replica.ErrApart }
		r.heardOn.Store(1)
		r.contact = func() replica.Contact {
			return replica.Contact{Links: 2, Linked: true, Leased: time.Since(began) < r.lease}
		}
		if err := r.awaitNews("ann", forMail); err != nil {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

// Bug RE6.
func TestASideAsksNothingOfAPeerThatHasNotChanged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		sides := twoRosters(t, "ann:*\nbob:*\n")
		meet(t, sides, 0)
		r := sides[0]
		setRules(t, r, "bob", auth.ChangeLock(true))
		runLinked(t, r, func(q *question) bool { return len(q.Buckets) > 0 || q.Name != "" })
		must.Get(r.Find("ann"))(t)
		must.Get(r.ForLogins().Find("ann"))(t)
	})
}

// Bug SB5.
func TestASidesOwnPauseIsNoSilenceOfItsPeers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, looks := twoRosters(t, "ann:*\n")[0], 0
		r.ask = func(context.Context, question) (answer, error) { return answer{}, replica.ErrApart }
		r.contact = func() replica.Contact {
			if looks++; looks == 10 {
				time.Sleep(time.Minute)
			}
			return replica.Contact{Back: true, Alone: looks > 50}
		}
		must.Succeed(t, r.awaitNews("ann", forMail))
	})
}

// Bug AC21.
func TestAPeerIsToldOfANameWithAPlusThatHasOnlyJustBeenWrittenIn(t *testing.T) {
	r := twoRosters(t, "first:*\n")[0]
	must.Succeed(t, auth.Replace(r.files.Accounts, "first:*\nfirst+last:*\n", nil))
	if !r.reply(question{Name: "first+last"}).Claimed {
		t.Error("it is denied")
	}
}
