// `twinbox account set --remove-member` takes two writes in a fleet: one to the list of members, and one to the copies of their
// passwords. Logins go by those copies alone. If the command ends between the two, the member is no longer listed, a second
// run says that he "is no member", and he goes on opening the shared mailbox.

package directory_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

// x4Interrupted ends before the first request to the directory at which due holds, as a lost connection or a Ctrl-C would.
type x4Interrupted struct {
	context.Context
	due    func() bool
	cancel func()
}

func (c x4Interrupted) Deadline() (time.Time, bool) {
	if c.due() {
		c.cancel()
	}
	return c.Context.Deadline()
}

// x4Source answers as a server's share does.
type x4Source struct{ *directorytest.Directory }

func (s x4Source) Find(name string) (auth.Record, error) {
	a, err := s.Account(context.Background(), name)
	return a.Record(), err
}

func TestBugX4AMemberWhoIsNoLongerListedCanNotLogIn(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, interrupted := range map[string]bool{"control": false, "interrupted": true} {
		t.Run(name, func(t *testing.T) {
			d := start(t)
			add(t, d, "ann", "q")
			add(t, d, "bob", "q")
			add(t, d, "team", "p", "ann", "bob")
			login := func() error {
				_, err := auth.New(x4Source{d}).Login(t.Context(), new(net.TCPAddr), "team*bob", "", "bob")
				return err
			}
			must.Succeed(t, login())

			members := func() []string { return must.Get(d.Account(t.Context(), "team"))(t).Members }
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			remove := auth.Settings{Remove: []string{"bob"}}
			_, err := d.Set(x4Interrupted{ctx, func() bool { return interrupted && len(members()) == 1 }, cancel}, "team", remove, false)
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
