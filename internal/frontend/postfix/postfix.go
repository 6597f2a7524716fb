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
)

const (
	// Each smtpd process has one connection, and Postfix runs 100 by default.
	maxConnections = 4000
	// maxLine has room for the longest SASL response that Postfix passes on.
	maxLine = 32 << 10
	// idleTimeout outlasts an smtpd, which would tell its next client to try again if it found its connection closed.
	idleTimeout = 24 * time.Hour
)

// lines is a connection in either protocol.
type lines struct {
	conn net.Conn
	in   *bufio.Scanner
}

func newLines(conn net.Conn) lines {
	in := bufio.NewScanner(conn)
	in.Buffer(nil, maxLine)
	return lines{conn, in}
}

// next returns false at the connection's end, and after a line that is too long.
func (l lines) next() (string, bool) {
	_ = l.conn.SetDeadline(time.Now().Add(idleTimeout))
	ok := l.in.Scan()
	return l.in.Text(), ok
}

// send leaves it to next to find a broken connection.
func (l lines) send(format string, args ...any) { _, _ = fmt.Fprintf(l.conn, format+"\n", args...) }

// serve runs converse for each connection. Once ctx has ended it waits for them, and returns nil.
func serve(ctx context.Context, l net.Listener, converse func(context.Context, lines)) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	open, closeAll := context.WithCancel(ctx)
	defer closeAll()
	context.AfterFunc(open, func() { l.Close() })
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
			defer context.AfterFunc(open, func() { conn.Close() })()
			converse(open, newLines(conn))
		})
	}
}
