package route

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/trust"
)

// A running router is asked as Postfix and nginx would.
type running struct {
	t              *testing.T
	socketmap, web string
	stop           func()
}

func run(t *testing.T, d *directorytest.Directory, cache string) running {
	var listeners [2]net.Listener
	for i := range listeners {
		var err error
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		must.Succeed(t, err)
	}
	quiet := slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(t.Context())
	var router sync.WaitGroup
	router.Go(func() { New(d.Atlas(cache, quiet), quiet).Run(ctx, listeners[0], listeners[1]) })
	r := running{t, listeners[0].Addr().String(), listeners[1].Addr().String(), func() { cancel(); router.Wait() }}
	t.Cleanup(r.stop)
	return r
}

func (r running) postfix(request string) string {
	conn, err := net.Dial("tcp", r.socketmap)
	must.Succeed(r.t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "%d:%s,", len(request), request)
	reply, err := readNetstring(bufio.NewReader(conn))
	must.Succeed(r.t, err)
	return reply
}

func (r running) nginx(user string) string {
	request, err := http.NewRequest(http.MethodGet, "http://"+r.web+"/auth", nil)
	must.Succeed(r.t, err)
	request.Header = http.Header{"Auth-Protocol": {"imap"}, "Auth-User": {user}}
	response, err := http.DefaultClient.Do(request)
	must.Succeed(r.t, err)
	response.Body.Close()
	return response.Header.Get("Auth-Status") + " " + response.Header.Get("Auth-Server")
}

func (r running) await(ask func(string) string, question, want string) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.HasPrefix(ask(question), want); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("%q gets %q, want %q", question, ask(question), want)
		}
	}
}

func TestAnswers(t *testing.T) {
	d, cache := directorytest.Start(t), t.TempDir()
	const ann = "ann@example.org"
	p := directory.Pair{Name: "p"}
	var isDown [2]atomic.Bool // the home side first
	identity := trust.OfPair(p.Name, "the pair's key")
	must.Succeed(t, d.Announce(t.Context(), p.Name, mailbox.A, identity.Keys))
	for i := range isDown {
		admin := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if isDown[i].Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprintln(w, "ready, linked")
		}))
		admin.TLS, admin.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{identity.Certificate}}, log.New(io.Discard, "", 0)
		admin.StartTLS()
		defer admin.Close()
		host := fmt.Sprint("192.0.2.", i)
		p.Sides[int(mailbox.Home(ann))^i] = directory.Side{IMAP: host + ":143", LMTP: host + ":24", Admin: admin.Listener.Addr().String()}
	}
	must.Succeed(t, d.AddPair(t.Context(), p, false))
	_, err := d.Add(t.Context(), auth.Record{Account: auth.Account{Name: ann}}, "")
	must.Succeed(t, err)
	for _, name := range []string{"admin", "ann@bücher.example", "ann@xn--mller-kva.example"} { // the first is for bug FD4
		must.Get(d.Add(t.Context(), auth.Record{Account: auth.Account{Name: name}}, ""))(t)
	}
	const usual, failedOver = "OK lmtp:inet:192.0.2.0:24, 192.0.2.1:24", "OK lmtp:inet:192.0.2.1:24, 192.0.2.0:24"

	r := run(t, d, cache)
	r.await(r.postfix, "transport Ann+Lists@example.org", usual)
	for _, otherForm := range []string{"ann@xn--bcher-kva.example", "Ann+Lists@MÜLLER.example"} { // bug FD1
		r.await(r.postfix, "transport "+otherForm, "OK lmtp:")
	}
	r.await(r.postfix, "mailbox "+ann, "OK")
	r.await(r.postfix, "mailbox bob@example.org", "NOTFOUND")
	r.await(r.postfix, "other "+ann, "PERM")
	r.await(r.nginx, "ann%40example.org*member", "OK 192.0.2.0")
	r.await(r.nginx, "bob@example.org", "[AUTHENTICATIONFAILED]")
	r.stop()

	d.Stop()
	r = run(t, d, cache)
	r.await(r.postfix, "transport "+ann, usual)
	for question, want := range map[string]string{
		"mailbox bob@example.org": "TEMP", "mailbox bob@new.example": "TEMP",
		"transport sender@elsewhere.example": "NOTFOUND", "transport *": "NOTFOUND",
		"transport list@example.org": "NOTFOUND", // bug FR1: the MTA may have yet to expand it
	} {
		if got := r.postfix(question); !strings.HasPrefix(got, want) {
			t.Errorf("with the directory away, %q gets %q, want %s", question, got, want)
		}
	}
	r.await(r.nginx, "bob@example.org", "[UNAVAILABLE]")
	isDown[0].Store(true)
	r.await(r.postfix, "transport "+ann, failedOver)
	r.await(r.nginx, ann, "OK 192.0.2.1")
	isDown[1].Store(true)
	r.await(r.nginx, ann, "[UNAVAILABLE]")
	r.await(r.postfix, "transport "+ann, usual)

	r = run(t, d, "")
	if got := r.postfix("transport " + ann); !strings.HasPrefix(got, "TEMP") {
		t.Errorf("a router that knows nothing answers %q", got)
	}
}

type probed struct {
	now  [2]condition
	want [2]bool
}

func expectInUse(t *testing.T, steps []probed) {
	t.Helper()
	p := newPairHealth([2]directory.Side{}, nil)
	for i, step := range steps {
		if p.judge(step.now); p.inUse != step.want {
			t.Fatalf("step %d: the sides in use are %v, want %v", i, p.inUse, step.want)
		}
	}
}

func TestASideThatWasDownWaitsUntilItIsCurrent(t *testing.T) {
	expectInUse(t, []probed{
		{[2]condition{alone, alone}, [2]bool{true, true}},        // each account stays at home
		{[2]condition{catchingUp, current}, [2]bool{true, true}}, // and still does after the partition
		{[2]condition{down, alone}, [2]bool{false, true}},
		{[2]condition{alone, alone}, [2]bool{false, true}},
		{[2]condition{catchingUp, catchingUp}, [2]bool{false, true}},
		{[2]condition{catchingUp, current}, [2]bool{false, true}},
		{[2]condition{catchingUp, down}, [2]bool{true, false}},
		{[2]condition{alone, down}, [2]bool{true, false}},
		{[2]condition{down, down}, [2]bool{false, false}},
		{[2]condition{alone, alone}, [2]bool{true, false}},
		{[2]condition{current, current}, [2]bool{true, true}},
	})
	expectInUse(t, []probed{{[2]condition{catchingUp, current}, [2]bool{false, true}}})
	expectInUse(t, []probed{{[2]condition{catchingUp, catchingUp}, [2]bool{true, true}}})
}

func TestASideThatLagsIsUsedOnlyIfTheOtherIsNoBetter(t *testing.T) {
	expectInUse(t, []probed{
		{[2]condition{current, ahead}, [2]bool{false, true}},
		{[2]condition{ahead, ahead}, [2]bool{true, true}}, // it is the link
		{[2]condition{ahead, current}, [2]bool{true, false}},
		{[2]condition{down, current}, [2]bool{false, true}},
		{[2]condition{current, current}, [2]bool{true, true}},
	})
}

// Bug O8.
func TestTheRouterUsesAHinderedSideOnlyIfTheOtherIsNoBetter(t *testing.T) {
	slow, stuck := conditionOf("ready as a last resort: its disk is very slow"), conditionOf("ready as a last resort: its disk hangs")
	expectInUse(t, []probed{
		{[2]condition{current, current}, [2]bool{true, true}},
		{[2]condition{slow, alone}, [2]bool{false, true}},
		{[2]condition{alone, alone}, [2]bool{false, true}},
		{[2]condition{alone, slow}, [2]bool{true, false}},
		{[2]condition{slow, slow}, [2]bool{true, false}},
		{[2]condition{stuck, slow}, [2]bool{false, true}},
		{[2]condition{stuck, down}, [2]bool{true, false}},
		{[2]condition{stuck, alone}, [2]bool{false, true}},
	})
}

// Bug O4.
func TestTheRouterPrefersASlowSideToOneThatRefusesAccounts(t *testing.T) {
	slow, lacking := conditionOf("ready as a last resort: its disk is very slow"), conditionOf("ready as a last resort: it needs its peer for some accounts")
	expectInUse(t, []probed{
		{[2]condition{current, current}, [2]bool{true, true}},
		{[2]condition{lacking, slow}, [2]bool{false, true}},
		{[2]condition{lacking, hung}, [2]bool{true, false}},
	})
}

// Bug FD6.
func TestASideThatHasLostTheDirectoryIsUsedOnlyIfTheOtherIsNoBetter(t *testing.T) {
	lost := conditionOf("ready, linked; it can't follow the directory")
	expectInUse(t, []probed{
		{[2]condition{lost, current}, [2]bool{false, true}},
		{[2]condition{lost, lost}, [2]bool{true, true}}, // it is the directory
		{[2]condition{ahead, lost}, [2]bool{true, false}},
		{[2]condition{down, lost}, [2]bool{false, true}},
		{[2]condition{lost, lost}, [2]bool{true, true}},
		{[2]condition{lost, catchingUp}, [2]bool{true, true}},
	})
}
