// An account with `nologin`, or one that its database has disabled, "takes mail, but no login". But only the record whose
// password is given is looked at. So the members of a shared mailbox go on opening it, and their sessions in it don't end.

package auth_test

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugX10NoMemberOpensAMailboxThatTakesNoLogin(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(path, []byte("ann@x:{PLAIN}a\nopen@x:::::::members=ann@x\nshut@x:::::::members=ann@x nologin\n"), 0o600))
	accounts := auth.New(must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t))
	must.Get(accounts.Login(t.Context(), new(net.TCPAddr), "open@x*ann@x", "", "a"))(t)
	if grant, err := accounts.Login(t.Context(), new(net.TCPAddr), "shut@x*ann@x", "", "a"); !errors.Is(err, auth.ErrDenied) {
		t.Errorf("a member has opened %q, which has nologin: %v", grant.Name, err)
	}
}

func TestBugX10ALockedPasswordKeepsNoMemberOut(t *testing.T) {
	locked, _, err := auth.ParseLine("team@x:!secret::::::members=ann@x")
	must.Succeed(t, err)
	path := filepath.Join(t.TempDir(), "passwd")
	write := func(team string) { must.Succeed(t, auth.Replace(path, "ann@x:{PLAIN}a\n"+team, nil)) }
	write(locked.Line()) // as a copy of a database has it
	file := must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t)
	accounts := auth.New(file)
	grant := must.Get(accounts.Login(t.Context(), new(net.TCPAddr), "team@x*ann@x", "", "a"))(t)

	write("team@x:!::::::members=ann@x nologin\n")
	if file.Look(); accounts.Holds(grant) {
		t.Error("a member's session outlasts the mailbox's nologin")
	}
}
