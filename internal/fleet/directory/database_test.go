package directory_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug T14.
func TestASlowFollowerUndoesNothingThatAnotherHasCopied(t *testing.T) {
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

// Bug T14.
func TestASlowFollowerRepeatsNoChangeThatWasUndoneDuringItsListing(t *testing.T) {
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

// Bug X4. `twinbox account set --remove-member` takes two writes in a fleet: one to the list of members, and one to the copies of their
// passwords. Logins go by those copies alone. If the command ends between the two, the member is no longer listed, a second
// run says that he "is no member", and he goes on opening the shared mailbox.

// interruptedContext ends before the first request to the directory at which due holds, as a lost connection or a Ctrl-C would.
type interruptedContext struct {
	context.Context
	due    func() bool
	cancel func()
}

func (c interruptedContext) Deadline() (time.Time, bool) {
	if c.due() {
		c.cancel()
	}
	return c.Context.Deadline()
}

// portionSource answers as a server's portion does.
type portionSource struct{ *directorytest.Directory }

func (s portionSource) Find(name string) (auth.Record, error) {
	a, err := s.Account(context.Background(), name)
	return a.Record(), err
}

// Bug X4.
func TestAMemberWhoIsNoLongerListedCanNotLogIn(t *testing.T) {
	for name, interrupted := range map[string]bool{"control": false, "interrupted": true} {
		t.Run(name, func(t *testing.T) {
			d := start(t)
			add(t, d, "ann", "q")
			add(t, d, "bob", "q")
			add(t, d, "team", "p", "ann", "bob")
			login := func() error {
				_, err := auth.New(portionSource{d}).Login(t.Context(), new(net.TCPAddr), "team*bob", "", "bob")
				return err
			}
			must.Succeed(t, login())

			members := func() []string { return must.Get(d.Account(t.Context(), "team"))(t).Members }
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			remove := auth.Settings{Remove: []string{"bob"}}
			_, err := d.Set(interruptedContext{ctx, func() bool { return interrupted && len(members()) == 1 }, cancel}, "team", remove, false)
			if err != nil {
				_, again := d.Set(t.Context(), "team", remove, false)
				t.Logf("the command failed with %q, and a second run says: %v", err, again)
			}
			if err := login(); !errors.Is(err, auth.ErrDenied) {
				t.Errorf("the members are %q, and bob's login to the shared mailbox gives %v", members(), err)
			}
		})
	}
}
