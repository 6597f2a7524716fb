package clients

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Work's mail has UIDs of ours, as a machine has been lost. At the source it then takes the place of a folder that is in use here.
func TestBugJ17MailThatARunDeletesIsNotHereAlready(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	old.do("CREATE Work")
	importFrom(t, source, p)
	loseAMachine(t, p)
	old.append("Work", "", "4")
	importFrom(t, source, p)
	now := login(t, p.A, user)
	for _, command := range []string{"SELECT Used", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
		now.do("%s", command)
	}
	old.do("DELETE Used")
	old.do("RENAME Work Used")
	must.Get(importWith(t, source, p, "--replace"))(t)
	expect(t, "Used", converged(t, p, user)["Used"].contents(), "4")
}

// The source is put back to before a message that has a UID of ours, and then gets that again.
func TestBugJ17NorIsItInItsOwnFolder(t *testing.T) {
	t.Parallel()
	_, source, p := jumpedSinceAnImport(t)
	whileStopped(t, source, source.Snapshot, "before")
	deliver(t, source, "4")
	importFrom(t, source, p)
	whileStopped(t, source, source.Snapshot, "after")
	whileStopped(t, source, source.Restore, "before")
	must.Get(importWith(t, source, p, "--replace"))(t)
	whileStopped(t, source, source.Restore, "after")
	importFrom(t, source, p)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", "2", "4")
}

// Work is in use only by a flag, which is taken off again once a run has counted on its mail to stay.
func TestBugJ17AFolderThatARunHasFoundInUseStaysSo(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	old.do("CREATE Work")
	importFrom(t, source, p)
	loseAMachine(t, p)
	old.append("Work", "", "4")
	importFrom(t, source, p)
	loseAMachine(t, p)
	now := login(t, p.A, user)
	for _, command := range []string{"SELECT Used", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "SELECT Work", `STORE 1 +FLAGS (\Flagged)`} {
		now.do("%s", command)
	}
	old.do("DELETE Used")
	old.do("RENAME Work Used")
	must.Get(importWith(t, source, p, "--replace"))(t)
	now.do(`STORE 1 -FLAGS (\Flagged)`)
	must.Get(importWith(t, source, p, "--replace"))(t)
	all := converged(t, p, user)
	expect(t, "the two folders", append(all["Used"].contents(), all["Work"].contents()...), "4")
}

// Work is in use only as its message is in Trash, where a run counts on it. The message is then moved back.
func TestBugJ17SoDoesOneThatMailHasLeft(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	old.do("CREATE Work")
	old.append("Work", "", "4")
	importFrom(t, source, p)
	loseAMachine(t, p)
	now := login(t, p.A, user)
	for _, command := range []string{"SELECT Used", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "SELECT Work", "MOVE 1 Trash", "SELECT Trash"} {
		now.do("%s", command)
	}
	old.do("DELETE Used")
	old.do("RENAME Work Used")
	must.Get(importWith(t, source, p, "--replace"))(t)
	now.do("MOVE 1 Work")
	must.Get(importWith(t, source, p, "--replace"))(t)
	all := converged(t, p, user)
	expect(t, "the two folders", append(all["Used"].contents(), all["Work"].contents()...), "4")
}

// Work is called Job here while a run counts on its mail, and then gets its name back. No modseq tells of that.
func TestBugJ17SoDoesOneThatWasRenamed(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	old := login(t, source, user)
	old.do("CREATE Used")
	old.append("Used", "", "3")
	old.do("CREATE Work")
	for must.Get(look(old.IMAP, "Work"))(t).UIDValidity%3 == 2 { // one in the shared lane would change at the rename
		for _, command := range []string{"EXAMINE INBOX", "DELETE Work", "CREATE Work"} {
			old.do("%s", command)
		}
	}
	old.do("EXAMINE INBOX")
	old.append("Work", "", "4")
	importFrom(t, source, p)
	now := login(t, p.A, user)
	for _, command := range []string{"SELECT Used", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "RENAME Work Job"} {
		now.do("%s", command)
	}
	old.do("DELETE Used")
	old.do("RENAME Work Used")
	must.Get(importWith(t, source, p, "--replace"))(t)
	now.do("RENAME Job Work")
	must.Get(importWith(t, source, p, "--replace"))(t)
	all := converged(t, p, user)
	expect(t, "the two folders", append(all["Used"].contents(), all["Work"].contents()...), "4")
}
