package fleet_test

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const routedUsers = 40

// routed is a pair behind a router, seen from the first user.
type routed struct {
	*testing.T
	*pair.Pair
	directory  string
	home, away *pair.Server
	portOf     func(user string) string
}

func startRouted(t *testing.T) routed {
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: routedUsers}})
	p, home := f.Pairs[0], mailbox.Home(pair.User(0))
	r := routed{t, p, f.Endpoint, p.Servers()[home], p.Servers()[home.Peer()], startRouter(t, "--directory", f.Endpoint)}
	must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
	r.awaitRoute(r.home)
	return r
}

func (r routed) sendsTo(s *pair.Server) bool { return r.portOf(pair.User(0)) == port(s.IMAP) }

func (r routed) awaitRoute(s *pair.Server) {
	r.Helper()
	must.Await(r, fmt.Sprint("the router uses side ", s.Side), func() bool { return r.sendsTo(s) })
}

// readyz returns the code and the words.
func readyz(s *pair.Server) string {
	response, err := http.Get("http://" + s.Admin + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

func (r routed) awaitReadyz(s *pair.Server, want string) {
	r.Helper()
	must.Eventually(r, func() error {
		if got := readyz(s); !strings.HasPrefix(got, want) {
			return fmt.Errorf("side %v says %q, want %q", s.Side, got, want)
		}
		return nil
	})
}

// staysAway holds for several of the router's probes.
func (r routed) staysAway() {
	r.Helper()
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
		if got := readyz(r.away); !r.sendsTo(r.away) || !strings.HasPrefix(got, "200") {
			r.Fatalf("the router says port %s, and the better side %q, and the other %q", r.portOf(pair.User(0)), got, readyz(r.home))
		}
	}
}

// send delivers one message that doesn't compress.
func send(c *client.LMTP, size int, to ...string) error {
	noise := make([]byte, size/2)
	rand.Read(noise)
	_, err := c.DeliverAll(mail.Sender, to, []byte("Subject: noise\r\n\r\n"+hex.EncodeToString(noise)+"\r\n"))
	return err
}

func TestAReturnedSideGetsNoClientsUntilItIsCurrent(t *testing.T) {
	t.Parallel()
	r := startRouted(t)
	must.Succeed(t, r.home.Stop())
	r.awaitRoute(r.away)
	var everybody []string
	for i := range routedUsers {
		everybody = append(everybody, pair.User(i))
	}
	const each = 200
	c := must.Get(client.DialLMTP(r.away.LMTP, time.Minute))(t)
	defer c.Close()
	for range each {
		must.Succeed(t, send(c, 16, everybody...))
	}
	r.Wire.SetRate(16 << 10)
	must.Succeed(t, r.home.Start())
	r.awaitReadyz(r.home, "503 standing by: catching up")
	r.staysAway()

	late := r
	late.portOf = startRouter(t, "--directory", r.directory)
	late.awaitRoute(r.away)

	// The side that is behind is better than none.
	r.away.Pause()
	if got := readyz(r.home); !strings.HasPrefix(got, "200") {
		t.Errorf("with its peer frozen, a side says %q", got)
	}
	r.awaitRoute(r.home)
	r.away.Resume()

	r.Wire.SetRate(0)
	must.Succeed(t, watch.AwaitSafe(t.Context(), r.away.Admin))
	r.awaitReadyz(r.home, "200 ready, linked")
	late.awaitRoute(r.home)
	must.Succeed(t, holds(r.home, pair.User(0), pair.Password, each))
}

func TestASideThatLagsGetsNoClientsUntilItKeepsUp(t *testing.T) {
	t.Parallel()
	r := startRouted(t)
	r.Wire.SetRate(256 << 10)
	c := must.Get(client.DialLMTP(r.away.LMTP, time.Minute))(t)
	defer c.Close()
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() { // each message takes the link a second, and is not waited for
		for i := 0; sleep.For(ctx, 20*time.Millisecond); i++ {
			if err := send(c, 512<<10, pair.User(i%routedUsers)); err != nil {
				t.Error(err)
				return
			}
		}
	})
	r.awaitRoute(r.away)
	r.awaitReadyz(r.home, "503 standing by: lagging")
	r.staysAway()

	stop() // it must come back even if no more mail comes
	r.Wire.SetRate(0)
	r.awaitRoute(r.home)
	r.awaitReadyz(r.home, "200 ready, linked")
}
