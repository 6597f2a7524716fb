package clients

import (
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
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
	awaitSafe(t, p)
	p.B.Kill()
	must.Succeed(t, p.B.Wipe())
	must.Succeed(t, os.RemoveAll(p.B.Witness))
	must.Succeed(t, p.B.Start())
	if inbox := converged(t, p, user)["INBOX"]; inbox.UIDNext < 1<<20 {
		t.Fatalf("the numbers have not jumped: %v", inbox)
	}
	awaitSafe(t, p)
	return old, source, p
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
	if isolate.KnownBug(t) {
		return
	}
	old, source, p := jumpedSinceAnImport(t)
	deliver(t, source, "4")
	importFrom(t, source, p)
	for _, command := range []string{"SELECT INBOX", `STORE 1,3 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	importFrom(t, source, p)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "2")
}
