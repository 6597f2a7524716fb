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
	"os"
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

// takeLogins stands in for a side's IMAP port. It answers any login with its name, and is then silent for good.
func takeLogins(l net.Listener, identity trust.Identity, name string) {
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		go func() {
			defer conn.Close()
			for in, lines := bufio.NewReader(conn), 0; lines < 3; lines++ { // the header, NOOP and XPAIRTLS
				in.ReadString('\n')
			}
			io.WriteString(conn, "* OK\r\nr OK\r\nr OK\r\n")
			secured := tls.Server(conn, identity.ServerTLS())
			bufio.NewReader(secured).ReadString('\n')
			fmt.Fprintf(secured, "r OK [%s] Welcome\r\n", name)
			io.Copy(io.Discard, secured)
		}()
	}
}

func TestSessionsLeaveASideWhoseDiskHangs(t *testing.T) {
	const ann = "ann@example.org"
	d, p, identity := directorytest.Start(t), directory.Pair{Name: "p"}, trust.OfPair("p", "the pair's key")
	must.Succeed(t, d.Announce(t.Context(), p.Name, mailbox.A, identity.Keys))
	open := func() net.Listener {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
		t.Cleanup(func() { l.Close() })
		return l
	}
	var hangs atomic.Bool
	for i, name := range []string{"HOME", "OTHER"} {
		admin := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if name == "HOME" && hangs.Load() {
				fmt.Fprintln(w, "ready, but its disk hangs")
			} else {
				fmt.Fprintln(w, "ready, linked")
			}
		}))
		admin.TLS, admin.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{identity.Certificate}}, log.New(io.Discard, "", 0)
		admin.StartTLS()
		defer admin.Close()
		imap := open()
		go takeLogins(imap, identity, name)
		p.Sides[int(mailbox.Home(ann))^i] = directory.Side{IMAP: imap.Addr().String(), LMTP: imap.Addr().String(), Admin: admin.Listener.Addr().String()}
	}
	must.Succeed(t, d.AddPair(t.Context(), p, false))
	must.Get(d.Add(t.Context(), auth.Record{Account: auth.Account{Name: ann}}, ""))(t)

	quiet := slog.New(slog.DiscardHandler)
	router := New(d.Atlas("", quiet), quiet)
	router.Doors.IMAP = open()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	socketmap, web := open(), open()
	running.Go(func() { router.Run(ctx, socketmap, web) })

	logInAt := func(side string) (in *bufio.Reader) {
		must.Await(t, "a login at "+side, func() bool {
			conn := must.Get(net.Dial("tcp", router.Doors.IMAP.Addr().String()))(t)
			t.Cleanup(func() { conn.Close() })
			conn.SetDeadline(time.Now().Add(time.Minute))
			fmt.Fprintf(conn, "a LOGIN %s secret\r\n", ann)
			in = bufio.NewReader(conn)
			in.ReadString('\n')
			answer, _ := in.ReadString('\n')
			return strings.HasPrefix(answer, "a OK ["+side)
		})
		return in
	}
	idler := logInAt("HOME")
	hangs.Store(true)
	if _, err := idler.ReadByte(); err == nil || os.IsTimeout(err) {
		t.Errorf("the session has not been ended: %v", err)
	}
	logInAt("OTHER")
}
