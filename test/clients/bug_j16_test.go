package clients

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// The source shows each of some folders in turn as Work, and ends with the mail that it had at first.
func TestBugJ16ASourceThatComesBackToItsMailDoublesNothing(t *testing.T) {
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

func TestBugJ16NorDoesItBringBackDeletedMailUnasked(t *testing.T) {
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

// Its user has moved a message here, and deleted it at the source, which is then put back to before that.
func TestBugJ16NorDoesOneThatIsPutBackDoubleMailThatWasMovedHere(t *testing.T) {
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

// The folder has kept one that the source has deleted, so it has as many as the last run counted.
func TestBugJ16NorDoesACountThatIsRightByChance(t *testing.T) {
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
