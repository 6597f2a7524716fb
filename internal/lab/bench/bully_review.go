package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/textproto"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
)

// mtaConnections is Postfix's default, for all accounts.
const mtaConnections = 20

// These came of the review, which found limits that held for each account but not for the sum, or by the count but not by the clock.
var reviewAttacks = []attack{
	{
		name: "sieve-crowd", about: "a stranger sends messages of 8 MB to 50 recipients each, under an operator's script that reads the body",
		script: `require "body"; if body :contains "You have won" { stop; }`, writes: true,
		run: func(ctx context.Context, g *gang) error {
			text := "\r\n" + strings.Repeat(strings.Repeat("x", 62)+"\r\n", 8<<20/64)
			return g.crowd(ctx, mtaConnections, func(i int) error {
				var to []string
				for k := range g.scaled(50) {
					to = append(to, victim((50*i+k)%victims))
				}
				return g.mailing(ctx, func(t *thug) error { return t.mailRepeatedly(text, to...) })
			})
		},
	}, {
		name: "sieve-clock", about: "20 deliveries meet a script whose steps take far longer than they seem to",
		config: withSieve, writes: true,
		run: func(ctx context.Context, g *gang) error {
			script := `require ["body", "regex", "variables"];` + strings.Repeat(`if anyof(body :raw "x", body :content "y" "x") { stop; }`, 3000) +
				`set "p" "[` + strings.Repeat("--\ufffc", 800) + `]";` + strings.Repeat(`if string :regex "" "${p}" { stop; }`, 100)
			if err := g.install(ctx, script); err != nil {
				return err
			}
			text := strings.Repeat("X: y\r\n", 100_000) + "\r\n"
			var held atomic.Int64
			err := g.crowd(ctx, mtaConnections, func(int) error {
				return g.mailing(ctx, func(t *thug) error {
					held.Add(1)
					if err := t.mail(text, attacker(0)); err != nil {
						return err
					}
					held.Add(-1)
					return t.mailRepeatedly(text, attacker(0))
				})
			})
			if err == nil && held.Load() > 1 {
				err = fmt.Errorf("%w: one account held %d of the MTA's connections throughout", errWrong, held.Load())
			}
			return err
		},
	}, {
		name: "forwards", about: "an account with a quota of 10 MB redirects all its mail, and the relay is down",
		config: "disk_budget = \"1GiB\"\nsieve.relay = \"127.0.0.1:1\"", quota: 10e6, writes: true, expects: "NO [OVERQUOTA]",
		run: func(ctx context.Context, g *gang) error {
			if err := g.install(ctx, `redirect "nobody@example.net";`); err != nil {
				return err
			}
			text := "\r\n" + strings.Repeat(strings.Repeat("x", 62)+"\r\n", 4<<20/64)
			return g.crowd(ctx, 4, func(int) error {
				return g.mailing(ctx, func(t *thug) error { return t.mailRepeatedly(text, attacker(0)) })
			})
		},
	}, {
		name: "deaf", about: "6,000 strangers ask for more than they read, where 2,000 connections are allowed",
		config: "imap.max_connections = 2000",
		run: func(ctx context.Context, g *gang) error {
			commands, strangers := []byte(strings.Repeat("a CAPABILITY\r\n", 500)), g.scaled(6000)
			return g.crowd(ctx, 6000, func(i int) error {
				if err := load.Sleep(ctx, g.Duration*time.Duration(i)/time.Duration(strangers)); err != nil {
					return err
				}
				conn, err := deafDialer.DialContext(ctx, "tcp", g.IMAP)
				if err != nil {
					return err
				}
				defer conn.Close()
				_, _ = conn.Write(commands) // it may be turned away
				<-ctx.Done()
				return nil
			})
		},
	},
}

// deafDialer has a small window, and the segments of a distant client. So a few kilobytes of commands fill the server's buffer.
var deafDialer = net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 3)}, Control: func(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { // without these the attack is only weaker
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536)
	})
}}

// install makes a script the attacker's active one.
func (g *gang) install(ctx context.Context, script string) error {
	return g.editing(ctx, func(t *thug) error { return cmp.Or(t.manage(putting(script)), t.manage(`SETACTIVE "s"`)) })
}

// mailing calls f with an MTA's connection.
func (g *gang) mailing(ctx context.Context, f func(*thug) error) error {
	return g.connectTo(ctx, g.LMTP, 0, func(t *thug) error {
		if err := t.dialogue("LHLO mta\r\n", 2); err != nil { // the first reply is the greeting
			return err
		}
		return f(t)
	})
}

// dialogue sends LMTP commands that have to succeed, and reads so many replies.
func (t *thug) dialogue(commands string, replies int) error {
	_, err := fmt.Fprint(t, commands)
	for ; err == nil && replies > 0; replies-- {
		var code int
		var text string
		if code, text, err = textproto.NewReader(t.in).ReadResponse(0); code >= 400 {
			err = fmt.Errorf("%.40q: %d %s", commands, code, text)
		}
	}
	return err
}

// lmtpAnswers gives the replies that an attacker may get the names of their like in IMAP.
var lmtpAnswers = map[string]string{"250 2.0.0": "OK", "451 4.2.1": "NO [LIMIT]", "452 4.2.2": "NO [OVERQUOTA]"}

// mail sends a new message that ends in a text, and counts the answers.
func (t *thug) mail(text string, to ...string) error {
	if err := t.dialogue("MAIL FROM:<>\r\nRCPT TO:<"+strings.Join(to, ">\r\nRCPT TO:<")+">\r\nDATA\r\n", len(to)+2); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(t, "Subject: %s\r\n%s.\r\n", rand.Text(), text); err != nil {
		return err
	}
	for range to {
		line, err := t.in.ReadString('\n')
		if err != nil {
			return err
		}
		code := fmt.Sprintf("%.9s", line)
		t.mu.Lock()
		t.Answers[cmp.Or(lmtpAnswers[code], code)]++
		t.mu.Unlock()
	}
	return nil
}

func (t *thug) mailRepeatedly(text string, to ...string) (err error) {
	for err == nil {
		err = t.mail(text, to...)
	}
	return err
}
