package postfix

import (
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

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/proxy"
	"twinbox.dev/twinbox/internal/support/trust"
)

const pairTLS = proxy.PairTLS

// sidePatience is how long a side has to prove itself before the other is called too.
const sidePatience = time.Second

// Relay has a login judged by the SASL port of the account's own pair. It checks and keeps no password.
type Relay struct {
	find    Finder
	guesses *auth.Guesses
	log     *slog.Logger
	quiet   rate.Sometimes
}

// A Finder returns the addresses of the two sides for a login name, the better first, and their pair's keys.
// It must treat a name that doesn't exist like one that does.
type Finder func(name string) ([2]string, []trust.PublicKey, error)

// NewRelay returns one whose methods suit a SASL.
func NewRelay(find Finder, guesses *auth.Guesses, log *slog.Logger) *Relay {
	return &Relay{find: find, guesses: guesses, log: log, quiet: rate.Sometimes{Interval: 10 * time.Second}}
}

// Login is as in auth.Accounts, but its grant has only a name.
func (r *Relay) Login(ctx context.Context, client net.Addr, user, authzid, password string) (auth.Grant, error) {
	return r.pass(ctx, client, cmp.Or(authzid, user), "PLAIN", authzid+"\x00"+user+"\x00"+password)
}

// LoginWithToken is likewise. The login must name its account.
func (r *Relay) LoginWithToken(ctx context.Context, client net.Addr, name, token string) (auth.Grant, error) {
	return r.pass(ctx, client, name, "XOAUTH2", "user="+name+"\x01auth=Bearer "+token+"\x01\x01")
}

// pass sends the credentials to one side only, so that a guess which its throttle puts off gets no second try.
func (r *Relay) pass(ctx context.Context, client net.Addr, account, mechanism, credentials string) (grant auth.Grant, _ error) {
	sides, keys, err := r.find(account)
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var server lines
	if err == nil {
		server, err = callEither(ctx, sides, keys)
	}
	if err != nil {
		r.quiet.Do(func() { r.log.Warn("can't pass a sender's login on", "error", err) })
		return grant, auth.ErrBusy
	}
	err = r.guesses.Try(ctx, client, mechanism, credentials, func() (err error) {
		grant.Name, err = ask(server, client, mechanism, credentials)
		return err
	})
	return grant, err
}

// ask returns the name of the account that a server has let in.
func ask(server lines, client net.Addr, mechanism, credentials string) (name string, _ error) {
	ip, _, _ := net.SplitHostPort(client.String()) // without one, the server takes us for the client
	server.send("AUTH\t1\t%s\trip=%s\tresp=%s", mechanism, escape.Replace(ip), base64.StdEncoding.EncodeToString([]byte(credentials)))
	verdict, _ := server.next()
	name, accepted := strings.CutPrefix(verdict, "OK\t1\tuser=")
	switch {
	case accepted:
		return unescape.Replace(name), nil
	case strings.HasPrefix(verdict, "FAIL\t"), strings.HasPrefix(verdict, "CONT\t"): // a challenge refuses a token
		return "", auth.ErrDenied
	}
	return "", auth.ErrBusy
}

// callEither returns the first side to prove itself. The second is called only if the first fails or is slow.
func callEither(ctx context.Context, sides [2]string, keys []trust.PublicKey) (lines, error) {
	type answer struct {
		server lines
		err    error
	}
	answers := make(chan answer, len(sides))
	try := func(address string) {
		server, err := call(ctx, address, keys)
		if err != nil {
			err = fmt.Errorf("%s: %w; check sasl.listen and sasl.allow there, and that it is upgraded", address, err)
		}
		answers <- answer{server, err}
	}
	go try(sides[0])
	second := time.AfterFunc(sidePatience, func() { try(sides[1]) })
	first := <-answers
	untried := second.Stop()
	if first.err == nil {
		return first.server, nil
	}
	if untried {
		try(sides[1])
	}
	last := <-answers
	if last.err != nil {
		return lines{}, errors.Join(first.err, last.err)
	}
	return last.server, nil
}

// call returns a connection, which ends with ctx, to a server that holds one of the keys.
func call(ctx context.Context, address string, keys []trust.PublicKey) (lines, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return lines{}, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	plain := newLines(ctx, conn)
	plain.send(pairTLS)
	for line, ok := plain.next(); ok; line, ok = plain.next() {
		if line == pairTLS { // after the greeting
			secure := tls.Client(conn, trust.ClientTLS(keys))
			return newLines(ctx, secure), secure.Handshake()
		}
	}
	return lines{}, cmp.Or(ctx.Err(), io.ErrUnexpectedEOF)
}
