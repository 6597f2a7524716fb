package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"strings"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// These came of a second attack, by somebody who had not written the defences (journal/checks/second-attack.md).
var moreAttacks = []attack{
	{
		name: "lurk", about: "9,999 strangers send most of a long command, and never end it",
		run: func(ctx context.Context, g *gang) error {
			text := []byte(gangTag + " ID (" + strings.Repeat(`"a" "`+strings.Repeat("b", 1000)+`" `, 29) + `"a" {30000+}` + "\r\n" + strings.Repeat("b", 29_000))
			return g.crowd(ctx, 9999, func(int) error {
				return g.connect(ctx, 2, func(t *thug) error {
					_, _ = t.Write(text) // it may be turned away
					<-ctx.Done()
					return nil
				})
			})
		},
	}, {
		name: "connects", about: "2,000 strangers connect, read the greeting and hang up, without pause",
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 2000, func(int) error {
				return g.persist(ctx, g.IMAP, 2, func(t *thug) error {
					_, err := t.in.ReadString('\n')
					return err
				})
			})
		},
	}, {
		name: "handshakes", about: "2,000 strangers begin TLS and hang up, without pause",
		run: func(ctx context.Context, g *gang) error {
			hello := clientHello()
			return g.crowd(ctx, 2000, func(int) error {
				return g.persist(ctx, g.IMAPS, 2, func(t *thug) error {
					_, _ = t.Write(hello) // the read fails too
					_, err := t.in.ReadByte()
					return err
				})
			})
		},
	}, {
		name: "pop3-flood", about: "2,000 strangers send POP3's CAPA without waiting",
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 2000, func(int) error {
				return g.connectTo(ctx, g.POP3, 2, pouring("CAPA\r\n"))
			})
		},
	}, {
		name: "pop3-lists", about: "POP3 sessions open an INBOX of two million messages",
		furnish: tinyMail(1 << 21), writes: true,
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 10, func(int) error {
				return g.connectTo(ctx, g.POP3, 0, func(t *thug) error {
					_, err := fmt.Fprintf(t, "USER %s\r\nPASS %s\r\nSTAT\r\n", attacker(0), pair.Password)
					<-ctx.Done()
					return err
				})
			})
		},
	}, {
		name: "sort", about: "999 sessions sort and thread messages with the longest keys",
		furnish: longKeys(1 << 14), run: sessionsRepeat(allSessions, threading, sorting),
	}, {
		name: "sort-million", about: "four sessions do the same with a million messages",
		furnish: longKeys(1 << 20), run: sessionsRepeat(4, sorting, threading), writes: true, expects: "NO [LIMIT]",
	}, {
		name: "threads", about: "999 sessions thread messages that each name 64 others, which are missing",
		furnish: func(t *thug) (err error) {
			for batch := 0; batch < t.scaled(64) && err == nil; batch++ {
				var command strings.Builder
				for i := range 1000 {
					var header strings.Builder
					for k := range 64 {
						fmt.Fprintf(&header, " <%d.%d.%d@x>", batch, i, k)
					}
					fmt.Fprintf(&command, " {%d+}\r\nReferences:%s\r\n\r\n", header.Len()+15, &header)
				}
				err = t.must("APPEND INBOX" + command.String())
			}
			return err
		},
		run: sessionsRepeat(allSessions, threading),
	}, {
		name: "catenate", about: "999 sessions have the server build 200 MB messages from one of 1 MB",
		furnish: func(t *thug) error { return t.must(appending(strings.Repeat(bulkyMessage, 10))) }, writes: true,
		run: sessionsRepeat(allSessions, "APPEND Drafts CATENATE ("+strings.Repeat(`URL "/INBOX/;UID=1" `, 199)+`URL "/INBOX/;UID=1")`),
	}, {
		name: "renames", about: "a tree of 5,000 folders with long names is renamed without pause",
		furnish: func(t *thug) (err error) {
			for i := 0; i < t.scaled(5000) && err == nil; i++ {
				err = t.must(fmt.Sprintf("CREATE a/%d%s", i, strings.Repeat("x", 1000)))
			}
			return err
		},
		writes: true, run: func(ctx context.Context, g *gang) error {
			_ = g.as(ctx, 0, func(t *thug) error { return t.repeat("RENAME a b", "RENAME b a") }) // until it is cut off
			return nil
		},
	}, {
		name: "names", about: "in 1 MB of quota, folders and subscriptions with long names come and go",
		quota: 1e6, writes: true, expects: "NO [OVERQUOTA]",
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 200, func(int) error {
				return g.as(ctx, 0, func(t *thug) (err error) {
					for err == nil {
						name := rand.Text() + strings.Repeat("x", 990)
						answer := "OK"
						for _, verb := range []string{"CREATE ", "SUBSCRIBE ", "UNSUBSCRIBE ", "DELETE "} {
							if answer == "OK" { // or there is no such folder
								answer, err = t.ask(verb + name)
							}
						}
					}
					return err
				})
			})
		},
	}, {
		name: "idlers", about: "998 sessions idle on a folder whose 65,536 messages keep changing",
		furnish: tinyMail(1 << 16), writes: true,
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, allSessions, func(i int) error {
				return g.as(ctx, 0, func(t *thug) error {
					if i == 0 {
						return t.repeat(`STORE 1:* +FLAGS.SILENT (\Seen)`, `STORE 1:* -FLAGS.SILENT (\Seen)`)
					}
					return t.repeat("IDLE")
				})
			})
		},
	}, {
		name: "sieve-flood", about: "2,000 strangers send ManageSieve's CAPABILITY without waiting",
		config: withSieve,
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 2000, func(int) error { return g.persist(ctx, g.Sieve, 2, pouring("CAPABILITY\r\n")) })
		},
	}, {
		name: "sieve-uploads", about: "16 sessions store scripts of a megabyte without pause",
		config: withSieve, writes: true,
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 16, func(int) error {
				return g.editing(ctx, func(t *thug) (err error) {
					for noise := make([]byte, 700_000); err == nil; {
						rand.Read(noise)
						err = t.manage(putting("#" + base64.StdEncoding.EncodeToString(noise) + "\r\n"))
					}
					return err
				})
			})
		},
	}, {
		name: "sieve-runs", about: "200 deliveries at once meet a script that takes seconds",
		config: withSieve, writes: true, // the MTA's hanging up stops no delivery
		run: func(ctx context.Context, g *gang) error {
			script := `require ["body", "regex"];` + strings.Repeat(`if body :raw :regex "(0|1)*0(0|1){100}c" { stop; }`, 100)
			if err := g.install(ctx, script); err != nil {
				return err
			}
			var body []byte // it never repeats itself, or the match would be quick
			for i := range 1024 {
				body = fmt.Appendf(body, "%010b", i)
			}
			body = append(body, "\r\n"...)
			return g.crowd(ctx, 200, func(int) error {
				return g.connectTo(ctx, g.LMTP, 0, func(t *thug) error {
					go io.Copy(io.Discard, t.Conn)
					_, err := fmt.Fprint(t, "LHLO mta\r\n")
					for err == nil {
						_, err = fmt.Fprintf(t, "MAIL FROM:<>\r\nRCPT TO:<%s>\r\nDATA\r\nSubject: %s\r\n\r\n%s.\r\n", attacker(0), rand.Text(), body)
						err = cmp.Or(err, load.Sleep(ctx, g.Duration/2))
					}
					return err
				})
			})
		},
	},
}

func longKeys(n int) func(*thug) error {
	var references string
	for i := range 64 {
		references += fmt.Sprintf(" <%d@x>", i)
	}
	long := strings.Repeat("x", 300)
	header := fmt.Sprintf("Subject: %s\r\nFrom: %[1]s <%[1]s@x>\r\nTo: %[1]s <%[1]s@x>\r\nCc: %[1]s@x\r\nReferences:%s\r\n\r\n", long, references)
	return func(t *thug) error { return cmp.Or(t.must(appending(header)), t.multiply(n)) }
}

const threading, sorting = "THREAD REFERENCES UTF-8 ALL", "SORT (SUBJECT FROM TO CC DISPLAYFROM DISPLAYTO) UTF-8 ALL"

// clientHello returns the first bytes of a handshake. Sending them again and again costs the attacker nothing.
func clientHello() []byte {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	go tls.Client(ours, &tls.Config{InsecureSkipVerify: true}).Handshake()
	hello := make([]byte, 16<<10)
	n, _ := theirs.Read(hello) // a pipe fails only once it is closed
	return hello[:n]
}

// persist connects again whenever the connection ends, as when the server has too many strangers and sends it away.
func (g *gang) persist(ctx context.Context, address string, host int, f func(*thug) error) (err error) {
	for err == nil {
		err = g.connectTo(ctx, address, host, func(t *thug) error {
			_ = f(t)
			return t.Conn.(*net.TCPConn).SetLinger(0) // or the attacker would run out of ports
		})
	}
	return err
}

const withSieve = "sieve.max_redirects = 0"

// editing calls f with a ManageSieve session.
func (g *gang) editing(ctx context.Context, f func(*thug) error) error {
	return g.connectTo(ctx, g.Sieve, 0, func(t *thug) error {
		login := base64.StdEncoding.EncodeToString([]byte("\x00" + attacker(0) + "\x00" + pair.Password))
		if err := cmp.Or(t.manage(""), t.manage(`AUTHENTICATE "PLAIN" "`+login+`"`)); err != nil { // the first reads the greeting
			return err
		}
		return f(t)
	})
}

// manage sends a ManageSieve command that has to succeed.
func (t *thug) manage(command string) error {
	_, err := fmt.Fprint(t, command, "\r\n")
	line := `"`
	for err == nil && strings.HasPrefix(line, `"`) {
		line, err = t.in.ReadString('\n')
	}
	if err == nil && !strings.HasPrefix(line, "OK") {
		err = fmt.Errorf("%.40s: %s", command, line)
	}
	return err
}

func putting(script string) string {
	return fmt.Sprintf("PUTSCRIPT \"s\" {%d+}\r\n%s", len(script), script)
}

// pouring sends a command over and over, without waiting for the answers.
func pouring(command string) func(*thug) error {
	commands := []byte(strings.Repeat(command, 1000))
	return func(t *thug) (err error) {
		go io.Copy(io.Discard, t.Conn)
		for err == nil {
			_, err = t.Write(commands)
		}
		return err
	}
}
