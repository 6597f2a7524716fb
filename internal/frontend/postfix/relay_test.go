package postfix

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/trust"
)

func TestAPasswordIsRelayedOnlyToASideThatProvesItself(t *testing.T) {
	ours := trust.OfPair("p1", "our key")
	side := func(name string, identity func() trust.Identity) string {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
		s := &SASL{Identity: identity, Login: func(context.Context, net.Addr, string, string, string) (grant auth.Grant, _ error) {
			grant.Name = name
			if name != "true" {
				t.Errorf("the %s server was sent the password", name)
			}
			return grant, nil
		}}
		go s.Serve(t.Context(), l)
		return l.Addr().String()
	}
	login := func(sides ...string) (auth.Grant, error) {
		find := func(string) ([2]string, []trust.PublicKey, error) { return [2]string(sides), ours.Keys, nil }
		return NewRelay(find, auth.NewGuesses(auth.FailureLimits{}, ""), slog.New(slog.DiscardHandler)).Login(t.Context(), &net.TCPAddr{}, "ann", "", "secret")
	}
	silent := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silent.Close()
	good := side("true", func() trust.Identity { return ours })
	impostor := side("false", func() trust.Identity { return trust.OfPair("p1", "another key") })
	older := side("older", nil)
	for _, first := range []string{impostor, older, silent.Addr().String()} {
		if grant, err := login(first, good); err != nil || grant.Name != "true" {
			t.Errorf("got %q, %v", grant.Name, err)
		}
	}
	if _, err := login(impostor, older); !errors.Is(err, auth.ErrBusy) {
		t.Errorf("with neither side, got %v", err)
	}
}
