package directory_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugT14ASlowFollowerUndoesNothingThatAnotherHasCopied(t *testing.T) {
	d, ctx := start(t), t.Context()
	slow := must.Get(directory.Open(d.Config))(t)
	defer slow.Close()
	listed := func(name, password string, aliases ...auth.Alias) auth.Record {
		return auth.Record{Account: auth.Account{Name: name}, Password: password, Aliases: aliases, FromDatabase: true}
	}
	sales := auth.Alias{Name: "sales"}
	must.Get(d.CopyDatabase(ctx, []auth.Record{listed("ann", "{PLAIN}old"), listed("bob", ""), listed("eve", "")}))(t)

	must.Succeed(t, slow.BeforeListing(ctx))
	must.Get(d.CopyDatabase(ctx, []auth.Record{listed("ann", "{PLAIN}new", sales), listed("bob", ""), listed("eve", ""), listed("joe", "")}))(t)
	must.Get(slow.CopyDatabase(ctx, []auth.Record{listed("ann", "{PLAIN}old"), listed("bob", "", sales), listed("eve", "{PLAIN}set")}))(t)
	now := func(name string) directory.Account { return must.Get(d.Account(ctx, name))(t) }
	if ann := now("ann"); ann.Password != "{PLAIN}new" || len(now("bob").Aliases) > 0 || now("joe").Held != "" || now("eve").Password == "" {
		t.Errorf("the accounts are %+v, %+v, %+v and %+v", ann, now("bob"), now("joe"), now("eve"))
	}

	must.Succeed(t, slow.BeforeListing(ctx))
	must.Succeed(t, d.Assume(ctx, "ann", now("ann").Pair)) // a write that changes nothing of the database's
	must.Get(slow.CopyDatabase(ctx, []auth.Record{listed("ann", "{PLAIN}newer")}))(t)
	if ann := now("ann"); ann.Password != "{PLAIN}newer" {
		t.Errorf("after the next round Ann is %+v", ann)
	}
}

func TestBugT14ASlowFollowerRepeatsNoChangeThatWasUndoneDuringItsListing(t *testing.T) {
	d, ctx := start(t), t.Context()
	slow := must.Get(directory.Open(d.Config))(t)
	defer slow.Close()
	listed := func(password string) []auth.Record {
		return []auth.Record{{Account: auth.Account{Name: "ann"}, Password: password, FromDatabase: true}}
	}
	must.Get(d.CopyDatabase(ctx, listed("{PLAIN}own")))(t)
	must.Succeed(t, slow.BeforeListing(ctx))
	must.Get(d.CopyDatabase(ctx, listed("{PLAIN}temporary")))(t)
	must.Get(d.CopyDatabase(ctx, listed("{PLAIN}own")))(t)
	must.Succeed(t, d.Assume(ctx, "ann", must.Get(d.Account(ctx, "ann"))(t).Pair))
	must.Get(slow.CopyDatabase(ctx, listed("{PLAIN}temporary")))(t)
	if ann := must.Get(d.Account(ctx, "ann"))(t); ann.Password != "{PLAIN}own" {
		t.Errorf("Ann is %+v", ann)
	}
}
