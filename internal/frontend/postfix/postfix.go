// Package postfix answers what an MTA asks while a sender is still connected: whether
// a password is right (sasl.go), and whether an account has room (policy.go).
package postfix

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/frontend/listen"
)

const (
	// Each smtpd process has one connection, and Postfix runs 100 by default.
	maxConnections = 4000
	// maxLine has room for the longest SASL response that Postfix passes on.
	maxLine = 32 << 10
	// idleTimeout outlasts an smtpd, which would tell its next client to try again if it found its connection closed.
	idleTimeout = 24 * time.Hour
)

// When a service stops, a connection is reset once it has been idle for lastCall, and at the latest after stopPatience.
// After an orderly close Postfix's next write would succeed, and that sender would get a 454. After a reset it connects again.
const lastCall, stopPatience = 100 * time.Millisecond, 5 * time.Second

// lines is a connection in either protocol.
type lines struct {
	conn     net.Conn
	in       *bufio.Scanner
	stopping context.Context
}

func newLines(stopping context.Context, conn net.Conn) lines {
	in := bufio.NewScanner(conn)
	in.Buffer(nil, maxLine)
	return lines{conn, in, stopping}
}

// next returns false at the connection's end, and after a line that is too long.
func (l lines) next() (string, bool) { return l.read(false) }

// read is next. Between requests, the connection is idle.
func (l lines) read(idle bool) (string, bool) {
	_ = l.conn.SetDeadline(time.Now().Add(idleTimeout))
	if idle {
		defer context.AfterFunc(l.stopping, func() { _ = l.conn.SetReadDeadline(time.Now().Add(lastCall)) })()
	}
	ok := l.in.Scan() && l.in.Err() == nil // or it is half a line
	return l.in.Text(), ok
}

// send leaves it to next to find a broken connection.
func (l lines) send(format string, args ...any) { _, _ = fmt.Fprintf(l.conn, format+"\n", args...) }

// serve runs converse for each connection. Once ctx has ended it lets them finish their requests, and returns nil.
func serve(ctx context.Context, l net.Listener, converse func(context.Context, lines)) error {
	open, closeAll := context.WithCancel(context.WithoutCancel(ctx))
	defer closeAll()
	var sessions sync.WaitGroup
	defer sessions.Wait()
	stopping, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(stopping, func() {
		l.Close()
		time.AfterFunc(stopPatience, closeAll)
	})
	for slots := make(chan struct{}, maxConnections); ; {
		conn, err := l.Accept()
		if ctx.Err() != nil && err != nil {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case slots <- struct{}{}:
		default:
			conn.Close() // Postfix tells its client to try again
			continue
		}
		sessions.Go(func() {
			defer func() { <-slots }()
			defer conn.Close()
			defer context.AfterFunc(open, func() { listen.Reset(conn) })()
			converse(open, newLines(stopping, conn))
			if stopping.Err() != nil {
				listen.Reset(conn)
			}
		})
	}
}
