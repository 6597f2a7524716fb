package clients

import (
	"errors"
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bugs K203, SH9, AV3 and AV8.
func TestAPublicNameNeverShowsOtherMailUnderOneUIDValidity(t *testing.T) {
	t.Parallel()
	const first, second = "u1@example.test", "u2@example.test"
	setting := func(account string) string { return fmt.Sprintf("sharing.public = %q\n%s", account, stayLinked) }
	p := pairtest.Start(t, pair.Options{Users: 3, Config: setting(first)})
	for _, owner := range []string{first, second} {
		s := login(t, p.A, owner)
		s.do("CREATE News")
		s.append("News", "", owner)
		s.do("SETACL News %s lr", user)
	}
	var last uint32
	want := func(owner string, higher bool) {
		t.Helper()
		for i, side := range p.Servers() {
			f := must.Get(look(login(t, side, user).IMAP, "Public/News"))(t)
			if rises := higher && i == 0; f.uidOf(owner) == 0 || rises && f.UIDValidity <= last || !rises && f.UIDValidity != last {
				t.Fatalf("side %d shows %v under %d, after %d", i, f.Mail, f.UIDValidity, last)
			}
			last = f.UIDValidity
		}
	}
	restartWith := func(account string) {
		must.Succeed(t, p.Stop())
		for _, side := range p.Servers() {
			must.Succeed(t, side.Configure(setting(account)))
		}
		pairtest.Link(t, p)
	}
	last = must.Get(look(login(t, p.A, user).IMAP, "Public/News"))(t).UIDValidity // nobody looks on b
	restartWith(second)
	if f := must.Get(look(login(t, p.B, user).IMAP, "Public/News"))(t); f.UIDValidity <= last {
		t.Fatalf("side b shows %v under %d, after %d", f.Mail, f.UIDValidity, last)
	}
	want(second, true)
	restartWith(second)
	want(second, false)
	restartWith(first)
	want(first, true)

	for _, none := range []string{"nobody@example.test", ""} {
		restartWith(none)
		if _, err := login(t, p.A, user).Do("CREATE Public/News"); err == nil {
			t.Errorf("with %q, a folder of the user's own has taken the name", none)
		}
	}
	must.Succeed(t, errors.Join(p.Stop(), p.A.Configure(`sharing.between = "none"`), p.B.Configure(`sharing.between = "none"`)))
	pairtest.Link(t, p)
	if _, err := login(t, p.A, user).Do("CREATE Shared/%s/News", first); err == nil {
		t.Error("with sharing off, a folder of the user's own has taken a shared one's name")
	}
}
