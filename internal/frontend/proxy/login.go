package proxy

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/pires/go-proxyproto"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/support/trust"
)

const (
	loginPatience = time.Minute // as long as a server waits
	dialTimeout   = 2 * time.Second
	// lastWords is how soon a server that has put a login off because it is stopping also hangs up.
	lastWords = 100 * time.Millisecond
	maxReply  = 2 << 10
)

// logIn returns the server's answer to a login, or else why the next server should be tried.
func (s *Session) logIn(ctx context.Context, server Server, client net.Conn, c Credentials) (Reply, error) {
	if err := s.dial(server.Address); err != nil {
		return Reply{}, err
	}
	if err := s.introduce(client); err != nil {
		return Reply{}, err
	}
	if err := s.secure(server); err != nil {
		return Reply{}, err
	}
	if s.dialect.Proxied != "" && listen.Proxied(client) {
		if _, err := s.ask(s.dialect.Proxied); err != nil { // 1.3.0 refuses it, and goes on
			return Reply{}, err
		}
	}
	reply, err := s.authenticate(ctx, client, c)
	if _, referred := ownerIn(reply); err != nil || reply.Kind != Later || referred {
		return reply, err
	}
	s.server.raw.SetReadDeadline(time.Now().Add(lastWords))
	if _, err := s.in.Peek(1); !errors.Is(err, os.ErrDeadlineExceeded) {
		return reply, fmt.Errorf("it hangs up with %q", reply.Text)
	}
	return reply, nil
}

// authenticate enters the throttle only now, so that a side which is slow to connect holds up no login for another.
func (s *Session) authenticate(ctx context.Context, client net.Conn, c Credentials) (reply Reply, err error) {
	var verdict error
	throttled := s.proxy.Guesses.Try(ctx, client.RemoteAddr(), c.Mechanism, c.Response, func() error {
		reply, err = s.ask(s.dialect.Authenticate(c.Mechanism, base64.StdEncoding.EncodeToString([]byte(c.Response))))
		verdict = cmp.Or(err, verdicts[reply.Kind])
		return verdict
	})
	if throttled != verdict {
		return Reply{Kind: Later}, nil
	}
	return reply, err
}

var verdicts = map[Kind]error{Refusal: auth.ErrDenied, Challenge: auth.ErrDenied, Later: auth.ErrBusy}

func (s *Session) dial(address string) error {
	release := listen.TakeFile()
	if release == nil {
		return errors.New("the router has no file to spare: raise its limit on open files")
	}
	raw, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(s.ctx, "tcp", address)
	if err != nil {
		release()
		return err
	}
	context.AfterFunc(s.ctx, func() {
		raw.Close()
		release()
	})
	s.server, s.in = end{raw, raw}, bufio.NewReaderSize(raw, maxReply)
	return nil
}

// introduce tells the server who the client is, and asks for PairTLS.
//
// The PROXY header is a line of text, which a server that doesn't take us for a proxy refuses as a command. That server would judge
// the login by our address, in an account's allow_nets too. So it gets only the logins of clients that have the same one.
func (s *Session) introduce(client net.Conn) error {
	d, from := s.dialect, client.RemoteAddr()
	if _, isTCP := from.(*net.TCPAddr); !isTCP {
		from = s.server.raw.LocalAddr()
	}
	header, err := proxyproto.HeaderProxyFromAddrs(1, from, from).Format() // nobody reads the second, which must be of the same family
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(s.server.raw, "%s%s%s\r\n%[2]s%[4]s\r\n", header, d.Tag, d.Harmless, PairTLS); err != nil {
		return err
	}
	if d.Greets {
		if err := s.expect(OK); err != nil {
			return err
		}
	}
	switch reply, err := s.read(); {
	case err != nil, reply.Kind == OK:
		return err
	case !from.(*net.TCPAddr).IP.Equal(s.server.raw.LocalAddr().(*net.TCPAddr).IP):
		return errors.New("it doesn't take this router's word for who the client is")
	}
	return s.expect(OK)
}

// secure has the server prove that it holds one of the keys.
func (s *Session) secure(server Server) error {
	if reply, err := s.read(); err != nil || reply.Kind != OK {
		return cmp.Or(err, trust.ErrImpostor)
	}
	config := trust.ClientTLS(server.Keys)
	config.CurvePreferences = []tls.CurveID{tls.CurveP256} // the default hybrid was a fifth of all that a login cost the router
	secured := tls.Client(&byRecord{Conn: s.server.raw}, config)
	s.server.stream = secured
	s.in.Reset(secured)
	s.passed.Store(0)
	if err := secured.Handshake(); err != nil || !s.dialect.GreetsAgain {
		return err
	}
	return s.expect(OK)
}

func (s *Session) ask(command string) (Reply, error) {
	if _, err := io.WriteString(s.server.stream, s.dialect.Tag+command+"\r\n"); err != nil {
		return Reply{}, err
	}
	return s.read()
}

func (s *Session) expect(kind Kind) error {
	reply, err := s.read()
	if err == nil && reply.Kind != kind {
		err = fmt.Errorf("it answers %q", reply.Text)
	}
	return err
}

// read passes over chatter.
func (s *Session) read() (Reply, error) {
	for {
		line, err := s.in.ReadSlice('\n')
		if err != nil {
			return Reply{}, err
		}
		s.passed.Add(int64(len(line)))
		switch reply := s.dialect.Read(string(bytes.TrimRight(line, "\r\n"))); reply.Kind {
		case Chatter:
		case Bye:
			return reply, fmt.Errorf("it hangs up with %q", reply.Text)
		default:
			return reply, nil
		}
	}
}
