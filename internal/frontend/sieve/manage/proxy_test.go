package manage

import (
	"context"
	"iter"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/trust"
)

// listening counts the passwords that it is given, and refuses them.
type listening struct {
	Authenticator
	heard atomic.Int64
}

func (*listening) TakesTokens() bool { return false }

func (l *listening) Login(context.Context, net.Addr, string, string, string) (auth.Grant, error) {
	l.heard.Add(1)
	return auth.Grant{}, auth.ErrDenied
}

func TestARouterGivesNoPasswordToAnImpostor(t *testing.T) {
	ours, quiet := trust.OfPair("p1", "the pair's own key"), slog.New(slog.DiscardHandler)
	for name, c := range map[string]struct {
		identity func() trust.Identity
		heard    int64
	}{
		"the pair":     {func() trust.Identity { return ours }, 1},
		"another pair": {func() trust.Identity { return trust.OfPair("p1", "another pair's key") }, 0},
		"no TLS":       {nil, 0},
	} {
		accounts := new(listening)
		back := must.Get(listen.Open(config.Listener{Listen: config.Addresses{"127.0.0.1:0"}, ProxyFrom: config.Everyone()}, quiet))(t)
		go NewServer(Options{Auth: accounts, Identity: c.identity, Fairness: fairness.NewPool(fairness.Limits{}), Strangers: 10}).Serve(t.Context(), back)
		front := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
		find := func(context.Context, string, string) iter.Seq[proxy.Server] {
			return slices.Values([]proxy.Server{{Address: back.Addr().String(), Keys: ours.Keys}})
		}
		go NewProxy(proxy.New(find, nil, quiet), fairness.NewPool(fairness.Limits{}), nil).Serve(t.Context(), front)

		editor := must.Get(client.DialSieve(front.Addr().String(), time.Minute, nil))(t)
		defer editor.Close()
		if err := editor.Login("", "ann", "hers"); accounts.heard.Load() != c.heard {
			t.Errorf("%s heard %d passwords, and the client %v", name, accounts.heard.Load(), err)
		}
	}
}
