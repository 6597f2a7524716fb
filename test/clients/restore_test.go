package clients

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug J19. A run that takes only INBOX stands for one that broke off there.
func TestARestoreThatIsRunAgainBringsTheCopiesToo(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, stayLinked), t.TempDir()
	deliver(t, p.A, "1", "2")
	s := login(t, p.A, user)
	do := func(commands ...string) {
		for _, command := range commands {
			s.do("%s", command)
		}
		awaitSafe(t, p)
	}
	restore := func(flags ...string) string {
		awaitSafe(t, p)
		return must.Get(twinbox(t, p.A, "", append([]string{"restore", "account", backups, user}, flags...)...))(t)
	}
	do("CREATE Work", "SELECT INBOX", "COPY 1:2 Work")
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	do(`STORE 1:2 +FLAGS (\Deleted)`, "CLOSE", "DELETE Work")
	says(t, restore("--folder", "INBOX"), "2 messages restored")
	do("SELECT INBOX", "COPY 2 Sent") // which may be what has become of the one in Work
	says(t, restore(), "1 message restored")
	says(t, restore(), "0 messages restored")
	all := converged(t, p, user)
	expect(t, "INBOX", all["INBOX"].contents(), "1", "2")
	expect(t, "Work", all["Work"].contents(), "1")
}

// Bug L12. A bit flips in a backup's file of bodies. Each later backup takes that file by a hard link, unread, and exits with 0, though the
// server has a good copy. So one flipped bit spoils every backup that is kept, and `restore server` refuses them all.
func TestABackupThatExitsWithZeroCanBeRestored(t *testing.T) {
	t.Parallel()
	for name, flip := range map[string]byte{"control": 0, "a flipped bit in the backup before": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, backups := operated(t, stayLinked), t.TempDir()
			deliver(t, p.A, "1", "2", "3")
			must.Get(twinbox(t, p.A, "", "backup", backups))(t)
			segment := must.Get(filepath.Glob(backups + "/2*/bodies/*.seg"))(t)[0]
			data := must.Get(os.ReadFile(segment))(t)
			data[len(data)/2] ^= flip
			must.Succeed(t, os.WriteFile(segment, data, 0o600))

			if _, err := twinbox(t, p.A, "", "backup", backups); err != nil {
				return // to fail would do as well
			}
			p.A.Kill()
			must.Succeed(t, errors.Join(p.A.Wipe(), os.Remove(p.A.Witness)))
			if _, err := twinbox(t, p.A, "", "restore", "server", backups); err != nil {
				t.Errorf("a backup of a sound server has just exited with 0, and can't be restored: %v", err)
			}
		})
	}
}

// Bug L4. COPY, MOVE and an import may bring a folder more than the 512 keywords that APPEND allows. `restore account` appends, so it
// fails at such a folder in every run, though it says that another run adds the rest, and never comes to the later folders.
func TestAFolderWithManyKeywordsIsRestored(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]int{"control": 40, "600 keywords": 60} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, backups := operated(t, stayLinked), t.TempDir()
			s := login(t, p.A, user)
			s.do("CREATE Archive")
			others := []string{"Work", "Play", "Taxes", "Family", "Lists"}
			for _, name := range others {
				s.do("CREATE %s", name)
				s.append(name, "", "in "+name)
			}
			for _, from := range []string{"Drafts", "Sent"} {
				for i := range 5 {
					var keywords []string
					for k := range each {
						keywords = append(keywords, fmt.Sprintf("%s-%d-%d", from, i, k))
					}
					s.append(from, strings.Join(keywords, " "), fmt.Sprint(from, i))
				}
				s.do("SELECT %s", from)
				s.do("MOVE 1:* Archive")
			}
			must.Get(twinbox(t, p.A, "", "backup", backups))(t)
			s.do("SELECT INBOX")
			for _, name := range append(others, "Archive") {
				s.do("DELETE %s", name)
			}
			awaitSafe(t, p)

			var out string
			for range 3 {
				out, _ = twinbox(t, p.A, "", "restore", "account", backups, user)
			}
			after := converged(t, p, user)
			if n := len(after["Archive"].Mail); n != 10 {
				t.Errorf("after three runs Archive has %d of its 10 messages; the last said: %s", n, out)
			}
			for _, m := range after["Archive"].Mail {
				if len(m.Flags) < each {
					t.Errorf("%s has come back with %d of its %d keywords", m.Subject, len(m.Flags), each)
				}
			}
			for _, name := range others {
				if len(after[name].Mail) != 1 {
					t.Errorf("%s has not been restored", name)
				}
			}
		})
	}
}
