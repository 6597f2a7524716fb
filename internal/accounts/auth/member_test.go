package auth_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug L21. In a fleet a shared mailbox carries its members by name, without their keys. So with login_by_bind, a member's remembered password
// is looked for in the file of the name's first owner. While LDAP is away, that person's password opens the next owner's shared mailboxes.

type recordsByName map[string]auth.Record

func (s recordsByName) Find(name string) (auth.Record, error) {
	if r, found := s[name]; found {
		return r, nil
	}
	return auth.Record{}, auth.ErrUnknown
}

// Bug L21.
func TestAFormerOwnersRememberedPasswordOpensNoSharedMailbox(t *testing.T) {
	entry := auth.ByBind("uid=ann,dc=x")
	source := recordsByName{"ann@x": {Account: auth.Account{Name: "ann@x"}, Password: entry}}
	var ldap error
	accounts := auth.New(source)
	accounts.SetBinds(auth.Binds{Binder: func(context.Context, string, string) error { return ldap }, Folder: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	must.Get(accounts.Login(t.Context(), new(net.TCPAddr), "ann@x", "", "the first owner's"))(t)

	source["ann@x"] = auth.Record{Account: auth.Account{Name: "ann@x", AssignedKey: "ann@x*1"}, Password: entry}
	source["team@x"] = auth.Record{Account: auth.Account{Name: "team@x"}, Members: []string{"ann@x*1"}, MemberPasswords: map[string]string{"ann@x": entry}}
	ldap = errors.New("LDAP is away")
	for _, name := range []string{"ann@x", "team@x*ann@x"} { // the first is the control
		if _, err := accounts.Login(t.Context(), new(net.TCPAddr), name, "", "the first owner's"); err == nil {
			t.Errorf("the first owner's password opens %s", name)
		}
	}
}

// Bug L21.
func TestNorOneOfAMemberWhoGotTheNameByARename(t *testing.T) {
	entry := auth.ByBind("uid=ann,dc=x")
	source := recordsByName{"ann@x": {Account: auth.Account{Name: "ann@x"}, Password: entry}}
	var ldap error
	accounts := auth.New(source)
	accounts.SetBinds(auth.Binds{Binder: func(context.Context, string, string) error { return ldap }, Folder: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	must.Get(accounts.Login(t.Context(), new(net.TCPAddr), "ann@x", "", "the first owner's"))(t)

	source["team@x"] = auth.Record{Account: auth.Account{Name: "team@x"}, Members: []string{"anne@x*1"}, MemberPasswords: map[string]string{"ann@x": entry}}
	ldap = errors.New("LDAP is away")
	if _, err := accounts.Login(t.Context(), new(net.TCPAddr), "team@x*ann@x", "", "the first owner's"); err == nil {
		t.Error("the first owner's password opens the shared mailbox")
	}
}

// Bug X10. An account with `nologin`, or one that its database has disabled, "takes mail, but no login". But only the record whose
// password is given is looked at. So the members of a shared mailbox go on opening it, and their sessions in it don't end.
func TestNoMemberOpensAMailboxThatTakesNoLogin(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(path, []byte("ann@x:{PLAIN}a\nopen@x:::::::members=ann@x\nshut@x:::::::members=ann@x nologin\n"), 0o600))
	accounts := auth.New(must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t))
	must.Get(accounts.Login(t.Context(), new(net.TCPAddr), "open@x*ann@x", "", "a"))(t)
	if grant, err := accounts.Login(t.Context(), new(net.TCPAddr), "shut@x*ann@x", "", "a"); !errors.Is(err, auth.ErrDenied) {
		t.Errorf("a member has opened %q, which has nologin: %v", grant.Name, err)
	}
}

// Bug X10.
func TestALockedPasswordKeepsNoMemberOut(t *testing.T) {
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
