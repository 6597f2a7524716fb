package clients

import (
	"errors"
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
)

func savedMessages(t *testing.T, out string) string {
	t.Helper()
	found := regexp.MustCompile(`saved 1 message of INBOX in (.*?); `).FindStringSubmatch(out)
	if found == nil {
		t.Fatalf("the import names no copy: %s", out)
	}
	return found[1]
}

// Bug J15. To an import, this source is just like one whose user has deleted "only here".
func TestAReusedUIDThatIsExpungedDestroysNothing(t *testing.T) {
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

	for _, replace := range []string{"--replace=false", "--replace"} {
		out, err := importWith(t, source, p, replace, "--save-in", p.B.ConfigFile+"/is no folder")
		if says(t, out, "INBOX: ", "couldn't be saved"); err == nil {
			t.Errorf("the import has succeeded: %s", out)
		}
		expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", `only here \Flagged`)
	}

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

// Bug J15. The server's own user has no home, and nor has a container's, whose root folder doesn't outlast it.
func TestWithNoHomeTheMailIsSavedBesideTheWitness(t *testing.T) {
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

// Bug J16. The source shows each of some folders in turn as Work, and ends with the mail that it had at first.
func TestASourceThatComesBackToItsMailDoublesNothing(t *testing.T) {
	t.Parallel()
	first := scriptedFolder{20, []string{"a", "b"}}
	for change, commands := range map[string][]string{
		"renamed": {"RENAME Work Done"},
		"moved":   {"CREATE Done", "SELECT Work", "MOVE 1 Done", "CLOSE"},
	} {
		for name, turns := range map[string][]scriptedFolder{
			"an empty one":        {{21, nil}, first},
			"another":             {{21, []string{"c"}}, first},
			"another, and a copy": {{21, []string{"c"}}, {22, first.subjects}},
			"to and fro":          {{21, first.subjects}, first, {21, nil}, {22, nil}, first},
		} {
			t.Run(change+", "+name, func(t *testing.T) {
				t.Parallel()
				source, p := scripted(t), operated(t, stayLinked)
				source.change(func() { source.subjects, source.others = []string{"1"}, map[string]scriptedFolder{"Work": first} })
				must.Get(source.importTo(t, p))(t)
				now := login(t, p.A, user)
				for _, command := range commands {
					now.do("%s", command)
				}
				for _, f := range turns {
					source.change(func() { source.others["Work"] = f })
					must.Get(source.importTo(t, p, "--replace"))(t)
				}
				says(t, must.Get(source.importTo(t, p))(t), "0 new messages")
				all := converged(t, p, user)
				both := slices.Sorted(slices.Values(append(all["Work"].contents(), all["Done"].contents()...)))
				expect(t, "the account", slices.DeleteFunc(both, func(s string) bool { return s == "c" }), "a", "b")
			})
		}
	}
}

// Bug J16.
func TestNorDoesItBringBackDeletedMailUnasked(t *testing.T) {
	t.Parallel()
	source, p := scripted(t), operated(t, stayLinked)
	source.change(func() {
		source.subjects, source.others = []string{"1"}, map[string]scriptedFolder{"Work": {20, []string{"deleted here"}}}
	})
	must.Get(source.importTo(t, p))(t)
	login(t, p.A, user).do("DELETE Work")
	source.change(func() { source.others["Work"] = scriptedFolder{21, nil} })
	must.Get(source.importTo(t, p))(t)
	source.change(func() { source.others["Work"] = scriptedFolder{20, []string{"deleted here"}} })
	importRefuses(t, &pair.Server{IMAP: source.address}, p, "Work: ", "--replace")
	expect(t, "Work", converged(t, p, user)["Work"].contents())
}

// Bug J16. Its user has moved a message here, and deleted it at the source, which is then put back to before that.
func TestNorDoesOneThatIsPutBackDoubleMailThatWasMovedHere(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "moved", "stays")
	whileStopped(t, source, source.Snapshot, "backup")
	importFrom(t, source, p)
	now, old := login(t, p.A, user), login(t, source, user)
	now.do("SELECT INBOX")
	now.do("MOVE 1 Trash")
	for _, command := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "LOGOUT"} {
		old.do("%s", command)
	}
	deliver(t, source, "new")
	importFrom(t, source, p)
	whileStopped(t, source, source.Restore, "backup")
	must.Get(importWith(t, source, p, "--replace"))(t)
	says(t, importFrom(t, source, p), "0 new messages")
	all := converged(t, p, user)
	expect(t, "INBOX", all["INBOX"].contents(), "new", "stays")
	expect(t, "Trash", all["Trash"].contents(), "moved")
}

// Bug J16. The folder has kept one that the source has deleted, so it has as many as the last run counted.
func TestNorDoesACountThatIsRightByChance(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "inbox")
	old := login(t, source, user)
	old.do("CREATE Work")
	old.append("Work", "", "moved")
	old.append("Work", "", "kept")
	importFrom(t, source, p)
	now := login(t, p.A, user)
	now.do("SELECT Work")
	now.do("MOVE 1 Trash")
	for _, commands := range [][]string{
		{"SELECT Work", `STORE 2 +FLAGS (\Deleted)`, "CLOSE"},
		{"CREATE Rebuilt", "SELECT Work", "COPY 1 Rebuilt", "SELECT INBOX", "DELETE Work", "RENAME Rebuilt Work"},
	} {
		for _, command := range commands {
			old.do("%s", command)
		}
		says(t, importFrom(t, source, p), "0 new messages")
	}
	all := converged(t, p, user)
	expect(t, "Work", all["Work"].contents(), "kept")
	expect(t, "Trash", all["Trash"].contents(), "moved")
}

// Bug L11. A folder gets a new UIDVALIDITY at the source, as when Dovecot rebuilds its index, and somebody has read one message in it here.
// The next run of the import brings all of its mail a second time, with what the user had deleted here.
func TestANewUIDValidityAtTheSourceDoublesNothing(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "inbox")
	old := login(t, source, user)
	old.do("CREATE Work")
	for _, subject := range []string{"1", "2", "3"} {
		old.append("Work", "", subject)
	}
	importFrom(t, source, p)
	now := login(t, p.A, user)
	now.do("SELECT Work")
	now.do(`STORE 1 +FLAGS (\Seen)`)
	now.do("LOGOUT")

	for _, command := range []string{"CREATE Rebuilt", "SELECT Work", "COPY 1:* Rebuilt", "SELECT INBOX", "DELETE Work", "RENAME Rebuilt Work"} {
		old.do("%s", command)
	}
	t.Log(importFrom(t, source, p))
	expect(t, "Work", converged(t, p, user)["Work"].contents(), `1 \Seen`, "2", "3")
}

// Bug L1. One run of the import reads a source that is behind: the other side of a Dovecot pair, or a server that was put back from
// a backup. It takes the mail that this source has yet to get for deleted, and deletes it here, though the source's UIDNEXT shows
// that it never had it. Later runs against the right source fetch only UIDs above those, and say that all is up to date.
func TestAnImportFromASourceThatIsBehindLosesNoMail(t *testing.T) {
	t.Parallel()
	for name, behind := range map[string]bool{"control": false, "one run reads the side that is behind": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, p := dovecot(t, ""), operated(t, stayLinked)
			stopped := func(do func(string) error, snapshot string) {
				must.Succeed(t, source.Stop())
				must.Succeed(t, do(snapshot))
				must.Succeed(t, source.Start())
				must.Succeed(t, source.WaitReady(t.Context()))
			}
			deliver(t, source, "1", "2")
			stopped(source.Snapshot, "behind")
			deliver(t, source, "3", "4")
			stopped(source.Snapshot, "current")
			importFrom(t, source, p)
			expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", "2", "3", "4")

			if behind {
				stopped(source.Restore, "behind")
				out, _ := twinbox(t, p.B, user+":"+pair.Password+"\n", "import", "imap", "--plain", "imap://"+source.IMAP, "-") // it may refuse
				t.Log(out)
			}
			stopped(source.Restore, "current")
			t.Log(importFrom(t, source, p))
			expect(t, "the source's INBOX", subjectsIn(must.Get(survey(source, user))(t)["INBOX"]), "1", "2", "3", "4")
			expect(t, "after a last run that exits with 0, INBOX", converged(t, p, user)["INBOX"].contents(), "1", "2", "3", "4")
		})
	}
}

// Bug L1. A source that is put back from a backup gives its new mail UIDs that an earlier run has seen. That mail is never fetched.
func TestAnImportFromASourceThatWasPutBackTakesItsNewMail(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	must.Succeed(t, errors.Join(source.Stop(), source.Snapshot("backup"), source.Start(), source.WaitReady(t.Context())))
	deliver(t, source, "2")
	importFrom(t, source, p)
	must.Succeed(t, errors.Join(source.Stop(), source.Restore("backup"), source.Start(), source.WaitReady(t.Context())))
	time.Sleep(time.Second) // so that its date differs
	deliver(t, source, "since the restore")
	out, err := twinbox(t, p.B, user+":"+pair.Password+"\n", "import", "imap", "--plain", "imap://"+source.IMAP, "-")
	if inbox := converged(t, p, user)["INBOX"]; err == nil && inbox.uidOf("since the restore") == 0 { // to fail would do as well
		t.Errorf("INBOX holds %q after a run that said: %s", inbox.contents(), out)
	}
}

func subjectsIn(f folder) (subjects []string) {
	for uid := uint32(1); uid < f.UIDNext; uid++ {
		if m, found := f.Mail[uid]; found {
			subjects = append(subjects, m.Subject)
		}
	}
	return subjects
}
