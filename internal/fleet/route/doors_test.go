package route

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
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
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/trust"
)

// frontDoor is a directory, with pairs whose sides are played by the test.
type frontDoor struct {
	*testing.T
	directory *directorytest.Directory
	guesses   atomic.Int64  // wrong passwords that any side has been given
	uploads   atomic.Int64  // that have begun
	copying   chan struct{} // a side has got a COPY, and answers it once its input has ended
}

func newFrontDoor(t *testing.T) *frontDoor {
	t.Parallel()
	return &frontDoor{T: t, directory: directorytest.Start(t), copying: make(chan struct{}, 1)}
}

func (f *frontDoor) listen() net.Listener {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(f)
	f.Cleanup(func() { l.Close() })
	return l
}

// addPair adds one whose sides say that of themselves, and its accounts.
func (f *frontDoor) addPair(name, says string, accounts ...string) directory.Pair {
	p, identity := directory.Pair{Name: name}, trust.OfPair(name, "the key of "+name)
	must.Succeed(f, f.directory.Announce(f.Context(), name, mailbox.A, identity.Keys))
	for i := range p.Sides {
		admin := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, says) }))
		admin.TLS, admin.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{identity.Certificate}}, log.New(io.Discard, "", 0)
		admin.StartTLS()
		f.Cleanup(admin.Close)
		imap := f.listen()
		if strings.HasPrefix(says, "ready") {
			go func() {
				for conn, err := imap.Accept(); err == nil; conn, err = imap.Accept() {
					go f.playSide(conn, identity, name)
				}
			}()
		} else {
			imap.Close()
		}
		p.Sides[i] = directory.Side{IMAP: imap.Addr().String(), LMTP: imap.Addr().String(), SASL: imap.Addr().String(), Admin: admin.Listener.Addr().String()}
	}
	must.Succeed(f, f.directory.AddPair(f.Context(), p, false))
	for _, account := range accounts {
		must.Get(f.directory.Add(f.Context(), auth.Record{Account: auth.Account{Name: account}}, name))(f)
	}
	return p
}

func (f *frontDoor) playSide(conn net.Conn, identity trust.Identity, pair string) {
	defer conn.Close()
	for in, lines := bufio.NewReader(conn), 0; lines < 3; lines++ { // the header, NOOP and XPAIRTLS
		in.ReadString('\n')
	}
	io.WriteString(conn, "* OK\r\nr OK\r\nr OK\r\n")
	secured := tls.Server(conn, identity.ServerTLS())
	in := bufio.NewScanner(secured)
	in.Split(func(data []byte, _ bool) (int, []byte, error) { // half a line is no command
		if string(data) == "a APPEND " {
			f.uploads.Add(1)
		}
		return bufio.ScanLines(data, false)
	})
	for in.Scan() {
		words := strings.Fields(in.Text())
		response, _ := base64.StdEncoding.DecodeString(words[len(words)-1])
		switch {
		case strings.HasSuffix(string(response), "wrong"):
			f.guesses.Add(1)
			io.WriteString(secured, "r NO [AUTHENTICATIONFAILED] No\r\n")
			continue
		case words[1] == "COPY":
			f.copying <- struct{}{}
			in.Scan()
		}
		fmt.Fprintf(secured, "%s OK [%s] Done\r\n", words[0], pair)
	}
}

// start returns a router that runs, and what begins its stop.
func (f *frontDoor) start(cache string, doors Doors) (_ *Router, stop func(), stopped *sync.WaitGroup) {
	quiet := slog.New(slog.DiscardHandler)
	router := New(f.directory.Atlas(cache, quiet), quiet)
	doors.IMAP = f.listen()
	router.Doors = doors
	ctx, stop := context.WithCancel(f.Context())
	socketmap, web, stopped := f.listen(), f.listen(), new(sync.WaitGroup)
	stopped.Go(func() { router.Run(ctx, socketmap, web) })
	f.Cleanup(stopped.Wait)
	return router, stop, stopped
}

type mailClient struct {
	net.Conn
	in *bufio.Reader
}

func (f *frontDoor) dial(router *Router) mailClient {
	conn := must.Get(net.Dial("tcp", router.Doors.IMAP.Addr().String()))(f)
	f.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	c := mailClient{conn, bufio.NewReader(conn)}
	c.in.ReadString('\n')
	return c
}

// ask returns "" if the session ends instead.
func (c mailClient) ask(command string) string {
	fmt.Fprintf(c, "a %s\r\n", command)
	answer, _ := c.in.ReadString('\n')
	return answer
}

func (f *frontDoor) logIn(router *Router, command, wantPair string) mailClient {
	f.Helper()
	c := f.dial(router)
	if answer := c.ask(command); !strings.HasPrefix(answer, "a OK ["+wantPair+"]") {
		f.Fatalf("%s gets %q, want a login at %s", command, answer, wantPair)
	}
	return c
}

// Bug FD5.
func TestARouterCountsGuessesAtAMasterOverAllPairs(t *testing.T) {
	const allowed, perPair, lanes = 2, 6, 2
	f := newFrontDoor(t)
	var accounts []string
	for _, pair := range []string{"p", "q"} {
		for i := range perPair {
			accounts = append(accounts, fmt.Sprintf("%s%d@example.org", pair, i))
		}
		f.addPair(pair, "ready, linked", accounts[len(accounts)-perPair:]...)
	}
	router, _, _ := f.start("", Doors{Failures: auth.FailureLimits{NameAndAddress: allowed}})
	began := time.Now()
	for _, account := range accounts {
		go f.dial(router).ask(`LOGIN "` + account + `*admin" wrong`)
	}
	must.Await(t, "guesses beyond the allowance", func() bool { return f.guesses.Load() > 2*allowed+lanes })
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("%d guesses were passed on in %v", f.guesses.Load(), took)
	}
}

// Bug FD3.
func TestATokenWithNoNameGoesToAPairThatRuns(t *testing.T) {
	f := newFrontDoor(t)
	f.addPair("well", "ready, linked")
	f.addPair("down", "not ready")
	router, _, _ := f.start("", Doors{OAuth: true})
	for range 20 {
		f.logIn(router, "AUTHENTICATE OAUTHBEARER "+base64.StdEncoding.EncodeToString([]byte("n,,\x01auth=Bearer token\x01\x01")), "well")
	}
}

// Bug FR4.
func TestASenderWhomNobodyKnowsIsRefusedByAServer(t *testing.T) {
	f := newFrontDoor(t)
	p := f.addPair("p", "ready, linked", "ann@example.org")
	router, _, _ := f.start("", Doors{})
	must.Eventually(t, func() error {
		sides, _, err := router.saslServers("nobody@example.org")
		if err == nil && sides[0] != p.Sides[0].SASL && sides[0] != p.Sides[1].SASL {
			t.Errorf("the login goes to %v", sides)
		}
		return err
	})
}

// Bug PB12.
func TestARouterThatStopsLetsAServerAnswerItsLastCommand(t *testing.T) {
	f := newFrontDoor(t)
	f.addPair("p", "ready, linked", "ann@example.org")
	router, stop, _ := f.start("", Doors{Drain: time.Minute})
	c := f.logIn(router, "LOGIN ann@example.org secret", "p")
	go func() {
		<-f.copying
		stop()
	}()
	if answer := c.ask("COPY 1:* Archive"); !strings.HasPrefix(answer, "a OK") {
		t.Errorf("the COPY gets %q", answer)
	}
}

// Bug FR9.
func TestAClientThatIsNeverQuietLeavesAReplacedSide(t *testing.T) {
	f := newFrontDoor(t)
	p := f.addPair("p", "ready, linked", "ann@example.org")
	router, _, _ := f.start("", Doors{})
	c := f.logIn(router, "LOGIN ann@example.org secret", "p")
	for i := range p.Sides { // the same servers, by another name
		p.Sides[i].Admin = strings.Replace(p.Sides[i].Admin, "127.0.0.1", "[::ffff:127.0.0.1]", 1)
	}
	must.Succeed(t, f.directory.AddPair(t.Context(), p, true))
	c.SetDeadline(time.Time{}) // which would pass for the end
	must.Await(t, "the session to end", func() bool { return c.ask("NOOP") == "" })
}

// Bug FR5.
func TestARouterThatHasJustStartedDoesNotGoByAnOldCopy(t *testing.T) {
	const ann = "ann@example.org"
	f, cache := newFrontDoor(t), t.TempDir()
	f.addPair("old", "ready, linked", ann)
	f.addPair("new", "ready, linked")
	router, stop, stopped := f.start(cache, Doors{})
	f.logIn(router, "LOGIN "+ann+" secret", "old")
	stop()
	stopped.Wait()
	must.Get(f.directory.Update(t.Context(), ann, func(a *directory.Account) error {
		a.EndMove("new")
		return nil
	}))(t)

	atlas := f.directory.Atlas(cache, slog.New(slog.DiscardHandler))
	var following sync.WaitGroup
	t.Cleanup(following.Wait)
	following.Go(func() { atlas.Run(t.Context()) })
	if pair, _, err := atlas.Place(ann); pair != "new" {
		t.Errorf("the account is on %q (%v)", pair, err)
	}
}

// Bug AV2.
func TestARouterThatStopsLetsAClientFinishItsUpload(t *testing.T) {
	f := newFrontDoor(t)
	f.addPair("p", "ready, linked", "ann@example.org")
	router, _, _ := f.start("", Doors{})
	c := f.logIn(router, "LOGIN ann@example.org secret", "p")
	fmt.Fprint(c, "a APPEND ")
	must.Await(t, "the upload to begin", func() bool { return f.uploads.Load() > 0 })
	for side := range router.proxy.Sides() {
		router.proxy.Shed(side, proxy.Farewell{Most: 1, Busy: true, Patience: time.Minute})
	}
	for range 100 {
		fmt.Fprint(c, "x")
		time.Sleep(time.Millisecond) // a slow line
	}
	if answer := c.ask("end"); !strings.HasPrefix(answer, "a OK") {
		t.Errorf("the APPEND gets %q", answer)
	}
}
