package manage

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/pires/go-proxyproto"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// A fleet needs a proxy for ManageSieve, and nginx has none. Ours is a Server that goes only as far as the login.
// It checks no password: it repeats the login to the account's server, and from then on only copies bytes.

const (
	dialTimeout = 5 * time.Second
	// pairTLS is our own STARTTLS, in which the server proves its pair's key. So that needs no certificate, and no password goes to an impostor.
	pairTLS = "XPAIRTLS"
)

// ProxyOptions configures a proxy. All but TLS must be set.
type ProxyOptions struct {
	// Find returns the address of the server for a login name and its pair's keys, or auth.ErrUnknown. It must take the PROXY protocol.
	Find func(name string) (address string, _ []trust.PublicKey, _ error)
	TLS  *tls.Config // for STARTTLS
	Log  *slog.Logger
}

type proxy struct {
	ProxyOptions
	quiet rate.Sometimes
}

// NewProxy returns a proxy that is not listening yet. Before the login it can't know which extensions a server has, and lists all.
func NewProxy(opts ProxyOptions) *Server {
	everything := sieve.Site{Relay: true, SpamField: "any"}
	srv := NewServer(Options{Site: everything, Fairness: fairness.NewPool(fairness.Limits{}), TLS: opts.TLS, Strangers: maxSessions})
	srv.proxy = &proxy{ProxyOptions: opts, quiet: rate.Sometimes{Interval: 10 * time.Second}}
	return srv
}

// accountOf returns the name that decides where a login goes.
func accountOf(mechanism, response string) string {
	if mechanism != "PLAIN" {
		name, _ := auth.ParseBearer(mechanism, response)
		return name
	}
	p, _ := auth.ParsePlain(response)
	return cmp.Or(p.Identity, p.Name)
}

// forward takes a login to the account's server. If that accepts it, forward returns only when the session is over.
func (s *session) forward(mechanism, credentials string) response {
	p := s.srv.proxy
	address, keys, err := p.Find(accountOf(mechanism, credentials))
	if errors.Is(err, auth.ErrUnknown) {
		sleep.For(s.ctx, auth.FailureDelay)
		return loginFailed
	} else if err != nil {
		return loginPutOff
	}
	var words []string
	var server *tls.Conn
	raw, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(s.ctx, "tcp", address)
	if err == nil {
		defer raw.Close()
		defer context.AfterFunc(s.ctx, func() { raw.Close() })()
		server, err = s.secure(raw, keys)
	}
	if err == nil {
		words, err = logInAt(server, mechanism, credentials)
	}
	switch {
	case err != nil:
		p.quiet.Do(func() {
			p.Log.Warn("can't pass a ManageSieve login on; check sieve.listen and sieve.proxy_from there", "server", address, "error", err)
		})
		return loginPutOff
	case words[0] == "OK":
		s.answer(loggedIn)
		s.recognised()
		s.splice(server)
		return bye("", "Closed") // for nobody: the connection is gone
	case len(words) > 1 && words[1] == "(TRYLATER)":
		return loginPutOff
	}
	return loginFailed // a NO, or the challenge that refuses a token
}

// secure tells the server who the client is, and has it prove that it holds one of the keys.
func (s *session) secure(server net.Conn, keys []trust.PublicKey) (*tls.Conn, error) {
	server.SetDeadline(s.loginBy)
	client := s.raw.RemoteAddr()
	if _, isTCP := client.(*net.TCPAddr); !isTCP {
		client = nil // the server then takes us for the client
	}
	if _, err := proxyproto.HeaderProxyFromAddrs(2, client, s.raw.LocalAddr()).WriteTo(server); err != nil {
		return nil, err
	}
	if _, err := io.WriteString(server, pairTLS+"\r\n"); err != nil {
		return nil, err
	}
	in := bufio.NewReaderSize(server, maxLine)
	for range 2 { // the first is the greeting
		if err := awaitOK(in); err != nil {
			return nil, err
		}
	}
	secured := tls.Client(server, trust.ClientTLS(keys))
	return secured, secured.Handshake()
}

// awaitOK passes over capabilities. A server says nothing unasked, so nothing stays behind in the buffer.
func awaitOK(in *bufio.Reader) error {
	for {
		switch words, err := readCommand(in, maxLine); {
		case err != nil:
			return err
		case len(words) == 0 || words[0] == "NO" || words[0] == "BYE":
			return fmt.Errorf("it answers %q", words)
		case words[0] == "OK":
			return nil
		}
	}
}

// logInAt returns the words of the server's answer, of which there is at least one.
func logInAt(server *tls.Conn, mechanism, credentials string) ([]string, error) {
	in := bufio.NewReaderSize(server, maxLine)
	if err := awaitOK(in); err != nil {
		return nil, err
	}
	encoded := base64.StdEncoding.EncodeToString([]byte(credentials))
	if _, err := fmt.Fprintf(server, "AUTHENTICATE %q {%d+}\r\n%s\r\n", mechanism, len(encoded), encoded); err != nil {
		return nil, err
	}
	words, err := readCommand(in, maxLine)
	if err == nil && len(words) == 0 {
		err = errors.New("it answers with an empty line")
	}
	return words, err
}

// splice copies both ways until the server hangs up, as it does on a client that is idle or has gone.
func (s *session) splice(server *tls.Conn) {
	s.turn.Rest()
	s.raw.SetReadDeadline(time.Time{})
	server.SetDeadline(time.Time{})
	pipelined, _ := s.in.Peek(s.in.Buffered())
	go func() {
		_, _ = io.Copy(server, io.MultiReader(strings.NewReader(string(pipelined)), s.stream))
		_ = server.CloseWrite() // it may still owe answers
	}()
	_, _ = io.Copy(toClient{s}, server)
	s.raw.Close() // a word of our own could land in the middle of the server's
}

// toClient gives up on a client that has stopped reading.
type toClient struct{ *session }

func (s toClient) Write(p []byte) (int, error) {
	s.raw.SetWriteDeadline(time.Now().Add(writeTimeout))
	return s.stream.Write(p)
}
