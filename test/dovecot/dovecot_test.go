// Package dovecot sends the same commands to Twinbox and to Dovecot, and compares the
// answers. README.md explains the scripts. It and docs/dovecot.md list every difference that is allowed.
package dovecot

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// dovecotConfig is one server, without replication, that has Twinbox's default folders.
func dovecotConfig() string {
	config := "mail_plugins = acl\nmail_fsync = never\nmail_shared_explicit_inbox = yes\nprotocol imap {\nmail_plugins = acl imap_acl imap_zlib\n}\n" +
		"plugin {\nmail_replica =\nacl = vfile::cache_secs=0\nacl_shared_dict = file:%h/../../shared\n}\nnamespace inbox {\n"
	for _, name := range []string{"Drafts", "Junk", "Sent", "Trash"} {
		config += fmt.Sprintf("mailbox %s {\nauto = subscribe\nspecial_use = \\%[1]s\n}\n", name)
	}
	return config + "}\nnamespace {\ntype = shared\nseparator = /\nprefix = Shared/%%u/\nlocation = sdbox:%%h/box\nsubscriptions = no\nlist = children\n}\n"
}

func TestSameAnswers(t *testing.T) {
	scripts, _ := filepath.Glob("testdata/*.txt")
	users := len(scripts) + 3 // the last is the guest
	dovecot := pairtest.New(t, pair.Options{Dovecot: true, Users: users, Config: dovecotConfig()}).A
	if err := dovecot.Start(); err != nil {
		t.Fatal(err)
	}
	twinbox := pairtest.Start(t, pair.Options{Users: users})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := dovecot.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}

	// A linked pair must look like one server, so Twinbox's sessions take turns between its sides.
	run := func(name string, user int, test func(comparison)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := comparison{t, newServer(t, user, twinbox.A.IMAP, twinbox.B.IMAP), newServer(t, user, dovecot.IMAP)}
			c.twinbox.guest, c.dovecot.guest = pair.User(users-1), pair.User(users-1)
			test(c)
		})
	}
	for i, path := range scripts {
		run(strings.TrimSuffix(filepath.Base(path), ".txt"), i, func(c comparison) { c.script(path) })
	}
	run("messages", len(scripts), comparison.messages)
	run("conversations", len(scripts)+1, comparison.conversations)
}

// newServer finds out how the account's UIDs run.
func newServer(t *testing.T, user int, addresses ...string) *server {
	s := &server{t: t, user: pair.User(user), addresses: addresses, sessions: map[int]*session{}, firstUID: 1, step: 1}
	s.ask(1, "t CREATE Probe")
	var uids [2]int
	for i := range uids {
		_, uid, _ := strings.Cut(s.ask(1, "t APPEND Probe "+literal("\r\n")), "#")
		uids[i], _ = strconv.Atoi(uid)
	}
	if answer := s.ask(1, "t DELETE Probe"); answer != "t OK" || uids[1] <= uids[0] {
		t.Fatalf("probing UIDs: got %v, then %s", uids, answer)
	}
	s.firstUID, s.step = uids[0], uids[1]-uids[0]
	return s
}

type comparison struct {
	t                *testing.T
	twinbox, dovecot *server
}

// step is a line of a script, and under it perhaps why the answers differ, and how.
var step = regexp.MustCompile(`(?m)^(?:(\d): )?([^#!\s].*)\n(?:! ([\w-]+): (.*)\n)?`)

func (c comparison) script(path string) {
	text := c.read(path)
	for _, at := range step.FindAllStringIndex(text, -1) {
		m := step.FindStringSubmatch(text[at[0]:at[1]])
		session, command, reason, want := 1, m[2], m[3], m[4]
		if m[1] != "" {
			session = int(m[1][0] - '0')
		}
		if command == "mark" {
			c.twinbox.mark, c.dovecot.mark = c.twinbox.highest, c.dovecot.highest
			continue
		}
		line, continues := strings.CutPrefix(command, "+ ")
		if !continues {
			line = "t " + line
		}
		ours, theirs := c.twinbox.ask(session, c.twinbox.expand(line)), c.dovecot.ask(session, c.dovecot.expand(line))
		if got := difference(ours, theirs); got != strings.ReplaceAll(want, "$user", c.twinbox.user) {
			c.t.Errorf("%s:%d: %s\n got: %s\nwant: %s", path, 1+strings.Count(text[:at[0]], "\n"), command, got, want)
		}
		if reason != "" {
			c.listed(reason)
		}
	}
}

// listed checks that the documents explain a difference.
func (c comparison) listed(reason string) {
	if !strings.Contains(c.read("../../docs/dovecot.md")+c.read("README.md"), "| `"+reason+"` |") {
		c.t.Errorf("neither docs/dovecot.md nor test/dovecot/README.md lists %q", reason)
	}
}

func (c comparison) read(path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		c.t.Fatal(err)
	}
	return string(text)
}

// difference shows the responses that only Twinbox sent, and those that only Dovecot did.
func difference(ours, theirs string) string {
	if ours == theirs {
		return ""
	}
	only := func(a, b string) string {
		other := strings.Split(b, " | ")
		own := slices.DeleteFunc(strings.Split(a, " | "), func(r string) bool { return slices.Contains(other, r) })
		return cmp.Or(strings.Join(own, " | "), "nothing")
	}
	return only(ours, theirs) + " ≠ " + only(theirs, ours)
}
