package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func savedMessages(t *testing.T, out string) string {
	t.Helper()
	found := regexp.MustCompile(`saved 1 message of INBOX in (.*?); `).FindStringSubmatch(out)
	if found == nil {
		t.Fatalf("the import names no copy: %s", out)
	}
	return found[1]
}

// To an import, this source is just like one whose user has deleted "only here".
func TestBugJ15AReusedUIDThatIsExpungedDestroysNothing(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	whileStopped(t, source, source.Snapshot, "backup")
	old := login(t, source, user)
	old.append("INBOX", `\Flagged`, "only here")
	old.do("LOGOUT")
	importFrom(t, source, p)
	whileStopped(t, source, source.Restore, "backup")
	deliver(t, source, "spam")
	old = login(t, source, user)
	for _, command := range []string{"SELECT INBOX", `UID STORE 2 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}

	out, err := importWith(t, source, p, "--save-in", p.B.ConfigFile+"/is no folder")
	if says(t, out, "INBOX: ", "couldn't be saved"); err == nil {
		t.Errorf("the import has succeeded: %s", out)
	}
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", `only here \Flagged`)

	saved := savedMessages(t, importFrom(t, source, p))
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1")
	if files := must.Get(filepath.Glob(saved + "/*.eml"))(t); len(files) != 1 {
		t.Errorf("the copy has %v", files)
	}
	awaitSafe(t, p)
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", saved, user))(t), "1 message restored")
	importFrom(t, source, p)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", `only here \Flagged`)
}

// The server's own user has no home, and nor has a container's, whose root folder doesn't outlast it.
func TestBugJ15WithNoHomeTheMailIsSavedBesideTheWitness(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1", "2", "3")
	importFrom(t, source, p)
	old := login(t, source, user)
	for _, home := range []string{filepath.Join(t.TempDir(), "missing"), "", "/"} {
		for _, command := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
			old.do("%s", command)
		}
		cmd := exec.CommandContext(t.Context(), pairtest.Program(t), "import", "imap", "--plain", "imap://"+source.IMAP, "-")
		cmd.Env, cmd.Dir = append(os.Environ(), "TWINBOX_CONFIG="+p.B.ConfigFile, "HOME="+home), t.TempDir()
		cmd.Stdin = strings.NewReader(user + ":" + pair.Password + "\n")
		out, err := cmd.CombinedOutput()
		if err != nil || !strings.HasPrefix(savedMessages(t, string(out)), p.B.Witness+".deleted/") {
			t.Fatalf("with the home %q the import says (%v): %s", home, err, out)
		}
	}
}
