package postfix_test

import (
	"context"
	"errors"
	"fmt"
	"net/textproto"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// TestAFleetBehindPostfixAndNginx sends mail through Postfix and reads it through nginx, while
// first a side is killed and then the directory stops.
func TestAFleetBehindPostfixAndNginx(t *testing.T) {
	postfixtest.Need(t)
	needNginx(t)
	t.Parallel()
	const pairs, usersEach, perUser = 3, 4, 15
	const users, messages = pairs * usersEach, pairs * usersEach * perUser
	f := fleettest.Start(t, fleet.Options{Pairs: pairs, Options: pair.Options{Users: usersEach,
		Config: `imap = { proxy_from = ["127.0.0.1"], plain_from = ["127.0.0.1"] }`}})
	router := startRouter(t, f)
	mta := postfixtest.Start(t, f.Pairs[0], strings.ReplaceAll(postfixtest.Shipped(t, "postfix-fleet.cf"), "127.0.0.1:7090", router.Socketmap))
	proxy := startNginx(t, router)
	source := mail.NewSource(1, 8<<10)

	if code := replyCode(mta.Submit("nobody@example.test", source.Message(0))); code != 550 {
		t.Errorf("an unknown user got %d, want 550", code)
	}
	reading, stopReading := context.WithCancel(t.Context())
	defer stopReading()
	var readers errgroup.Group
	var sessions atomic.Int64
	for u := range users {
		readers.Go(func() error { return keepReading(reading, proxy, pair.User(u), source, &sessions) })
	}
	submit := func(from, to int) { submitAll(t, mta, source, users, from, to) }

	submit(0, messages/3)
	// With the link silent, side a stores mail, and then waits for b before it answers.
	victim := f.Pairs[1]
	victim.Wire.Silence()
	submit(messages/3, messages/2)
	victim.A.Kill()
	victim.Wire.Heal()
	submit(messages/2, messages*2/3)
	f.StopDirectory()
	submit(messages*2/3, messages)
	if code := replyCode(mta.Submit("nobody@example.test", source.Message(0))); code != 451 {
		t.Errorf("with the directory away an unknown user got %d, want 451", code)
	}
	mta.AwaitLogged(t, "status=sent", messages)
	if mta.Count("status=bounced") > 0 {
		t.Error("Postfix bounced mail")
	}
	// Every user is served while the side is still down, if not yet with what only that side holds.
	for u := range users {
		must.Eventually(t, func() error {
			_, err := readInbox(proxy, pair.User(u), source)
			return err
		})
	}

	if err := victim.A.Start(); err != nil {
		t.Fatal(err)
	}
	for u := range users {
		must.Eventually(t, func() error { return holdsOnce(proxy, pair.User(u), source, perUser) })
	}
	stopReading()
	if err := readers.Wait(); err != nil || sessions.Load() == 0 {
		t.Errorf("after %d sessions: %v", sessions.Load(), err)
	}
}

// keepReading fails if a user is ever told that the password is wrong, or sees a UID change its message.
func keepReading(ctx context.Context, proxy dialer, user string, source *mail.Source, sessions *atomic.Int64) error {
	cache := map[uint32]mail.Token{}
	for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		inbox, err := readInbox(proxy, user, source)
		if err != nil && strings.Contains(err.Error(), "AUTHENTICATIONFAILED") {
			return fmt.Errorf("%s: %w", user, err)
		}
		for uid, token := range inbox {
			if was, known := cache[uid]; known && was != token {
				return fmt.Errorf("%s: UID %d was message %d, and is now %d", user, uid, was, token)
			}
			cache[uid] = token
		}
		if err == nil {
			sessions.Add(1)
		}
	}
	return nil
}

func replyCode(err error) int {
	if reply, ok := errors.AsType[*textproto.Error](err); ok {
		return reply.Code
	}
	return 0
}

// review stops a program when the test ends, and shows its output if that fails.
func review(t *testing.T, name string, stop func() string) {
	t.Cleanup(func() {
		if output := stop(); t.Failed() || strings.Contains(output, "DATA RACE") {
			t.Errorf("%s printed:\n%s", name, output)
		}
	})
}

func startRouter(t *testing.T, f *fleet.Fleet, flags ...string) *front.Router {
	router := must.Get(front.StartRouter(t.Context(), f.Command(context.Background(), append([]string{"route"}, flags...)...)))(t)
	review(t, "the router", router.Close)
	return router
}

func needNginx(t *testing.T) {
	pairtest.Need(t, front.NginxProgram, "nginx")
	if _, err := os.Stat(front.NginxModule); err != nil {
		pairtest.Need(t, front.NginxModule, "libnginx-mod-mail")
	}
}

// startNginx runs nginx with the configuration that we ship.
func startNginx(t *testing.T, router *front.Router) dialer {
	nginx := must.Get(front.StartNginx(t.Context(), t.TempDir(), postfixtest.Shipped(t, "nginx-fleet.conf"), router))(t)
	review(t, "nginx", nginx.Close)
	return func() (*client.IMAP, error) {
		return client.DialIMAPS(nginx.Addresses["993"], time.Minute, anyCertificate)
	}
}
