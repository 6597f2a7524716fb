package route

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// The sides are apart, so a side that is taken for down for a moment loses its accounts for good.
func TestASideIsDownWhenItFreezesButNotWhenAConnectionBreaks(t *testing.T) {
	t.Parallel()
	const ann = "ann@example.org"
	d, p := directorytest.Start(t), directory.Pair{Name: "p"}
	identity := trust.OfPair(p.Name, "the pair's key")
	must.Succeed(t, d.Announce(t.Context(), p.Name, mailbox.A, identity.Keys))
	var admins [2]*httptest.Server // the home side first, like the rest
	var frozen [2]atomic.Bool
	var lines [2]atomic.Int64
	for i := range admins {
		admins[i] = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for ok := true; ok; ok = sleep.For(r.Context(), 100*time.Millisecond) {
				if !frozen[i].Load() {
					fmt.Fprintln(w, "ready, alone")
					_ = http.NewResponseController(w).Flush()
					lines[i].Add(1)
				}
			}
		}))
		admins[i].TLS = &tls.Config{Certificates: []tls.Certificate{identity.Certificate}}
		admins[i].StartTLS()
		t.Cleanup(admins[i].Close)
		host := fmt.Sprint("192.0.2.", i)
		p.Sides[int(mailbox.Home(ann))^i] = directory.Side{IMAP: host + ":143", LMTP: host + ":24", Admin: admins[i].Listener.Addr().String()}
	}
	must.Succeed(t, d.AddPair(t.Context(), p, false))
	must.Get(d.Add(t.Context(), auth.Record{Account: auth.Account{Name: ann}}, ""))(t)
	r := run(t, d, "")
	awaitLines := func() {
		enough := lines[0].Load() + 3
		must.Eventually(t, func() error {
			if lines[0].Load() < enough || lines[1].Load() == 0 {
				return fmt.Errorf("the router is not listening")
			}
			return nil
		})
	}

	awaitLines()
	admins[0].CloseClientConnections()
	awaitLines()
	if got := r.nginx(ann); got != "OK 192.0.2.0" {
		t.Errorf("after a broken connection, got %q", got)
	}
	frozen[0].Store(true)
	r.await(r.nginx, ann, "OK 192.0.2.1")
}
