package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"

	"twinbox.dev/twinbox/internal/lab/pair"
)

// These came of a second attack, by somebody who had not written the defences (journal/second-attack.md).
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
		name: "pop3-flood", about: "2,000 strangers send POP3's CAPA without waiting",
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 2000, func(int) error {
				return g.connectTo(ctx, g.rig.pair.A.POP3, 2, pouring("CAPA\r\n"))
			})
		},
	}, {
		name: "pop3-lists", about: "POP3 sessions open an INBOX of two million messages",
		furnish: tinyMail(1 << 21), writes: true,
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 10, func(int) error {
				return g.connectTo(ctx, g.rig.pair.A.POP3, 0, func(t *thug) error {
					_, err := fmt.Fprintf(t, "USER %s\r\nPASS %s\r\nSTAT\r\n", attacker(0), pair.Password)
					<-ctx.Done()
					return err
				})
			})
		},
	}, {
		name: "sort", about: "999 sessions sort and thread messages with the longest keys",
		furnish: func(t *thug) error {
			var references string
			for i := range 64 {
				references += fmt.Sprintf(" <%d@x>", i)
			}
			long := strings.Repeat("x", 300)
			header := fmt.Sprintf("Subject: %s\r\nFrom: %[1]s <%[1]s@x>\r\nTo: %[1]s <%[1]s@x>\r\nCc: %[1]s@x\r\nReferences:%s\r\n\r\n", long, references)
			return cmp.Or(t.must(appending(header)), t.multiply(1<<14))
		},
		run: sessionsRepeat(allSessions, "THREAD REFERENCES UTF-8 ALL", "SORT (SUBJECT FROM TO CC DISPLAYFROM DISPLAYTO) UTF-8 ALL"),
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
		run: sessionsRepeat(allSessions, "THREAD REFERENCES UTF-8 ALL"),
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
		quota: 1e6, writes: true,
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 200, func(int) error {
				return g.as(ctx, 0, func(t *thug) (err error) {
					for err == nil {
						name := rand.Text() + strings.Repeat("x", 990)
						for _, verb := range []string{"CREATE ", "SUBSCRIBE ", "UNSUBSCRIBE ", "DELETE "} {
							_, err = t.ask(verb + name)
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
	},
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
