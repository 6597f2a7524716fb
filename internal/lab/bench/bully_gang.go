package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/pair"
)

const (
	gangSize = 8
	victims  = 500
	// gangTag is too long to begin a line of random mail.
	gangTag = "attack-tag"
)

func attacker(i int) string { return fmt.Sprintf("bully%d@example.test", i) }
func victim(i int) string   { return fmt.Sprintf("victim%d@example.test", i) }

// A gang is an attacker's connections, and the answers that they got.
type gang struct {
	orders

	mu sync.Mutex
	attackResult
}

func (g *gang) scaled(n int) int { return max(2, int(float64(n)*g.Scale)) }

// attack returns once the attacker has hung up.
func (g *gang) attack(ctx context.Context, a attack) error {
	if a.furnish != nil {
		limited, cancel := context.WithTimeout(ctx, 5*g.Patience)
		defer cancel()
		if err := g.as(limited, 0, a.furnish); err != nil {
			return fmt.Errorf("the attacker's preparations: %w", err)
		}
	}
	// Not a deadline, which would fail a dial a moment before ctx says why.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(g.Duration, cancel).Stop()
	return a.run(ctx, g)
}

// crowd runs f on many goroutines. Whatever fails once ctx has ended was only cut off.
func (g *gang) crowd(ctx context.Context, n int, f func(i int) error) error {
	var all errgroup.Group
	for i := range g.scaled(n) {
		all.Go(func() error {
			if err := f(i); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	return all.Wait()
}

// A thug is one connection. Unlike the lab's client it can misbehave, and it parses next to nothing.
type thug struct {
	net.Conn
	*gang
	in *bufio.Reader
}

// connect calls f with a connection from 127.0.0.1 + host, which is closed in the usual way when ctx ends.
func (g *gang) connect(ctx context.Context, host int, f func(*thug) error) error {
	return g.connectTo(ctx, g.IMAP, host, f)
}

func (g *gang) connectTo(ctx context.Context, address string, host int, f func(*thug) error) error {
	var dialer net.Dialer
	if host > 0 {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, byte((host+1)>>8), byte(host+1))}
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	// A real attacker's unsent bytes would be in his own kernel, not in the one that the servers run on.
	_ = conn.(*net.TCPConn).SetWriteBuffer(128 << 10)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return f(&thug{conn, g, bufio.NewReader(conn)})
}

// as calls f with INBOX selected in one of the gang's accounts.
func (g *gang) as(ctx context.Context, account int, f func(*thug) error) error {
	return g.connect(ctx, 0, func(t *thug) error {
		if err := t.must("LOGIN "+attacker(account)+" "+pair.Password, "SELECT INBOX"); err != nil {
			return err
		}
		return f(t)
	})
}

// ask sends a command, and the rest of its literal if any, and returns its status and code.
func (t *thug) ask(command string, rest ...byte) (string, error) {
	pieces := net.Buffers{[]byte(gangTag + " " + command), rest, []byte("\r\n")}
	if _, err := pieces.WriteTo(t.Conn); err != nil {
		return "", err
	}
	return t.answer()
}

func (t *thug) answer() (string, error) {
	for {
		line, err := t.in.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return "", err
		}
		rest, tagged := bytes.CutPrefix(line, []byte(gangTag+" "))
		if !tagged {
			continue
		}
		status, text, _ := strings.Cut(string(rest), " ")
		if code, _, coded := strings.Cut(text, "]"); coded && status != "OK" {
			status += " " + code + "]"
		}
		t.mu.Lock()
		t.Answers[status]++
		t.mu.Unlock()
		if err != nil { // as a long COPYUID does
			_, err = t.in.ReadBytes('\n')
		}
		return status, err
	}
}

// must sends commands that have to succeed.
func (t *thug) must(commands ...string) error {
	for _, command := range commands {
		if answer, err := t.ask(command); answer != "OK" {
			return fmt.Errorf("%.40s: %s %v", command, answer, err)
		}
	}
	return nil
}

// repeat sends commands in turn, whatever the answers, until the connection is closed.
func (t *thug) repeat(commands ...string) (err error) {
	for i := 0; err == nil; i++ {
		_, err = t.ask(commands[i%len(commands)])
	}
	return err
}

// multiply doubles INBOX until it has about n times as many messages, or that is refused.
func (t *thug) multiply(n int) error {
	for have := 1; have < t.scaled(n); have *= 2 {
		if answer, err := t.ask("COPY 1:* INBOX"); answer != "OK" {
			return err
		}
	}
	return nil
}

func appending(message string) string {
	return fmt.Sprintf("APPEND INBOX {%d+}\r\n%s", len(message), message)
}
