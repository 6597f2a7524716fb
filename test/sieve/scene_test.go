// Package sieve tests filters on a pair of real processes, and compares the language with Pigeonhole's.
package sieve

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	patience = time.Minute
	user     = "u0@example.test"
	sender   = "ann@example.org"

	// stayLinked is for tests without faults, whose link a busy machine must not break.
	stayLinked = "[peer]\nlease = \"30s\"\n"
)

// scene is a pair with ManageSieve and a relay.
type scene struct {
	*testing.T
	*pair.Pair
	relay *sink.Sink
}

// start takes more of the [sieve] table, and any tables after it.
func start(t *testing.T, config string) scene {
	t.Parallel()
	relay := must.Get(sink.Start())(t)
	t.Cleanup(func() { relay.Close() })
	sc := newScene(t, fmt.Sprintf("[sieve]\nrelay = %q\n%s", relay.Addr(), config))
	sc.relay = relay
	return sc
}

func newScene(t *testing.T, config string) scene {
	return scene{T: t, Pair: pairtest.Start(t, pair.Options{Config: config})}
}

func (sc scene) editor(s *pair.Server) *client.Sieve { return sc.editorFor(s, user) }

func (sc scene) editorFor(s *pair.Server, user string) *client.Sieve {
	sc.Helper()
	c := must.Get(client.DialSieve(s.Sieve, patience, nil))(sc)
	sc.Cleanup(func() { c.Close() })
	must.Succeed(sc, c.Login("", user, pair.Password))
	return c
}

// install makes a script the active one. It may use any extension.
func (sc scene) install(s *pair.Server, name, script string) {
	sc.Helper()
	c := sc.editor(s)
	defer c.Close()
	must.Get(c.Do("PUTSCRIPT", name, `require ["`+strings.ReplaceAll(c.Capabilities["SIEVE"], " ", `", "`)+`"];`+script))(sc)
	must.Get(c.Do("SETACTIVE", name))(sc)
}

// wantScripts takes their names, with a star after the active one's.
func (sc scene) wantScripts(s *pair.Server, want ...string) {
	sc.Helper()
	must.Eventually(sc, func() error {
		c := sc.editor(s)
		defer c.Close()
		listed, err := c.Do("LISTSCRIPTS")
		var got []string
		for _, words := range listed {
			got = append(got, words[0]+strings.Repeat("*", len(words)-1))
		}
		if err == nil && !slices.Equal(got, want) {
			return fmt.Errorf("side %v has the scripts %q, want %q", s.Side, got, want)
		}
		return err
	})
}

func letter(subject string, fields ...string) []byte {
	return fmt.Appendf(nil, "%sFrom: %s\r\nTo: %s\r\nSubject: %s\r\n\r\n.About %[4]s.\r\n", strings.Join(append(fields, ""), "\r\n"), sender, user, subject)
}

func (sc scene) try(s *pair.Server, to string, text []byte) error {
	c := must.Get(client.DialLMTP(s.LMTP, patience))(sc)
	defer c.Close()
	return c.Deliver(sender, to, text)
}

func (sc scene) deliver(s *pair.Server, subject string, fields ...string) {
	sc.Helper()
	must.Succeed(sc, sc.try(s, user, letter(subject, fields...)))
}

var subjectField = regexp.MustCompile(`(?m)^Subject: ([^\r\n]*)`)

// contents describes all of the user's mail, such as "INBOX/hello[\Seen] Junk/advert".
func (sc scene) contents(s *pair.Server) (string, error) {
	c := must.Get(client.DialIMAP(s.IMAP, patience))(sc)
	defer c.Close()
	must.Succeed(sc, c.Login(user, pair.Password))
	listed, err := c.Do(`LIST "" *`)
	var all []string
	for _, line := range listed.Untagged {
		folder := line.Fields.At(2).String()
		if strings.EqualFold(line.Fields.At(0).List.At(0).String(), `\Noselect`) {
			continue
		}
		if _, err := c.Do("EXAMINE %s", client.Quote(folder)); err != nil {
			return "", err
		}
		fetched, err := c.Do("UID FETCH 1:* (FLAGS BODY.PEEK[])")
		if err != nil {
			return "", err
		}
		for _, m := range fetched.Messages() {
			all = append(all, strings.TrimSuffix(fmt.Sprintf("%s/%s%v", folder, subjectField.FindSubmatch(m.Body)[1], m.Flags), "[]"))
		}
	}
	slices.Sort(all)
	return strings.Join(all, " "), err
}

// wantMail waits until both sides have just that.
func (sc scene) wantMail(want string) {
	sc.Helper()
	for _, s := range sc.Servers() {
		must.Eventually(sc, func() error {
			got, err := sc.contents(s)
			if err == nil && got != want {
				return fmt.Errorf("side %v has\n%s, want\n%s", s.Side, got, want)
			}
			return err
		})
	}
}

// wantSent waits until the relay has taken just that, such as "hello>bob@example.net", and neither side has any more for it.
func (sc scene) wantSent(want ...string) {
	sc.Helper()
	must.Await(sc, "the relay to take all", func() bool { return len(sc.relay.Mail()) >= len(want) })
	for _, s := range sc.Servers() {
		sc.awaitQueue(s, 0)
	}
	var got []string
	for _, m := range sc.relay.Mail() {
		got = append(got, subjectField.FindStringSubmatch(m.Text)[1]+">"+m.To)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		sc.Errorf("the relay has %q, want %q", got, want)
	}
}

func (sc scene) awaitQueue(s *pair.Server, n int) {
	sc.Helper()
	must.Await(sc, fmt.Sprintf("side %v to have %v in its queue", s.Side, n), func() bool {
		page := must.Get(http.Get("http://" + s.Admin + "/metrics"))(sc)
		defer page.Body.Close()
		return strings.Contains(string(must.Value(io.ReadAll(page.Body))), fmt.Sprintf("\ntwinbox_relay_queue %d\n", n))
	})
}

func (sc scene) awaitLog(s *pair.Server, pattern string) {
	sc.Helper()
	must.Await(sc, "the log to say "+pattern, func() bool { return regexp.MustCompile(pattern).MatchString(s.Log()) })
}

func (sc scene) awaitSafe() { must.Succeed(sc, watch.AwaitSafe(sc.Context(), sc.A.Admin)) }

func (sc scene) restart(s *pair.Server) {
	must.Succeed(sc, s.Start())
	must.Succeed(sc, s.WaitReady(sc.Context()))
}

// twinbox runs a command with side a's configuration.
func (sc scene) twinbox(args ...string) string {
	sc.Helper()
	out, err := exec.Command(pairtest.Program(sc), append(args, "--config", sc.A.ConfigFile)...).CombinedOutput()
	if err != nil {
		sc.Fatalf("twinbox %q: %v\n%s", args, err, out)
	}
	return string(out)
}

func writeFile(t *testing.T, dir, name, text string) string {
	path := filepath.Join(dir, name)
	must.Succeed(t, os.WriteFile(path+"~", []byte(text), 0o600))
	must.Succeed(t, os.Rename(path+"~", path))
	return path
}
