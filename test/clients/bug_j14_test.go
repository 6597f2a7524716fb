package clients

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// jumpedSinceAnImport returns a pair that has lost a machine, and so has raised every folder's numbers. Only Used has been changed there.
func jumpedSinceAnImport(t *testing.T) (session, *pair.Server, *pair.Pair) {
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1", "2")
	old := login(t, source, user)
	old.do("CREATE Used")
	old.append("Used", "", "3")
	importFrom(t, source, p)
	now := login(t, p.A, user)
	now.do("SELECT Used")
	now.do(`STORE 1 +FLAGS (\Seen)`)
	loseAMachine(t, p)
	return old, source, p
}

func loseAMachine(t *testing.T, p *pair.Pair) {
	before := converged(t, p, user)["INBOX"].UIDNext
	awaitSafe(t, p)
	p.B.Kill()
	must.Succeed(t, p.B.Wipe())
	must.Succeed(t, os.RemoveAll(p.B.Witness))
	must.Succeed(t, p.B.Start())
	if inbox := converged(t, p, user)["INBOX"]; inbox.UIDNext < before+1<<20 {
		t.Fatalf("the numbers have not jumped: %v", inbox)
	}
	awaitSafe(t, p)
}

func TestBugJ14ALostDiskPutsNoFolderInUse(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	for _, command := range []string{"SELECT Used", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "SELECT INBOX", `STORE 2 +FLAGS (\Flagged)`} {
		old.do("%s", command)
	}
	importFrom(t, source, p)
	old.do(`STORE 1 +FLAGS (\Deleted)`)
	old.do("CLOSE")
	deliver(t, source, "4")
	importFrom(t, source, p)
	all := converged(t, p, user)
	expect(t, "INBOX", all["INBOX"].contents(), `2 \Flagged`, "4")
	expect(t, "Used", all["Used"].contents(), `3 \Seen`)
}

func TestBugJ14NorDoesMailThatItHasCostItsUID(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	deliver(t, source, "4")
	importFrom(t, source, p)
	for _, command := range []string{"SELECT INBOX", `STORE 1,3 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	importFrom(t, source, p)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "2")
}

func TestBugJ14MailUnderOurUIDsFollowsItsOwnOriginal(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	importFrom(t, source, p)
	loseAMachine(t, p)
	for _, subject := range []string{"twice", "twice", "gone", "5"} {
		old.append("INBOX", "", subject)
	}
	importFrom(t, source, p)
	before := converged(t, p, user)["INBOX"]
	for _, command := range []string{"SELECT INBOX", `STORE 4 +FLAGS (\Flagged)`, `STORE 5 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	saved := savedMessages(t, importFrom(t, source, p))
	says(t, importFrom(t, source, p), "0 new messages", "0 changes")
	inbox := converged(t, p, user)["INBOX"]
	if expect(t, "INBOX", inbox.contents(), "1", "2", "5", "twice", `twice \Flagged`); inbox.uidOf("5") != before.uidOf("5") {
		t.Errorf("INBOX was %v, and is %v", before, inbox)
	}

	// What is done here still ends that.
	awaitSafe(t, p)
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", saved, user))(t), "1 message restored")
	says(t, importFrom(t, source, p), "0 changes")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", "2", "5", "gone", "twice", `twice \Flagged`)
}

func TestBugJ14NorDoTwoLostDisksBetweenTheSameRuns(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	loseAMachine(t, p)
	for _, command := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	importFrom(t, source, p)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "2")
}

func TestBugJ14ADeletionThatIsLeftOutIsNotedWhateverItsUIDHere(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	old.append("Used", "", "4")
	importFrom(t, source, p)
	for _, command := range []string{"SELECT Used", `STORE 2 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	says(t, importFrom(t, source, p), "Used is in use here, so it keeps what it has of 1 message")
}

// The machine that is lost has shown the source's next UID for mail of its own, and nothing that is left knows of that.
func TestAnImportReusesNoUIDThatALostMachineHasShown(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, "")
	deliver(t, source, "1", "2")
	importFrom(t, source, p)
	awaitSafe(t, p)
	home, other := p.A, p.B
	if mailbox.Home(user) == mailbox.B {
		home, other = other, home
	}
	other.Kill()
	alone := login(t, home, user)
	alone.append("INBOX", "", "lost")
	says(t, fmt.Sprint(alone.do("SELECT INBOX")), "UIDNEXT 4")
	home.Kill()
	must.Succeed(t, errors.Join(home.Wipe(), os.RemoveAll(home.Witness), other.Start(), home.Start()))
	converged(t, p, user)
	awaitSafe(t, p)
	deliver(t, source, "3")
	importFrom(t, source, p)
	if uid := converged(t, p, user)["INBOX"].uidOf("3"); uid <= 3 {
		t.Errorf("the source's new mail has UID %d, and a client has seen other mail as 3", uid)
	}
}
