package accounts_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// withEveryPort has Postfix's SASL at the address that is kept for POP3S.
func withEveryPort(s *pair.Server) string {
	return fmt.Sprintf("sasl.listen = %q\npop3 = {}\nsieve = {}\nlogin.max_address_failures = 9999\nlogin.max_account_failures = 9999\n", s.POP3S)
}

func saslAdmits(address, plain string) bool {
	c, err := net.Dial("tcp", address)
	if err != nil {
		return false
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	fmt.Fprintf(c, "VERSION\t1\t0\nCPID\t1\nAUTH\t1\tPLAIN\tservice=smtp\trip=127.0.0.1\tsecured\tresp=%s\n", plain)
	for lines := bufio.NewScanner(c); lines.Scan() && !strings.HasPrefix(lines.Text(), "FAIL"); {
		if strings.HasPrefix(lines.Text(), "OK") {
			return true
		}
	}
	return false
}

// comesToAdmit waits until every port of the sides admits each user with the password, or until none does.
func comesToAdmit(t *testing.T, sides []*pair.Server, admits bool, password, users string) {
	t.Helper()
	comesToOpen(t, sides, map[bool]string{true: "imap pop3 sieve smtp"}[admits], password, users)
}

// comesToOpen waits until just some services admit each user with the password.
func comesToOpen(t *testing.T, sides []*pair.Server, services, password, users string) {
	t.Helper()
	must.Eventually(t, func() error {
		var all errgroup.Group
		for user := range strings.FieldsSeq(users) {
			plain := base64.StdEncoding.EncodeToString([]byte("\x00" + user + "\x00" + password))
			says := func(address, text, welcome string) func() bool {
				return func() bool { return strings.Contains(converse(address, "", "", text), welcome) }
			}
			for _, s := range sides {
				for port, try := range map[string]func() bool{
					"imap":  says(s.IMAP, "a AUTHENTICATE PLAIN "+plain+"\r\nb LOGOUT\r\n", "\na OK"),
					"pop3":  says(s.POP3, "AUTH PLAIN "+plain+"\r\nQUIT\r\n", "+OK Logged in"),
					"sieve": says(s.Sieve, `AUTHENTICATE "PLAIN" "`+plain+"\"\r\nLOGOUT\r\n", `OK "Logged in"`),
					"smtp":  func() bool { return saslAdmits(s.POP3S, plain) },
				} {
					all.Go(func() error {
						admits := strings.Contains(services, port)
						if try() != admits {
							return fmt.Errorf("side %v's %s admits %s with %q: %v", s.Side, port, user, password, !admits)
						}
						return nil
					})
				}
			}
		}
		return all.Wait()
	})
}

func awaitProofs(t *testing.T, sides []*pair.Server, count int) {
	t.Helper()
	for _, s := range sides {
		must.Eventually(t, func() error {
			response := must.Get(http.Get("http://" + s.Admin + "/metrics"))(t)
			defer response.Body.Close()
			line := regexp.MustCompile(`twinbox_remembered_logins \d+`).Find(must.Get(io.ReadAll(response.Body))(t))
			if string(line) != fmt.Sprint("twinbox_remembered_logins ", count) {
				return fmt.Errorf("side %v has %s; want %d", s.Side, line, count)
			}
			return nil
		})
	}
}

// shutsOut has both sides remember each user's password, "old", and wants it refused after the change.
func shutsOut(t *testing.T, p *pair.Pair, users string, change func()) {
	t.Helper()
	sides := []*pair.Server{p.A, p.B}
	comesToAdmit(t, sides[:1], true, "old", users)
	awaitProofs(t, sides, len(strings.Fields(users)))
	comesToAdmit(t, sides[1:], true, "old", users)
	change()
	comesToAdmit(t, sides, false, "old", users)
	comesToAdmit(t, sides, true, "new", "changed@x")
}

const commanded = "changed@x removed@x renamed@x reused@x"

// addAndChange adds the commanded accounts, and returns how to do to each what its name says.
func addAndChange(account func(password, line string)) (change func()) {
	for user := range strings.FieldsSeq(commanded) {
		account("old", "add --scheme SHA256-CRYPT "+user)
	}
	return func() {
		for _, line := range []string{"passwd changed@x", "remove removed@x", "rename renamed@x other@x", "remove reused@x", "add reused@x"} {
			account("new", line)
		}
	}
}

func TestAnOldPasswordOpensNothingAfterAChangeToTheFile(t *testing.T) {
	t.Parallel()
	p, masters := pairtest.New(t, pair.Options{}), filepath.Join(t.TempDir(), "masters")
	fill := strings.NewReplacer("OLD", must.Get(auth.Hash("SHA256-CRYPT", "old"))(t), "NEW", must.Get(auth.Hash("SHA256-CRYPT", "new"))(t)).Replace
	write(t, masters, fill("boss:OLD\n"))
	for _, s := range p.Servers() {
		write(t, copyOf(s), fill("apart@x:OLD\ndown@x:OLD\nedited@x:OLD\nlocked@x:OLD\noff@x:OLD\nfar@x:OLD\n"))
		must.Succeed(t, s.Configure(withEveryPort(s)+fmt.Sprintf("accounts = %q\nlogin.masters = %q\nlogin.max_failures = 9999", copyOf(s), masters)))
	}
	pairtest.Link(t, p)
	account := func(side *pair.Server, password, line string) {
		command := exec.Command(pairtest.Program(t), strings.Fields("account "+line+" --config "+side.ConfigFile)...)
		command.Stdin = strings.NewReader(password + "\n")
		out, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", line, err, out)
		}
	}
	change := addAndChange(func(password, line string) { account(p.B, password, line) })
	shutsOut(t, p, commanded+" apart@x down@x edited@x locked@x off@x far@x edited@x*boss", func() {
		change()
		write(t, masters, fill("boss:NEW\n"))
		pairtest.Part(t, p)
		account(p.B, "new", "passwd apart@x")
		p.B.Kill()
		p.Wire.Heal()
		account(p.A, "new", "passwd down@x")
		for _, s := range p.Servers() {
			file := string(must.Get(os.ReadFile(copyOf(s)))(t))
			for user, rest := range map[string]string{"edited": "NEW", "locked": "!OLD", "off": "OLD::::::nologin", "far": "OLD::::::allow_nets=192.0.2.1"} {
				file = strings.Replace(file, fill(user+"@x:OLD"), fill(user+"@x:"+rest), 1)
			}
			write(t, copyOf(s), file)
		}
		must.Succeed(t, p.B.Start())
		must.Succeed(t, p.B.WaitReady(t.Context()))
	})
}

func TestAnOldPasswordOpensNothingAfterAChangeToTheDatabase(t *testing.T) {
	t.Parallel()
	const users = commanded + " off@x"
	s := newSite(t, "postgres", true)
	for i, name := range strings.Fields(users) {
		s.db.put(person{id: 1 + i, name: name, password: "old"})
	}
	settings := filepath.Join(t.TempDir(), "database.toml")
	write(t, settings, "refresh = '100ms'\n"+s.db.settings)
	for _, side := range s.Servers() {
		write(t, copyOf(side), "")
		must.Succeed(t, side.Configure(withEveryPort(side)+fmt.Sprintf("accounts = %q\ndatabase = %q\nlogin.max_failures = 9999", copyOf(side), settings)))
	}
	pairtest.Link(t, s.Pair)
	shutsOut(t, s.Pair, users, func() {
		s.db.put(person{id: 1, name: "changed@x", password: "new"})
		s.db.delete(2)
		s.db.put(person{id: 3, name: "other@x", password: "old"})
		s.db.delete(4)
		s.db.put(person{id: 6, name: "reused@x", password: "new"})
		s.db.put(person{id: 5, name: "off@x", password: "old", disabled: true})
	})
}

func TestAnOldPasswordOpensNothingAfterAChangeToTheDirectory(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1})
	p := f.Pairs[0]
	must.Succeed(t, p.Stop())
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(withEveryPort(s)+"login.max_failures = 9999\n"+f.Config(0)))
	}
	change := addAndChange(func(password, line string) {
		must.Get(f.Run(t.Context(), password+"\n", strings.Fields("account "+line)...))(t)
	})
	pairtest.Link(t, p)
	shutsOut(t, p, commanded, change)
}
