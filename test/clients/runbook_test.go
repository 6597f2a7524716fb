package clients

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// shown is a folder's UIDVALIDITY and UIDs, and each message's flags, date and bytes.
type shown struct{ numbers, mail []string }

// everything reads those of an account's folders that have mail, but for the ones under some prefixes.
func everything(t *testing.T, server *pair.Server, name string, but ...string) map[string]shown {
	t.Helper()
	s, all := login(t, server, name), map[string]shown{}
	for folder, f := range must.Get(survey(server, name))(t) {
		if len(f.Mail) == 0 || slices.ContainsFunc(but, func(prefix string) bool { return strings.HasPrefix(folder, prefix) }) {
			continue
		}
		got := shown{numbers: []string{fmt.Sprint(f.UIDValidity)}}
		s.do("EXAMINE %s", client.Quote(folder))
		for _, line := range s.do("UID FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])").Untagged {
			m := line.Message()
			flags := slices.DeleteFunc(slices.Sorted(slices.Values(m.Flags)), func(f string) bool { return f == `\Recent` })
			got.numbers = append(got.numbers, fmt.Sprint(m.UID))
			got.mail = append(got.mail, fmt.Sprintf("%v %v %d %.6x", flags, line.Fields.At(0).List.Get("INTERNALDATE"), len(m.Body), sha256.Sum256(m.Body)))
		}
		all[folder] = got
	}
	s.do("LOGOUT")
	return all
}

// It follows migrate.md, restore.md and go-back.md, and compares every message at each stop.
func TestMailSurvivesMovingInARestoreAndGoingBack(t *testing.T) {
	t.Parallel()
	public, team := pair.User(1), t.TempDir()
	source := dovecot(t, "namespace {\ntype = public\nseparator = /\nprefix = Team/\nlocation = maildir:"+team+"\n}\n")
	for _, dir := range []string{".News/cur", ".News/new", ".News/tmp"} {
		must.Succeed(t, os.MkdirAll(filepath.Join(team, dir), 0o700))
	}
	must.Succeed(t, os.Chmod(filepath.Dir(team), 0o755))
	run(t, team, "chown", "-R", "--reference", homeOf(t, source), team)
	old := login(t, source, user)
	folders := []string{"Sent", "Work", "Work/v1.2", "Entw&APw-rfe", "INBOX/Kept", "a &- b/~c", "Work/ x ", "new/cur", "Team/News/Old"}
	for _, name := range folders {
		old.do("CREATE %s", client.Quote(name))
		old.do("SUBSCRIBE %s", client.Quote(name))
	}
	for _, name := range append(folders, "INBOX", "Team/News") {
		for i, flags := range []string{`\Deleted`, `\Seen $Forwarded Later`, `\Draft \Answered \Flagged`, ""} {
			old.append(name, flags, fmt.Sprint(name, i))
		}
		old.do("SELECT %s", client.Quote(name))
		old.do("EXPUNGE")
	}
	old.append("Work", "", "twice")
	old.append("Work", "", "twice")
	for _, odd := range []string{"\r\n", "no header", "Subject: \xff\xfe\r\n\r\nbare\nends\r", "Subject: big\r\n\r\n" + strings.Repeat("long line ", 200_000)} {
		old.do(`APPEND Work "17-Jul-1996 02:44:25 +0000" {%d+}`+"\r\n%s", len(odd), odd)
	}

	p, backups := operated(t, stayLinked+fmt.Sprintf("[sharing]\npublic = %q\n", public)), t.TempDir()
	command := func(s *pair.Server, input string, args ...string) { must.Get(twinbox(t, s, input, args...))(t) }
	moveIn := func(logins string, flags ...string) {
		command(p.A, logins, append([]string{"import", "imap", "--plain", "imap://" + source.IMAP, "-"}, flags...)...)
	}
	line := func(name string) string { return name + ":" + pair.Password + "\n" }
	moveIn(line(user) + line(public))
	moveIn(line(public), "--namespace", "Team/")
	deliver(t, source, "meanwhile")
	for _, change := range []string{"RENAME new/cur new/tmp", "DELETE INBOX/Kept", "SELECT Team/News", `STORE 1 +FLAGS (\Flagged)`, "MOVE 2 Sent", "LOGOUT"} {
		old.do("%s", change)
	}
	moveIn(line(public), "--namespace", "Team/")
	moveIn(line(user) + line(public))

	want := map[string]map[string]shown{user: everything(t, source, user, "Team"), public: {}}
	for name, f := range everything(t, source, public) {
		want[public][strings.TrimPrefix(name, "Team/")] = f
	}
	compare := func(stop string, servers ...*pair.Server) {
		t.Helper()
		for _, s := range servers {
			for account, folders := range want {
				got := everything(t, s, account, "Public/")
				expect(t, stop+", "+account, slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(folders))...)
				for name, f := range folders {
					if expect(t, stop+", "+name, got[name].mail, f.mail...); f.numbers == nil {
						f.numbers = got[name].numbers
					}
					expect(t, stop+", "+name, got[name].numbers, f.numbers...)
					folders[name] = f
				}
			}
		}
	}
	awaitSafe(t, p)
	compare("after the import", p.A, p.B)

	command(p.A, "", "backup", backups)
	login(t, p.B, user).do("DELETE Work")
	awaitSafe(t, p)
	command(p.A, "", "backup", "--check", backups)
	command(p.B, "", "restore", "account", backups, user)
	command(p.A, "", "restore", "account", backups, user)
	want[user]["Work"] = shown{mail: want[user]["Work"].mail}
	awaitSafe(t, p)
	compare("after the account's restore", p.A, p.B)

	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	command(p.A, "", "restore", "server", backups)
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	withoutPeer(t, p, p.A, func() { compare("after the server's restore", p.A) })

	vmail := filepath.Join(filepath.Dir(team), "vmail")
	must.Eventually(t, func() error { _, err := twinbox(t, p.A, "", "export", "--all", vmail); return err })
	run(t, team, "chown", "-R", "--reference", team, vmail)
	back := dovecot(t, "mail_location = maildir:"+vmail+"/%u\nmail_plugins = listescape\n")
	compare("after going back", back)
	subscribed := func(s *pair.Server) (names []string) {
		for _, line := range login(t, s, user).do(`LSUB "" *`).Untagged {
			names = append(names, line.Fields.At(2).String())
		}
		return slices.Sorted(slices.Values(names))
	}
	expect(t, "LSUB", subscribed(back), subscribed(p.A)...)
}

// Bug O8.
func TestHAProxyFailsOverFromADiskThatHangs(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a disk that can be hung needs root")
	}
	p, cache := pairtest.New(t, pair.Options{}), t.TempDir()
	if err := p.A.MountVolume(); err != nil {
		t.Skip(err)
	}
	expectProxy(t, p)
	must.Succeed(t, p.Start(t.Context()))
	deliver(t, p.B, "before")
	converged(t, p, user)
	front := startHAProxy(t, p)
	must.Eventually(t, func() error {
		_, err := survey(front, user)
		return err
	})
	mbsync(t, cache, front)
	idler := login(t, front, user)

	must.Succeed(t, p.A.Volume.Hang(true))
	deliver(t, p.B, "meanwhile")
	must.Await(t, "side a's clients are cut off", func() bool {
		_, _, err := idler.Next(100 * time.Millisecond)
		return err != nil
	})
	if got := mbsync(t, cache, front); got != 1 {
		t.Errorf("mbsync downloaded %d messages, want 1", got)
	}
}
