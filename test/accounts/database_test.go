package accounts_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/emersion/go-sasl"

	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// site is a lone pair whose sides each have their own copy of a database.
type site struct {
	*pair.Pair
	t  *testing.T
	db *database
}

var first = person{id: 1, name: "first@x", password: "first"}

// startSite asks the database every refresh. With a long one, only a client's own question can bring a change.
func startSite(t *testing.T, kind string, ids bool, refresh string, people ...person) site {
	s := newSite(t, kind, ids, people...)
	s.start(refresh, s.db.settings, "")
	return s
}

// newSite starts only the database.
func newSite(t *testing.T, kind string, ids bool, people ...person) site {
	s := site{Pair: pairtest.New(t, pair.Options{}), t: t}
	s.db = kinds[kind](t, s.A.IMAPS, ids)
	for _, p := range people {
		s.db.put(p)
	}
	return s
}

// start takes the database's settings, and more keys for the servers.
// The lease outlasts a stall of the machine, as some commands refuse to work on a pair that is apart.
func (s site) start(refresh, database, config string) {
	t, settings := s.t, filepath.Join(s.t.TempDir(), "database.toml")
	write(t, settings, fmt.Sprintf("refresh = %q\n%s", refresh, database))
	for _, side := range s.Servers() {
		write(t, copyOf(side), "")
		must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q\npeer.lease = '4s'\nlogin.max_failures = 100\n%s", copyOf(side), settings, config)))
	}
	must.Succeed(t, s.Start(t.Context()))
	s.awaitCalm()
}

func copyOf(s *pair.Server) string { return filepath.Join(s.Dir, "passwd") }

// deliver returns the code of the last reply, or 0 if there was none.
func deliver(s *pair.Server, to string) int {
	c, err := client.DialLMTP(s.LMTP, patience)
	if err == nil {
		defer c.Close()
		err = c.Deliver("s@sender.test", to, []byte("Subject: "+rand.Text()+"\r\n\r\n"))
	}
	if err == nil {
		return 250
	}
	reply, _ := errors.AsType[client.Reply](err)
	return reply.Code
}

// answers delivers a message on each side.
func (s site) answers(to string, want int) {
	s.t.Helper()
	for _, side := range s.Servers() {
		if got := deliver(side, to); got != want {
			s.t.Errorf("side %v answers %d for %s, want %d", side.Side, got, to, want)
		}
	}
}

// comesToAnswer is for a code that takes no mail. Until then nothing may bounce.
func (s site) comesToAnswer(to string, want int) {
	s.t.Helper()
	for _, side := range s.Servers() {
		must.Await(s.t, fmt.Sprintf("side %v answers %d for %s", side.Side, want, to), func() bool {
			got := deliver(side, to)
			if got >= 500 && got != want {
				s.t.Fatalf("side %v answers %d for %s", side.Side, got, to)
			}
			return got == want
		})
	}
}

func (s site) has(user, password string, want int) {
	s.t.Helper()
	for _, side := range s.Servers() {
		if got, n := login(side, user, password); got != accepted || n != want {
			s.t.Errorf("side %v answers %s to %s, with %d messages; want %d", side.Side, got, user, n, want)
		}
	}
}

func (s site) try(side *pair.Server, line string) (string, error) {
	out, err := exec.Command(pairtest.Program(s.t), append(strings.Fields(line), "--config", side.ConfigFile)...).CombinedOutput()
	return string(out), err
}

func (s site) run(side *pair.Server, line string) string {
	s.t.Helper()
	out, err := s.try(side, line)
	if err != nil {
		s.t.Fatalf("%s: %v: %s", line, err, out)
	}
	return out
}

// awaitStatus returns once the status of both sides has some words.
func (s site) awaitStatus(words string) {
	s.t.Helper()
	for _, side := range s.Servers() {
		must.Eventually(s.t, func() error {
			out, _ := s.try(side, "status")
			for line := range strings.Lines(out) {
				if strings.Contains(line, fmt.Sprintf("side %v: ", side.Side)) && strings.Contains(line, words) {
					return nil
				}
			}
			return fmt.Errorf("status doesn't say %q of side %v:\n%s", words, side.Side, out)
		})
	}
}

// awaitCalm returns once both sides have first@x, and find nothing wrong with their accounts.
func (s site) awaitCalm() {
	s.t.Helper()
	for _, side := range s.Servers() {
		must.Eventually(s.t, func() error {
			list, _ := s.try(side, "account list")
			out, _ := s.try(side, "status --json")
			if !strings.Contains(list, first.name) || !strings.Contains(out, `"state":"linked"`) || strings.Contains(out, `"what":`) {
				return fmt.Errorf("side %v has\n%s%s", side.Side, list, out)
			}
			return nil
		})
	}
}

func forEachKind(t *testing.T, test func(t *testing.T, kind string)) {
	t.Parallel()
	for kind := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

func TestAChangeInTheDatabaseCountsAtOnce(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind string) {
		s := startSite(t, kind, false, "1h", first, person{id: 2, name: "Full@x", password: "f", quota: 10}, person{id: 3, name: "off@x", password: "o", disabled: true})
		if out := s.run(s.A, "config check"); !strings.Contains(out, "the database lists 3 accounts") {
			t.Errorf("config check says: %s", out)
		}
		s.answers("full@x", 452)
		s.answers("off@x", 250)
		logsIn(t, s.A, "off@x", "o", refused)
		for _, unknown := range []string{"nobody@x", "away@x", "fírst@x", "😀@x", `a'or'1'='1@x`, "f%@x"} {
			s.answers(unknown, 550)
		}

		ann := person{id: 4, name: "ann@x", password: "a", alias: "info@x"}
		s.db.put(ann)
		s.answers("Info+Lists@x", 250)
		s.answers("ann@x", 250)
		s.has("ann@x", "a", 4)
		logsIn(t, s.B, "info@x", "a", refused)

		ann.password = "new"
		s.db.put(ann)
		s.has("ann@x", "new", 4)
		logsIn(t, s.B, "ann@x", "a", refused)
		if out, err := s.try(s.A, "account accept ann@x"); err == nil {
			t.Errorf("accepted an owner who isn't new: %s", out)
		}
	})
}

func TestTheDatabaseHangsAndDiesUnderLoad(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind string) {
		s := startSite(t, kind, false, "100ms", first, person{id: 2, name: "ann+x@x", password: "a", alias: "info@x"})
		s.has(first.name, first.password, 0)

		var acknowledged, unanswered, logins atomic.Int64
		load, stop := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stop()
		// Side a is killed, so its clients may be cut off. None may ever be refused.
		for _, side := range s.Servers() {
			for _, to := range []string{first.name, "first+Lists@x", "ann+x@x", "info@x"} {
				clients.Go(func() {
					for ; load.Err() == nil; time.Sleep(10 * time.Millisecond) {
						switch code := deliver(side, to); {
						case code != 250 && (code != 0 || side != s.A):
							t.Errorf("side %v answers %d for %s", side.Side, code, to)
						case code == 250 && to[0] == 'f':
							acknowledged.Add(1)
						case to[0] == 'f':
							unanswered.Add(1)
						}
					}
				})
			}
			clients.Go(func() {
				for ; load.Err() == nil; time.Sleep(20 * time.Millisecond) {
					if got, _ := login(side, first.name, first.password); got == refused || got == tryAgain || got != accepted && side != s.A {
						t.Errorf("side %v answers %s to a login", side.Side, got)
					}
					logins.Add(1)
				}
			})
		}
		loadGoesOn := func() {
			mail, sessions := acknowledged.Load(), logins.Load()
			must.Await(t, "the load goes on", func() bool { return acknowledged.Load() > mail+40 && logins.Load() > sessions+6 })
		}

		loadGoesOn()
		s.db.signal(syscall.SIGSTOP)
		s.answers("nobody@x", 451)
		loadGoesOn()
		s.db.signal(syscall.SIGCONT)
		s.comesToAnswer("nobody@x", 550)

		s.db.kill()
		s.answers("nobody@x", 451)
		s.awaitStatus("the database can't be read")
		s.A.Kill()
		loadGoesOn()
		must.Succeed(t, errors.Join(s.A.Start(), s.A.WaitReady(t.Context())))
		loadGoesOn()
		s.answers("nobody@x", 451)
		logsIn(t, s.A, first.name, first.password, accepted)
		logsIn(t, s.A, first.name, "wrong", refused)

		s.db.start()
		s.comesToAnswer("nobody@x", 550)
		loadGoesOn()
		stop()
		clients.Wait()
		s.awaitCalm()
		for _, side := range s.Servers() {
			if _, n := login(side, first.name, first.password); int64(n) < acknowledged.Load() || int64(n) > acknowledged.Load()+unanswered.Load() {
				t.Errorf("side %v has %d messages, of %d acknowledged and %d unanswered", side.Side, n, acknowledged.Load(), unanswered.Load())
			}
		}
		t.Logf("%d deliveries for one account, and %d logins", acknowledged.Load(), logins.Load())
	})
}

func TestAWrongAnswerBouncesAndErasesNothing(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a", alias: "info@x"}
	s := startSite(t, "mariadb", false, "100ms", first, ann)
	s.answers("ann@x", 250)
	session := must.Get(authenticate(t, s.B, sasl.NewPlainClient("", "ann@x", "a")))(t)

	s.db.delete(ann.id)
	s.awaitStatus("ann@x: no longer in the database")
	s.answers("ann@x", 451)
	s.answers("info@x", 451)
	logsIn(t, s.A, "ann@x", "a", tryAgain)
	awaitEnd(t, session)

	s.db.delete(first.id)
	s.awaitStatus("lists no account at all")
	s.answers("first@x", 250)
	s.answers("nobody@x", 451)

	ann.alias = ""
	s.db.put(first)
	s.db.put(ann)
	s.awaitCalm()
	s.has("ann@x", "a", 2)
	s.answers("info@x", 451)

	// Without ids, only a command can say whether a name that comes back is the same person.
	s.db.delete(ann.id)
	s.run(s.A, "account remove ann@x")
	s.comesToAnswer("ann@x", 550)
	s.db.put(ann)
	s.answers("ann@x", 451)
	s.awaitStatus("twinbox account accept")
	s.run(s.B, "account accept ann@x")
	s.awaitCalm()
	s.has("ann@x", "a", 0)
}

func validity(t *testing.T, s *pair.Server, user, password string) uint32 {
	t.Helper()
	c := must.Get(authenticate(t, s, sasl.NewPlainClient("", user, password)))(t)
	return must.Get(c.Select("INBOX", nil).Wait())(t).UIDValidity
}

func TestARenameKeepsTheMailAndAReusedAddressDoesNot(t *testing.T) {
	forEachKind(t, func(t *testing.T, kind string) {
		ann := person{id: 2, name: "ann@x", password: "a"}
		s := startSite(t, kind, true, "100ms", first, ann)
		s.answers("ann@x", 250)
		before := validity(t, s.A, "ann@x", "a")
		s.run(s.A, "account add help@x --members ann@x")

		renameRow := func(name string) {
			old := ann.name
			ann.name = name
			s.db.put(ann)
			s.awaitStatus("twinbox account rename OLD NEW")
			s.answers(name, 451)
			s.answers(old, 451)
		}
		renameRow("anna@x")
		s.run(s.A, "account rename ann@x anna@x")
		s.awaitCalm()
		renameRow("anne@x")
		s.B.Kill() // it hears of the command later, as if it had died just after it was asked
		must.Succeed(t, roster.Files{Accounts: copyOf(s.A), Memory: s.A.Witness}.Rename("anna@x", "anne@x"))
		must.Succeed(t, s.B.Start())
		s.awaitCalm()
		s.answers("anne@x", 250)
		s.answers("ann@x", 550)
		s.has("anne@x", "a", 4)
		s.has("help@x*anne@x", "a", 0)
		if after := validity(t, s.B, "anne@x", "a"); after != before {
			t.Errorf("the rename has changed UIDVALIDITY from %d to %d", before, after)
		}

		// The old name goes to somebody else, and then to a third.
		for _, id := range []int{3, 4} {
			if id > 3 {
				s.db.delete(id - 1)
			}
			s.db.put(person{id: id, name: "ann@x", password: "n"})
			s.awaitStatus("twinbox account accept")
			s.answers("ann@x", 451)
			logsIn(t, s.B, "ann@x", "n", tryAgain)
			s.run(s.B, "account accept ann@x")
			s.awaitCalm()
			s.answers("ann@x", 250)
			s.has("ann@x", "n", 2)
			now := validity(t, s.A, "ann@x", "n")
			if now <= before {
				t.Errorf("a new owner has UIDVALIDITY %d, after %d", now, before)
			}
			before = now
		}
		logsIn(t, s.A, "help@x*ann@x", "n", refused)

		s.db.delete(ann.id)
		ann.id = 5
		s.db.put(ann)
		s.awaitStatus("anne@x: has another id")
		s.run(s.A, "account accept anne@x --keep-mail")
		s.awaitCalm()
		s.has("anne@x", "a", 4)
	})
}

func TestANewMachineTakesItsPeersCopyWhileTheDatabaseIsAway(t *testing.T) {
	t.Parallel()
	ann := person{id: 2, name: "ann@x", password: "a"}
	s := startSite(t, "postgres", true, "100ms", first, ann)
	s.answers("ann@x", 250)
	s.run(s.A, "account rename ann@x anne@x")
	ann.name = "anne@x"
	s.db.put(ann)
	s.awaitCalm()

	s.db.kill()
	s.replaceB("")
	must.Await(t, "the new side has the mail", func() bool {
		_, n := login(s.B, "anne@x", "a")
		return n == 2
	})
	s.answers("first@x", 250)
	s.db.start()
	s.awaitCalm()
	s.has("anne@x", "a", 2)
}
