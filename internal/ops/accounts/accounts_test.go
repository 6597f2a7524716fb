package accounts_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/ops/accounts"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func TestAnAccountIsAddedOnceAndGetsANewPassword(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		added := s.done(s.Add(s.ctx, accounts.New{Account: auth.Account{Name: "Ann@x", Quota: 1024}, Password: s.password("first")}))
		if got := s.list("ANN@x"); added.Accounts[0].Pair != s.pair || len(got) != 1 || got[0].Name != "ann@x" || got[0].Quota != 1024 || got[0].Pair != s.pair {
			t.Errorf("added %+v, and listed %+v", added, got)
		}
		s.fails(auth.ErrExists)(s.tryAdd("ann@x", "other"))
		sessions := s.logsIn("ann@x", "first")
		s.done(s.SetPassword(s.ctx, "ann@x", s.password("second"), false))
		s.end(sessions)
		s.logsIn("ann@x", "second")
	})
}

func TestEachCommandSaysThatANameIsUnknown(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		s.add("ann@x")
		unknown, quota := s.fails(auth.ErrUnknown), auth.Settings{Quota: new(int64(1))}
		unknown(s.SetPassword(s.ctx, "bob@x", s.password("b"), false))
		unknown(s.Set(s.ctx, "bob@x", quota, false))
		unknown(s.Set(s.ctx, "bob@x", quota, true))
		unknown(s.Set(s.ctx, "*@y", quota, false))
		unknown(s.Set(s.ctx, "ann@x", auth.Settings{Add: []string{"bob@x"}}, false))
		unknown(s.Lock(s.ctx, "bob@x", false))
		unknown(s.Rename(s.ctx, "bob@x", "rob@x"))
		unknown(s.Remove(s.ctx, "bob@x"))
		unknown(s.Accept(s.ctx, "bob@x", true))
		unknown(accounts.Result{}, s.List(s.ctx, "bob@x", "", nil))
		for _, name := range []string{"ann@x", "bob@x"} {
			s.fails(accounts.ErrNotRemoved)(s.Restore(s.ctx, name, ""))
			s.fails(accounts.ErrNotRemoved)(s.Erase(s.ctx, name, "", false))
			s.fails(accounts.ErrNothingToAccept)(s.Accept(s.ctx, name, false))
		}
		s.fails(accounts.ErrInvalid)(s.Lock(s.ctx, "a*@x", false))
		s.fails(accounts.ErrInvalid)(s.RevokeApp(s.ctx, "*@x", "phone"))
	})
}

func TestADomainIsChangedWholeOrNotAtAll(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		s.add("ann@x", "bob@x", "cy@y")
		quotas := func(all []accounts.Account, want string) {
			t.Helper()
			var got []int64
			for _, a := range all {
				got = append(got, a.Quota)
			}
			if fmt.Sprint(got) != want {
				t.Errorf("the quotas are %v, want %s", got, want)
			}
		}
		change := auth.Settings{Quota: new(int64(7))}
		quotas(s.done(s.Set(s.ctx, "*@x", change, true)).Accounts, "[7 7]")
		quotas(s.list(""), "[0 0 0]")
		quotas(s.done(s.Set(s.ctx, "*@x", change, false)).Accounts, "[7 7]")
		quotas(s.list(""), "[7 7 0]")

		s.done(s.Set(s.ctx, "ann@x", auth.Settings{Add: []string{"cy@y"}}, false))
		s.fails(auth.ErrNoMember)(s.Set(s.ctx, "*@x", auth.Settings{Quota: new(int64(9)), Remove: []string{"cy@y"}}, false))
		quotas(s.list("*@x"), "[7 7]")
	})
}

func TestALockByNameOutlastsItsDomains(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		s.add("ann@x", "bob@x")
		ann, bob := s.logsIn("ann@x", "ann@x"), s.logsIn("bob@x", "bob@x")
		s.done(s.Lock(s.ctx, "ann@x", false))
		s.end(ann)
		s.done(s.Lock(s.ctx, "*@x", false))
		s.end(bob)
		if got := s.done(s.Unlock(s.ctx, "*@x")).Accounts; !got[0].Rules.Lock || got[1].Rules.Lock {
			t.Errorf("got %+v", got)
		}
		s.logsIn("bob@x", "bob@x")
		s.done(s.Unlock(s.ctx, "ann@x"))
		s.logsIn("ann@x", "ann@x")
	})
}

func TestAnAppPasswordWorksUntilItIsRevoked(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		s.add("ann@x")
		password, result, err := s.AddApp(s.ctx, "ann@x", "phone")
		s.done(result, err)
		if again, _, err := s.AddApp(s.ctx, "ann@x", "phone"); err == nil || again != "" {
			t.Errorf("a second one of that name gives %q and %v", again, err)
		}
		sessions := s.logsIn("ann@x", password)
		s.done(s.RevokeApp(s.ctx, "ann@x", "phone"))
		s.end(sessions)
		s.fails(auth.ErrNoApp)(s.RevokeApp(s.ctx, "ann@x", "phone"))
	})
}

func TestARenameKeepsTheKeyAndTheMemberships(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		s.add("ann@x", "bob@x")
		s.done(s.Add(s.ctx, accounts.New{Account: auth.Account{Name: "team@x"}, Members: []string{"ann@x"}}))
		key, sessions := s.keyOf("ann@x"), s.logsIn("ann@x", "ann@x")
		s.fails(auth.ErrExists)(s.Rename(s.ctx, "ann@x", "bob@x"))
		s.done(s.Rename(s.ctx, "ann@x", "anne@x"))
		s.end(sessions)
		s.add("ann@x")
		if s.keyOf("anne@x") != key || s.keyOf("ann@x") == key {
			t.Errorf("%s has become %s, and the name's new owner has %s", key, s.keyOf("anne@x"), s.keyOf("ann@x"))
		}
		sessions = s.logsIn("team@x*anne@x", "ann@x")
		s.done(s.Set(s.ctx, "team@x", auth.Settings{Add: []string{"bob@x"}, Remove: []string{"anne@x"}}, false))
		s.end(sessions)
		s.logsIn("team@x*bob@x", "bob@x")
	})
}

// remove lets a fleet warn, as a busy machine may confirm it late.
func (s *site) remove(name string) {
	s.t.Helper()
	must.Get(s.Remove(s.ctx, name))(s.t)
}

func (s *site) deliver(key string) {
	body := must.Get(s.nodes[0].Receive(s.ctx, strings.NewReader("Subject: hello\r\n\r\n")))(s.t)
	defer body.Release()
	must.Succeed(s.t, s.nodes[0].Deliver(s.ctx, backend.Delivery{Account: key, Body: body}))
	must.Await(s.t, "both sides have it", func() bool { return s.copies(key) == 2 })
}

func (s *site) copies(key string) (n int64) {
	for _, side := range s.nodes {
		n += int64(must.Get(side.Usage(key))(s.t).Messages)
	}
	return n
}

func TestARemovalCanBeUndoneUntilItsMailIsErased(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		s.add("ann@x", "bob@y")
		key, sessions := s.keyOf("ann@x"), s.logsIn("ann@x", "ann@x")
		s.deliver(key)
		s.remove("ann@x")
		s.remove("bob@y")
		s.end(sessions)
		if got := must.Get(s.ListRemoved(s.ctx, "*@x", ""))(t); len(got) != 1 || got[0].Key != key || len(s.list("")) > 0 {
			t.Errorf("listed %+v as removed, and %+v", got, s.list(""))
		}
		s.done(s.Restore(s.ctx, "ann@x", ""))
		s.logsIn("ann@x", "ann@x")

		s.remove("ann@x")
		s.done(s.tryAdd("ann@x", "new"))
		s.fails(auth.ErrNameInUse)(s.Restore(s.ctx, "ann@x", ""))
		s.fails(accounts.ErrNotRemoved)(s.Erase(s.ctx, "ann@x", s.keyOf("ann@x"), false))
		if got := must.Get(s.Erase(s.ctx, "ann@x", "", true))(t).Removed; len(got) != 1 || got[0].Key != key || s.copies(key) != 2 {
			t.Errorf("a dry run picked %+v, and left %d copies", got, s.copies(key))
		}
		s.logsIn("ann@x", "new")
	})
}

func TestOnlyAReleasedHoldLetsMailBeErased(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		s.add("ann@x")
		s.deliver("ann@x")
		hold := func(held bool) {
			must.Succeed(t, s.nodes[0].Change(s.ctx, "ann@x", func(a replica.Editor) error { a.SetLegalHold(held); return nil }))
		}
		hold(true)
		s.remove("ann@x")
		s.fails(merge.ErrHeld)(s.Erase(s.ctx, "ann@x", "", true))
		s.fails(merge.ErrHeld)(s.Erase(s.ctx, "ann@x", "", false))
		if s.copies("ann@x") != 2 {
			t.Error("held mail has gone")
		}
		hold(false)
		if got := s.done(s.Erase(s.ctx, "ann@x", "", false)).Removed; len(got) != 1 || got[0].ErasedBy != s.Agent {
			t.Errorf("erased %+v", got)
		}
		must.Await(t, "the mail has gone", func() bool { return s.copies("ann@x") == 0 })
		s.fails(accounts.ErrErased)(s.Restore(s.ctx, "ann@x", ""))
	})
}

func TestAcceptGivesANameANewMailboxUnlessToldToKeepIt(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		for name, keepMail := range map[string]bool{"ann@x": true, "bob@x": false} {
			s.put(auth.Record{Account: auth.Account{Name: name}, FromDatabase: true, ID: auth.HashID(name), Held: auth.OtherID})
			key := s.keyOf(name)
			must.Get(s.Accept(s.ctx, name, keepMail))(t)
			removed := must.Get(s.ListRemoved(s.ctx, name, ""))(t)
			if now := s.list(name)[0]; now.ID != "" || (now.Key() == key) != keepMail || (len(removed) == 0) != keepMail {
				t.Errorf("with keepMail %v, there is %s and the removed are %+v", keepMail, now.Line(), removed)
			}
			s.fails(auth.ErrFromDatabase)(s.SetPassword(s.ctx, name, s.password("new"), false))
		}
	})
}

// Bug L10.
func TestANewOwnerTakesNoIDOfAnOwnerWhoWasRenamed(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		for name, removed := range map[string]bool{"ann": false, "bob": true} {
			id := auth.HashID("the old " + name)
			s.put(auth.Record{Account: auth.Account{Name: name}, FromDatabase: true, ID: id})
			s.done(s.Rename(s.ctx, name, name+"e"))
			if removed {
				s.remove(name + "e")
			}
			s.put(auth.Record{Account: auth.Account{Name: name}, FromDatabase: true, Held: auth.Unlisted})
			if now := s.list(name)[0]; !slices.Contains(now.FormerIDs, id) {
				t.Errorf("a replica that is behind would give this to the old owner: %s", now.Line())
			}
		}
	})
}

// The rest is where the stores differ. journal/account-commands-once.md lists that.

func TestOnlyAFleetKnowsPairsAndLiftsNologin(t *testing.T) {
	onBothStores(t, func(t *testing.T, s *site) {
		noPair, noEnable := error(nil), accounts.ErrInvalid
		if s.pair != "" {
			noPair, noEnable = directory.ErrNoPair, nil
		}
		s.add("ann@x")
		s.fails(noEnable)(s.SetPassword(s.ctx, "ann@x", s.password("new"), true))
		s.fails(noPair)(s.Add(s.ctx, accounts.New{Account: auth.Account{Name: "bob@x"}, Password: s.password("b"), Pair: "none"}))
		s.fails(noPair)(accounts.Result{}, s.List(s.ctx, "", "none", func(accounts.Account) error { return nil }))
		if got := must.Get(s.Store.Pairs(s.ctx))(t); !slices.Equal(got, []string{s.pair}) {
			t.Errorf("the pairs are %q", got)
		}
	})
}

func TestALoneSideThatCannotReachItsPeerWarnsOrRefuses(t *testing.T) {
	t.Parallel()
	s := lonePair(t)
	s.add("ann@x", "bob@x")
	s.remove("bob@x")
	s.silence = errors.New("connection refused")
	warns := func(kind accounts.WarningKind) func(accounts.Result, error) {
		return func(r accounts.Result, err error) {
			t.Helper()
			if err != nil || len(r.Warnings) != 1 || r.Warnings[0].Kind != kind {
				t.Errorf("got %v, and the warnings %v", err, r.Warnings)
			}
		}
	}
	warns(accounts.Unheard)(s.tryAdd("cy@x", "c"))
	warns(accounts.Unheard)(s.Lock(s.ctx, "ann@x", false))
	warns(accounts.WouldRefuse)(s.Erase(s.ctx, "bob@x", "", true))
	s.fails(roster.Renaming)(s.Rename(s.ctx, "ann@x", "anne@x"))
	s.fails(roster.Reusing)(s.tryAdd("bob@x", "new"))
	s.fails(roster.Reusing)(s.Accept(s.ctx, "bob@x", false))
	s.fails(roster.Restoring)(s.Restore(s.ctx, "bob@x", ""))
	s.fails(roster.Erasing)(s.Erase(s.ctx, "bob@x", "", false))
	if removed := must.Get(s.ListRemoved(s.ctx, "", ""))(t); len(removed) != 1 || removed[0].Erased || len(s.list("")) != 2 {
		t.Errorf("the removed are %+v, and the others %+v", removed, s.list(""))
	}
}
