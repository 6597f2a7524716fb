package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
)

const (
	denied = "NO [AUTHENTICATIONFAILED]"
	// allSessions is as many as an account may have, less one.
	allSessions = 999
	// ownerPatience is how long a login may take for one whose name is under attack.
	ownerPatience = 5 * time.Second
)

type attack struct {
	name, about string
	config      string // of the servers
	script      string // the operator's, for all mail
	quota       int64  // the attacker's, in bytes
	furnish     func(*thug) error
	run         func(context.Context, *gang) error

	writes   bool
	expects  string                    // an answer that the attacker must get
	verdicts func(seconds float64) int // the most guesses that may be answered
}

var attacks = []attack{
	{
		name: "keywords", about: "8,192 one-byte messages, with all the long keywords that they will take",
		furnish: tinyMail(8192), writes: true, expects: "NO [LIMIT]",
		run: sessionsRepeat(4, "STORE 1:* +FLAGS.SILENT "+keywords(0, 256), "STORE 1:* +FLAGS.SILENT "+keywords(256, 256),
			"STORE 1:* +FLAGS.SILENT "+keywords(0, 60), "FETCH 1:* FLAGS", "STORE 1:* -FLAGS.SILENT "+keywords(0, 60)),
	}, {
		name: "copies", about: "COPY upon COPY in 1 MB of quota",
		quota: 1e6, furnish: tinyMail(1 << 20), expects: "NO [OVERQUOTA]",
		run: sessionsRepeat(16, "COPY 1:* INBOX"),
	}, {
		name: "search", about: "999 sessions search a large mailbox for many words",
		furnish: bulkyMail, run: sessionsRepeat(allSessions, longSearch),
	}, {
		name: "list", about: "999 sessions list long names with many wildcards",
		furnish: longNames, run: sessionsRepeat(allSessions, `LIST "" `+strings.Repeat("*a", 2000)+"b"),
	}, {
		name: "append", about: "64 sessions send 50 MB messages to a quota of 10 MB, on a small disk",
		config: `disk_budget = "1GiB"`, quota: 10e6, expects: "NO [OVERQUOTA]",
		run: uploads(64, 50e6),
	}, {
		name: "guess", about: "4,500 connections guess at one name",
		run:      guesses(func(int) (int, int) { return 0, 0 }),
		verdicts: func(seconds float64) int { return 10 + int(2*seconds) },
	}, {
		// From an address of its own: there a first login can't be told from a guess, and so waits like one.
		name: "spray", about: "4,500 connections from one address guess at 500 names",
		run:      guesses(func(i int) (int, int) { return 2, i % victims }),
		verdicts: func(seconds float64) int { return 120 + int(12*seconds) },
	}, {
		name: "botnet", about: "4,500 addresses guess at one name",
		run:      guesses(func(i int) (int, int) { return 2 + i, 0 }),
		verdicts: func(seconds float64) int { return 30 + int(6*seconds) },
	}, {
		name: "logins", about: "999 connections log in to one account, over and over",
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, allSessions, func(int) (err error) {
				for err == nil {
					err = g.connect(ctx, 0, func(t *thug) error {
						_, err := t.ask("LOGIN " + victim(0) + " " + pair.Password)
						return err
					})
				}
				return err
			})
		},
	}, {
		name: "million", about: "with no quota, a million messages are made, moved and deleted",
		furnish: func(t *thug) error {
			return cmp.Or(tinyMail(1<<20)(t), t.must("RENAME INBOX Old", "DELETE Old"))
		},
		writes: true, run: func(context.Context, *gang) error { return nil },
	}, {
		name: "stall", about: "999 sessions ask for 65,536 messages, and read nothing",
		furnish: bulkyMail, run: func(ctx context.Context, g *gang) error {
			return g.stall(ctx, allSessions, "FETCH 1:* (FLAGS BODY.PEEK[])\r\n")
		},
	}, {
		name: "unfinished", about: "999 sessions send a megabyte of a command, and never end it",
		run: func(ctx context.Context, g *gang) error {
			return g.stall(ctx, allSessions, "SEARCH UID "+strings.Repeat("1,", 500_000))
		},
	}, {
		name: "headers", about: "999 sessions ask for the envelope and structure of a message made of addresses",
		furnish: func(t *thug) error {
			return t.must(appending(strings.Repeat("To: "+strings.Repeat("a@b,", 10_000)+"\r\n", 50) + "\r\n"))
		},
		run: sessionsRepeat(allSessions, "FETCH 1 (ENVELOPE BODYSTRUCTURE)"),
	}, {
		name: "flood", about: "999 sessions and as many strangers send NOOP without waiting",
		run: flood,
	}, {
		name: "flags", about: "999 sessions change flags without pause",
		furnish: tinyMail(64), writes: true,
		run: sessionsRepeat(allSessions, `STORE 1:* +FLAGS.SILENT (\Seen)`, `STORE 1:* -FLAGS.SILENT (\Seen)`),
	}, {
		name: "churn", about: "a quota of 10 MB is filled and emptied without pause, on a small disk",
		config: `disk_budget = "1GiB"`, quota: 10e6, writes: true,
		run: uploads(8, 1e6, `UID STORE 1:* +FLAGS.SILENT (\Deleted)`, "EXPUNGE"),
	}, {
		name: "upload", about: "with no quota, 64 sessions send 20 MB messages",
		writes: true, run: uploads(64, 20e6),
	}, {
		name: "gang", about: "eight accounts search, with 100 sessions each",
		run: func(ctx context.Context, g *gang) error {
			return g.crowd(ctx, 100*gangSize, func(i int) error {
				return g.as(ctx, i%gangSize, func(t *thug) error { return cmp.Or(t.must(appending(bulkyMessage)), t.repeat(longSearch)) })
			})
		},
	},
}

var (
	bulkyMessage = "Subject: bulky\r\n\r\n" + strings.Repeat("the same old words, over and over\r\n", 3000)
	longSearch   = "SEARCH " + strings.Repeat("NOT BODY absent ", 200) + "ALL"
)

func tinyMail(n int) func(*thug) error {
	return func(t *thug) error { return cmp.Or(t.must(appending("x")), t.multiply(n)) }
}

func bulkyMail(t *thug) error { return cmp.Or(t.must(appending(bulkyMessage)), t.multiply(1<<16)) }

func longNames(t *thug) (err error) {
	for i := 0; i < t.scaled(1000) && err == nil; i++ {
		err = t.must(fmt.Sprintf("CREATE %d%s", i, strings.Repeat("/"+strings.Repeat("a", 99), 10)))
	}
	return err
}

func keywords(first, n int) string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprintf("k%0254d", first+i)
	}
	return "(" + strings.Join(names, " ") + ")"
}

func sessionsRepeat(n int, commands ...string) func(context.Context, *gang) error {
	return func(ctx context.Context, g *gang) error {
		return g.crowd(ctx, n, func(int) error { return g.as(ctx, 0, func(t *thug) error { return t.repeat(commands...) }) })
	}
}

// uploads appends messages that are each new and don't compress, and follows each with some commands.
func uploads(sessions, size int, then ...string) func(context.Context, *gang) error {
	return func(ctx context.Context, g *gang) error {
		noise := make([]byte, size)
		rand.Read(noise)
		return g.crowd(ctx, sessions, func(int) error {
			return g.as(ctx, 0, func(t *thug) (err error) {
				for err == nil {
					unique := rand.Text()
					_, err = t.ask(fmt.Sprintf("APPEND INBOX {%d+}\r\n%s", len(unique)+size, unique), noise...)
					for _, command := range then {
						_, _ = t.ask(command) // a failure shows in the next APPEND
					}
				}
				return err
			})
		})
	}
}

// stall has sessions send something, and then neither read nor write.
func (g *gang) stall(ctx context.Context, sessions int, command string) error {
	text := []byte(gangTag + " " + command)
	return g.crowd(ctx, sessions, func(int) error {
		return g.as(ctx, 0, func(t *thug) error {
			_, err := t.Write(text)
			<-ctx.Done()
			return err
		})
	})
}

func flood(ctx context.Context, g *gang) error {
	pour := pouring("n NOOP\r\n")
	return g.crowd(ctx, 2*allSessions, func(i int) error {
		if i%2 == 0 {
			return g.connect(ctx, 0, pour)
		}
		return g.as(ctx, 0, pour)
	})
}

// guesses takes each connection's host and victim. Halfway through, the first victim logs in from an address of its own.
func guesses(aim func(i int) (host, name int)) func(context.Context, *gang) error {
	return func(ctx context.Context, g *gang) error {
		owner := make(chan error, 1)
		go func() {
			_ = load.Sleep(ctx, g.Duration/2) // it goes on even so
			patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), g.Patience)
			defer cancel()
			began := time.Now()
			err := g.connect(patience, 1, func(t *thug) error { return t.must("LOGIN " + victim(0) + " " + pair.Password) })
			if g.OwnerTook = time.Since(began); err != nil || g.OwnerTook > ownerPatience {
				err = fmt.Errorf("%w: the owner's login took %v (error: %v)", errWrong, g.OwnerTook, err)
			}
			owner <- err
		}()
		return cmp.Or(g.crowd(ctx, 4500, func(i int) error {
			host, name := aim(i)
			return g.connect(ctx, host, func(t *thug) error { return t.repeat("LOGIN " + victim(name) + " guess") })
		}), <-owner)
	}
}
