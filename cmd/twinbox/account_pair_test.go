package main

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

// twoFiles is a pair whose sides each have their own account file, as on two machines.
type twoFiles struct {
	*pair.Pair
	t *testing.T
}

const firstLine = "first@x:{PLAIN}first\n"

// newTwoFiles starts no server.
func newTwoFiles(t *testing.T, config string) twoFiles {
	p := twoFiles{pairtest.New(t, pair.Options{}), t}
	for _, s := range p.Servers() {
		p.configure(s, config)
		p.write(s, firstLine)
	}
	return p
}

func startTwoFiles(t *testing.T, config string) twoFiles {
	p := newTwoFiles(t, config)
	p.start(p.A, p.B)
	return p
}

func (p twoFiles) file(s *pair.Server) string { return filepath.Join(s.Dir, "passwd") }

func (p twoFiles) configure(s *pair.Server, config string) {
	must.Succeed(p.t, s.Configure(fmt.Sprintf("accounts = %q\n%s", p.file(s), config)))
}

func (p twoFiles) write(s *pair.Server, text string) {
	must.Succeed(p.t, errors.Join(os.WriteFile(p.file(s)+".new", []byte(text), 0o600), os.Rename(p.file(s)+".new", p.file(s))))
}

// start returns once the pair has caught up.
func (p twoFiles) start(servers ...*pair.Server) {
	p.t.Helper()
	for _, s := range servers {
		must.Succeed(p.t, s.Start())
	}
	awaitStatus(p.t, p.A, "the pair has caught up", func(p status.Pair) bool {
		return p.State == status.Linked && p.Sides[0].Error+p.Sides[1].Error == "" && p.Sides[0].Ready && p.Sides[1].Ready
	})
	for _, s := range p.Servers() {
		must.Await(p.t, "the side has heard its peer's names", func() bool {
			names, _ := os.ReadFile(s.Witness + ".names")
			return strings.HasPrefix(string(names), "#compared")
		})
	}
}

// account runs a command that must succeed.
func (p twoFiles) account(s *pair.Server, password, line string) string {
	p.t.Helper()
	args := strings.Fields("account " + line)
	if password != "" {
		args = append(args, "--scheme", "SSHA")
	}
	return succeeds(p.t, password+"\n", append(args, "--config", s.ConfigFile)...)
}

// unasked runs a command without the check for the peer. So it goes if the link breaks just after that, or on a side with 1.0.0.
func (p twoFiles) unasked(s *pair.Server, password, line string) {
	p.t.Helper()
	p.account(&pair.Server{ConfigFile: os.DevNull}, password, line+" --file "+p.file(s))
}

// eraseUnasked is unasked, to erase the account that was removed first.
func (p twoFiles) eraseUnasked(s *pair.Server) {
	files := roster.Files{Accounts: p.file(s), Memory: s.Witness}
	must.Succeed(p.t, files.Erase(must.Get(files.Removed())(p.t)[0]))
}

// answers delivers a message, and checks the code of the last reply.
func answers(t *testing.T, s *pair.Server, to string, want int) {
	t.Helper()
	err := deliver(s.LMTP, to, rand.Text())
	if reply, _ := err.(client.Reply); reply.Code != want && (err != nil || want != 250) {
		t.Errorf("side %v answers %v for %s, want %d", s.Side, err, to, want)
	}
}

func awaitAnswer(t *testing.T, s *pair.Server, to string, want int) {
	t.Helper()
	must.Await(t, fmt.Sprintf("side %v answers %d for %s", s.Side, want, to), func() bool {
		err := deliver(s.LMTP, to, rand.Text())
		reply, _ := err.(client.Reply)
		return reply.Code == want || err == nil && want == 250
	})
}

func (p twoFiles) awaitWarning(s *pair.Server, words string) {
	p.t.Helper()
	awaitStatus(p.t, s, "status warns of "+words, func(p status.Pair) bool {
		return p.Health == status.Warning && slices.ContainsFunc(p.Problems, func(x status.Problem) bool { return strings.Contains(x.Text, words) })
	})
}

// session opens an inbox, and returns its UIDVALIDITY.
func session(t *testing.T, s *pair.Server, user, password string) (*client.IMAP, uint32) {
	t.Helper()
	c := must.Get(client.DialIMAP(s.IMAP, patience))(t)
	t.Cleanup(func() { c.Close() })
	must.Succeed(t, c.Login(user, password))
	return c, must.Get(c.Do("SELECT INBOX"))(t).Folder().UIDValidity
}

func ended(c *client.IMAP) bool {
	_, err := c.Do("NOOP")
	return err != nil
}

func TestANameThatOnlyThePeerKnowsIsNeverBounced(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	answers(t, p.B, "nobody@x", 451) // it has never heard the peer's names
	p.start(p.A)

	p.write(p.A, firstLine+"ann@x:{PLAIN}a\n")
	answers(t, p.B, "ann@x", 451)
	answers(t, p.B, "ann+Lists@x", 451)
	answers(t, p.B, "nobody@x", 550)
	p.awaitWarning(p.A, "side b: 1 account: missing")
	expect(t, p.A, "status", 1, "side b: ann@x: missing")

	p.A.Kill()
	p.B.Kill()
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	answers(t, p.B, "ann@x", 451)
	answers(t, p.B, "nobody@x", 451) // the peer may have been given it since

	p.start(p.A)
	awaitAnswer(t, p.B, "nobody@x", 550)
	p.write(p.B, firstLine+"ann@x:{PLAIN}other\n")
	answers(t, p.B, "ann@x", 250)
	p.awaitWarning(p.A, "not the same in the two sides' account files")
	p.account(p.B, "a", "passwd ann@x")
	awaitCalm(t, p.Pair)
}

func TestAMissingLineErasesNothing(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, `keep_removed = "1ms"`)
	answers(t, p.A, "first@x", 250)
	for _, s := range p.Servers() {
		p.write(s, "other@x:{PLAIN}o\n")
	}
	p.awaitWarning(p.A, "side a: 1 account: missing")
	// Once this has been erased by the clock, so would the other have been.
	p.account(p.A, "", "remove other@x")
	must.Await(t, "the removed account is erased", func() bool { return strings.Contains(p.account(p.B, "", "list --removed"), "other@x  erased") })
	for _, s := range p.Servers() {
		answers(t, s, "first@x", 451)
	}

	p.account(p.B, "again", "add first@x")
	if got := inbox(p.A.IMAP, "first@x", "again"); got != 1 {
		t.Errorf("the account has %d messages, want 1", got)
	}
	awaitCalm(t, p.Pair)

	p.write(p.A, "first@x:{PLAIN}again::::::key=first@x*7\n")
	p.awaitWarning(p.A, "a key= that no command gave")
	answers(t, p.A, "first@x", 451)
	p.write(p.A, "# nobody\n")
	p.account(p.A, "", "remove first@x")
	answers(t, p.B, "first@x", 550)
}

func TestAccountCommandsChangeBothSidesOrSayWhichNot(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	for _, s := range p.Servers() { // in turn, with no server
		if out := p.account(s, "a", "add ann@x"); !strings.Contains(out, "could not reach side") {
			t.Errorf("add says %q", out)
		}
	}
	// Each side has salted the password differently. Agreeing on one of the two ends no session.
	p.start(p.A, p.B)
	early, _ := session(t, p.A, "ann@x", "a")
	awaitCalm(t, p.Pair)

	for _, s := range p.Servers() { // in turn, while linked
		if out := p.account(s, "b", "add bob@x --quota 1MiB"); out != "" {
			t.Errorf("add says %q", out)
		}
		answers(t, p.B, "bob@x", 250)
	}
	expect(t, p.B, "account list bob@x", 0, "quota 1MiB")
	p.account(p.A, "c", "add cy@x")
	again := command(t, "account", "add", "cy@x", "--config", p.B.ConfigFile)
	if again.Stdin = strings.NewReader("somebody else's\n"); again.Run() == nil {
		t.Error("a name was given to a second person")
	}
	p.account(p.A, "", "remove cy@x")
	p.account(p.B, "", "remove cy@x")
	expect(t, p.B, "account remove cy@x", 1, "no such account")
	if ended(early) {
		t.Error("a session was ended, though its password is the same")
	}

	text := must.Get(os.ReadFile(p.file(p.B)))(t)
	must.Succeed(t, os.Remove(p.file(p.B)))
	if out := p.account(p.A, "e", "add eve@x"); !strings.Contains(out, "could not reach or change side b") {
		t.Errorf("with no file on side b, add says %q", out)
	}
	answers(t, p.B, "bob@x", 250)
	p.write(p.B, string(text))
	must.Await(t, "side b follows", func() bool { return inbox(p.B.IMAP, "eve@x", "e") == 0 })

	must.Succeed(t, p.B.Stop())
	for password, line := range map[string]string{"new": "passwd ann@x", "": "remove bob@x", "d": "add dee@x"} {
		if out := p.account(p.A, password, line); !strings.Contains(out, "could not reach or change side b") {
			t.Errorf("%s says %q", line, out)
		}
	}
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	if old, gone := inbox(p.B.IMAP, "ann@x", "a"), inbox(p.B.IMAP, "bob@x", "b"); old != -1 || gone != -1 {
		t.Errorf("the side that was away let in an old password (%d), or a removed account (%d)", old, gone)
	}
	must.Await(t, "it has the new password, and the new account", func() bool {
		return inbox(p.B.IMAP, "ann@x", "new") == 0 && inbox(p.B.IMAP, "dee@x", "d") == 0
	})
	awaitCalm(t, p.Pair)
}

func TestANewOwnerOfANameInheritsNothing(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "old", "add ann@x")
	p.account(p.A, "", "add help@x --members ann@x")
	answers(t, p.A, "ann@x", 250)
	sessions := func(password string) (all []*client.IMAP) {
		for _, s := range p.Servers() {
			for _, user := range []string{"ann@x", "help@x*ann@x"} {
				c, _ := session(t, s, user, password)
				all = append(all, c)
			}
		}
		return all
	}
	allEnded := func(by string, all []*client.IMAP) {
		t.Helper()
		if i := slices.IndexFunc(all, func(c *client.IMAP) bool { return !ended(c) }); i >= 0 {
			t.Errorf("session %d goes on after %s", i, by)
		}
	}
	bystander, _ := session(t, p.B, "first@x", "first")
	open := sessions("old")
	p.account(p.B, "newer", "passwd ann@x")
	allEnded("a new password", open)
	if ended(bystander) {
		t.Error("a new password has ended another account's session")
	}

	// A lost machine makes UIDVALIDITYs jump, by as much as lies between two owners' first.
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
	p.start(p.B)
	bystander, _ = session(t, p.B, "first@x", "first")
	open = sessions("newer")
	must.Get(open[0].Do("CREATE Private"))(t)
	highest := must.Get(open[0].Do("SELECT Private"))(t).Folder().UIDValidity
	p.account(p.A, "", "remove ann@x")
	allEnded("the removal", open)
	answers(t, p.B, "ann@x", 550)

	p.account(p.B, "hers", "add ann@x")
	answers(t, p.A, "ann@x", 250)
	answers(t, p.B, "ann@x", 250)
	for _, s := range p.Servers() {
		c, validity := session(t, s, "ann@x", "hers")
		if _, err := c.Do("SELECT Private"); err == nil || validity <= highest || inbox(s.IMAP, "ann@x", "hers") != 2 {
			t.Errorf("side %v shows the old owner's mail or folders, or UIDVALIDITY %d after %d", s.Side, validity, highest)
		}
	}
	if inbox(p.A.IMAP, "help@x*ann@x", "hers") != -1 {
		t.Error("the new owner opens the old owner's shared mailbox")
	}
	expect(t, p.A, "inspect ann@x", 0, `^ann@x\b[^*]`, `INBOX +both +2 `)
	expect(t, p.A, "export ann@x "+t.TempDir(), 0, "Wrote 2 messages")
	expect(t, p.A, "export --key ann@x ann@x "+t.TempDir(), 0, "Wrote 1 message")
	expect(t, p.A, "account restore ann@x", 1, "belongs to another account")

	p.account(p.A, "", "remove ann@x")
	p.account(p.B, "", "restore ann@x --key ann@x")
	if own, shared := inbox(p.A.IMAP, "ann@x", "newer"), inbox(p.A.IMAP, "help@x*ann@x", "newer"); own != 1 || shared != 0 {
		t.Errorf("the restored account has %d messages, and its shared mailbox %d", own, shared)
	}
	if ended(bystander) {
		t.Error("another account's session was ended")
	}
	awaitCalm(t, p.Pair)
}

func TestErasedMailStaysErased(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	large := func() string {
		random := make([]byte, 1<<20)
		rand.Read(random)
		return "large\r\n\r\n" + hex.Dump(random)[:2<<20]
	}
	must.Succeed(t, deliver(p.A.LMTP, "first@x", large()))
	expect(t, p.A, "account erase first@x", 1, "no such removed account")

	// The old disk has mail that its peer never saw, and its machine has never heard of the removal.
	must.Succeed(t, p.A.Stop())
	must.Succeed(t, deliver(p.B.LMTP, "first@x", large()))
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Snapshot("old"), p.A.Start(), p.A.WaitReady(t.Context())))
	p.account(p.A, "", "remove first@x")
	p.eraseUnasked(p.A)
	p.start(p.B)
	emptied := func() {
		t.Helper()
		awaitStatus(t, p.A, "the space is given back", func(p status.Pair) bool {
			return p.Health == status.OK && p.Sides[0].Stored+p.Sides[1].Stored < 100<<10
		})
		expect(t, p.B, "export first@x "+t.TempDir(), 1, "no such account")
		answers(t, p.B, "first@x", 550)
	}
	emptied()
	expect(t, p.B, "account erase first@x", 0, "Erased the mail of first@x on both sides")

	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Restore("old"), os.Remove(p.file(p.B)+".history"), os.Remove(p.B.Witness+".history")))
	p.write(p.B, firstLine)
	p.start(p.B)
	emptied()
	expect(t, p.B, "account restore first@x", 1, "final")

	// A line that is put back by hand is neither the old account nor a new one.
	p.write(p.B, firstLine)
	answers(t, p.B, "first@x", 451)
	p.awaitWarning(p.A, "removed by a command")
	p.account(p.B, "new", "add first@x")
	if got := inbox(p.A.IMAP, "first@x", "new"); got != 0 {
		t.Errorf("the new owner has %d messages", got)
	}
}

func TestAReplacedMachineBringsNoErasedMailBack(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, quickLease)
	p.Wire.Cut()
	must.Succeed(t, deliver(p.B.LMTP, "first@x", noise(1<<20)))
	p.B.Kill()
	old := pairtest.CloneB(t, p.Pair, quickLease)
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
	p.Wire.Heal()
	p.start(p.B)
	p.account(p.A, "", "remove first@x")
	p.account(p.A, "", "erase first@x")
	p.account(p.A, "o", "add other@x") // both sides make one more pass, and are then done with the account

	start(t, old)
	awaitStatus(t, old, "it has handed over", func(p status.Pair) bool { return p.Sides[1].Replaced && p.Sides[1].Backlog.Changes == 0 })
	awaitStatus(t, p.A, "the space is given back", func(p status.Pair) bool {
		return p.Health == status.OK && p.Sides[0].Stored+p.Sides[1].Stored < 100<<10
	})
}

func TestTheClockErasesOnlyWhatBothSidesThinkDue(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	p.configure(p.Servers()[mailbox.Home("first@x")], `keep_removed = "1ms"`)
	p.start(p.A, p.B)
	answers(t, p.A, "first@x", 250)
	p.account(p.A, "", "remove first@x")
	p.account(p.A, "o", "add other@x") // each command has both sides make a pass
	p.account(p.A, "", "restore first@x")
	if got := inbox(p.B.IMAP, "first@x", "first"); got != 1 {
		t.Errorf("the restored account has %d messages", got)
	}
}

func TestMailForANewOwnerIsNotErasedWithTheOldOwners(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.Wire.Cut()
	p.account(p.A, "", "remove first@x")
	p.eraseUnasked(p.A)
	p.unasked(p.A, "new", "add first@x")
	reused := time.Now().Unix()
	must.Await(t, "a message's date is later", func() bool { return time.Now().Unix() > reused })
	answers(t, p.B, "first@x", 250)
	p.Wire.Heal()

	p.awaitWarning(p.A, "took mail for the name's new owner")
	expect(t, p.A, "export --key first@x first@x "+t.TempDir(), 0, "Wrote 1 message")
	p.account(p.A, "", "erase first@x")
	awaitCalm(t, p.Pair)
}

func TestAllowNetsIsObeyedAndUnusedFieldsAreNamed(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	const lines = "far@x:{PLAIN}p::::::allow_nets=192.0.2.0/24,2001:db8::/32\nteam@x:::::::members=far@x,near@x\n" +
		"odd@x:{PLAIN}p:1000:::/home/odd::userdb_mail=maildir:~/M allow_nets=office userdb_quota_rule=Trash:storage=+1G\n"
	for _, s := range p.Servers() {
		p.write(s, lines+"near@x:{PLAIN}p::::::allow_nets=10.0.0.0/8,127.0.0.1\n")
	}
	out := expect(t, p.A, "config check", 0, "line 3: the field uid has no effect", "field home", "field userdb_mail", `"office"`, "for one folder", "is good")
	if strings.Count(string(out), "no effect") != 5 {
		t.Errorf("config check says\n%s", out)
	}
	p.start(p.A, p.B)
	var logins sync.WaitGroup // a refusal takes its time
	for user, want := range map[string]int{"far@x": -1, "team@x*far@x": -1, "odd@x": -1, "near@x": 0, "team@x*near@x": 0} {
		logins.Go(func() {
			if got := inbox(p.A.IMAP, user, "p"); got != want {
				t.Errorf("%s: got %d, want %d", user, got, want)
			}
		})
	}
	logins.Wait()
	answers(t, p.A, "far@x", 250)

	c, _ := session(t, p.B, "near@x", "p")
	p.write(p.B, lines+"near@x:{PLAIN}p::::::allow_nets=10.0.0.0/8\n")
	must.Await(t, "the session is ended", func() bool { return ended(c) })
}
