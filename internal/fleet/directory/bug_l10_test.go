// In a fleet too, a database's replica that is behind must not give a name's new account to its old owner.

package directory_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugL10AFleetGivesANewOwnersAccountToNoEarlierID(t *testing.T) {
	d := start(t)
	lists := func(id string) auth.Record {
		listed := auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}" + id, FromDatabase: true, ID: auth.HashID(id)}
		must.Get(d.CopyDatabase(t.Context(), []auth.Record{listed}))(t)
		return must.Get(d.Account(t.Context(), "ann"))(t).Record()
	}
	lists("old")
	must.Succeed(t, d.Remove(t.Context(), "ann")) // these two are `account accept`
	must.Get(d.Add(t.Context(), auth.Record{Account: auth.Account{Name: "ann"}, FromDatabase: true, Held: auth.Unlisted}, ""))(t)

	for _, id := range []string{"old", "new", "old", "new"} {
		if r := lists(id); (r.Held == "") != (id == "new") || r.Password == "{PLAIN}old" {
			t.Errorf("the database gives the %s id, and the account is %q", id, r.Line())
		}
	}
	lists("old")
	must.Succeed(t, d.ForgetID(t.Context(), "ann"))
	if r := lists("old"); r.Held != "" {
		t.Errorf("after `accept --keep-mail` the account is %q", r.Line())
	}
}

func TestBugL10AFleetRemembersTheIDOfAnOwnerWhoWasRenamed(t *testing.T) {
	d, ctx := start(t), t.Context()
	stale := []auth.Record{{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}old", FromDatabase: true, ID: auth.HashID("old")}}
	must.Get(d.CopyDatabase(ctx, stale))(t)
	must.Succeed(t, d.Rename(ctx, "ann", "anne"))
	must.Get(d.Add(ctx, auth.Record{Account: auth.Account{Name: "ann"}, FromDatabase: true, Held: auth.Unlisted}, ""))(t)
	must.Succeed(t, d.Remove(ctx, "anne"))
	must.Get(d.CopyDatabase(ctx, stale))(t)
	if r := must.Get(d.Account(ctx, "ann"))(t).Record(); r.Held != auth.FormerID {
		t.Errorf("the new owner's account is %q", r.Line())
	}
}
