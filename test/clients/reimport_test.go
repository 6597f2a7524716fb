package clients

import (
	"errors"
	"os"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func importWith(t *testing.T, source *pair.Server, p *pair.Pair, flags ...string) (string, error) {
	return twinbox(t, p.B, user+":"+pair.Password+"\n", append([]string{"import", "imap", "--plain", "imap://" + source.IMAP, "-"}, flags...)...)
}

// importRefuses asserts that a run fails, and says some things.
func importRefuses(t *testing.T, source *pair.Server, p *pair.Pair, want ...string) {
	t.Helper()
	out, err := importWith(t, source, p)
	if says(t, out, want...); err == nil {
		t.Fatalf("the import has succeeded: %s", out)
	}
}

func whileStopped(t *testing.T, s *pair.Server, do func(string) error, snapshot string) {
	must.Succeed(t, errors.Join(s.Stop(), do(snapshot), s.Start(), s.WaitReady(t.Context())))
}

// Bug L1.
func TestReplaceFollowsASourceThatWasPutBack(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	whileStopped(t, source, source.Snapshot, "backup")
	deliver(t, source, "2", "3")
	old := login(t, source, user)
	old.do("CREATE Later")
	old.append("Later", "", "4")
	old.do("LOGOUT")
	importFrom(t, source, p)
	whileStopped(t, source, source.Restore, "backup")

	importRefuses(t, source, p, "--replace", "kept Later")
	expect(t, "Later", converged(t, p, user)["Later"].contents(), "4")
	says(t, must.Get(importWith(t, source, p, "--replace"))(t), "2 changes, 1 folder deleted", "deleted the folder Later, with 1 message")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1")

	deliver(t, source, "since") // it gets UID 2
	importFrom(t, source, p)
	says(t, importFrom(t, source, p), "0 new messages")
	inbox := converged(t, p, user)["INBOX"]
	if expect(t, "INBOX", inbox.contents(), "1", "since"); inbox.uidOf("since") <= 3 {
		t.Errorf("UID %d has named two messages", inbox.uidOf("since"))
	}
}

// Bug L1.
func TestMailUnderAReusedUIDIsFetched(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ here, want []string }{
		"nothing has changed here": {nil, []string{"1", "8", "9"}},
		"a message was read here":  {[]string{`STORE 1 +FLAGS (\Seen)`}, []string{`1 \Seen`, "2", "8", "9"}},
		"ours was moved away here": {[]string{"MOVE 2 Trash"}, []string{"1", "8", "9"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, p := dovecot(t, ""), operated(t, stayLinked)
			deliver(t, source, "1")
			whileStopped(t, source, source.Snapshot, "backup")
			deliver(t, source, "2")
			importFrom(t, source, p)
			now := login(t, p.A, user)
			for _, command := range c.here {
				now.do("SELECT INBOX")
				now.do("%s", command)
			}
			whileStopped(t, source, source.Restore, "backup")
			time.Sleep(time.Second) // only its date differs from that of "2"
			deliver(t, source, "8", "9")

			importRefuses(t, source, p, "UID 2", "--replace")
			must.Get(importWith(t, source, p, "--replace"))(t)
			says(t, importFrom(t, source, p), "0 new messages")
			inbox := converged(t, p, user)["INBOX"]
			if expect(t, "INBOX", inbox.contents(), c.want...); inbox.Mail[2].Subject != "" {
				t.Errorf("UID 2, which has named two messages, names %q", inbox.Mail[2].Subject)
			}
		})
	}
}

// Bug L1.
func TestAReusedUIDIsNoticedThoughItsDateAndSizeAreTheSame(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	add := func(subjects ...string) {
		s := login(t, source, user)
		for _, subject := range subjects {
			s.do(`APPEND INBOX "17-Jul-1996 02:44:25 +0000" {%d+}`+"\r\n%s", len(letter(subject)), letter(subject))
		}
		s.do("LOGOUT")
	}
	add("1")
	whileStopped(t, source, source.Snapshot, "backup")
	add("2", "3")
	importFrom(t, source, p)
	whileStopped(t, source, source.Restore, "backup")
	add("8", "9")
	importRefuses(t, source, p, "UID 2", "--replace")
	must.Get(importWith(t, source, p, "--replace"))(t)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", "8", "9")
}

// Bug L11.
func TestANewUIDValidityNeitherLosesNorRevivesMailUnasked(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		here, copied string
		doubt        bool
		want         []string
	}{
		"the same mail":           {"NOOP", "1:*", false, []string{"1", "2", "new"}},
		"the source lacks one":    {"NOOP", "1", true, []string{"1", "new"}},
		"one was moved away here": {"MOVE 1 Trash", "1:*", false, []string{"2", "new"}},
		"one was deleted here":    {`STORE 1 +FLAGS (\Deleted)`, "1:*", true, []string{"1", "2", "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, p := dovecot(t, ""), operated(t, stayLinked)
			deliver(t, source, "inbox")
			old := login(t, source, user)
			old.do("CREATE Work")
			old.append("Work", "", "1")
			old.append("Work", "", "2")
			importFrom(t, source, p)
			now := login(t, p.A, user)
			for _, command := range []string{"SELECT Work", c.here, "CLOSE"} {
				now.do("%s", command)
			}
			for _, command := range []string{"CREATE Rebuilt", "SELECT Work", "COPY " + c.copied + " Rebuilt", "SELECT INBOX", "DELETE Work", "RENAME Rebuilt Work"} {
				old.do("%s", command)
			}
			old.append("Work", "", "new")
			if before := converged(t, p, user)["Work"].contents(); c.doubt {
				importRefuses(t, source, p, "Work: ", "--replace")
				expect(t, "Work", converged(t, p, user)["Work"].contents(), before...)
				must.Get(importWith(t, source, p, "--replace"))(t)
			}
			importFrom(t, source, p)
			says(t, importFrom(t, source, p), "0 new messages")
			expect(t, "Work", converged(t, p, user)["Work"].contents(), c.want...)
		})
	}
}

// Bug F5.
func TestEachNamespaceFollowsOnlyItsOwnFolders(t *testing.T) {
	t.Parallel()
	source := dovecot(t, "namespace {\ntype = public\nseparator = /\nprefix = Team/\nlocation = maildir:~/team\n}\n")
	home := homeOf(t, source)
	for _, dir := range []string{".News/cur", ".News/new", ".News/tmp", ".Old/cur", ".Old/new", ".Old/tmp"} {
		must.Succeed(t, os.MkdirAll(home+"/team/"+dir, 0o700))
	}
	run(t, home, "chown", "-R", "--reference", home, "team")
	old, p := login(t, source, user), operated(t, stayLinked)
	old.do("CREATE Own")
	for _, folder := range []string{"Team/News", "Team/Old", "Own", "Own", "Own"} {
		old.append(folder, "", "in "+folder)
	}
	importFrom(t, source, p)
	must.Get(importWith(t, source, p, "--namespace", "Team/"))(t)

	old.do("CREATE News") // an empty one of the same name takes nothing away
	old.do("DELETE Team/Old")
	importFrom(t, source, p)
	expect(t, "Old", converged(t, p, user)["Old"].contents(), "in Team/Old")
	if out, err := importWith(t, source, p, "--namespace", "Team/"); err == nil {
		t.Errorf("a source with nothing new lacks a folder, and the run succeeded:\n%s", out)
	}
	expect(t, "Old", converged(t, p, user)["Old"].contents(), "in Team/Old")
	old.append("Team/News", "", "more") // or the source might be from before that folder
	says(t, must.Get(importWith(t, source, p, "--namespace", "Team/"))(t), "1 folder deleted", "deleted the folder Old, with 1 message")
	old.append("News", "", "private")
	importRefuses(t, source, p, "another namespace")
	_, _ = importWith(t, source, p, "--replace")
	all := converged(t, p, user)
	expect(t, "News", all["News"].contents(), "in Team/News", "more")
	expect(t, "Own", all["Own"].contents(), "in Own", "in Own", "in Own")
}
