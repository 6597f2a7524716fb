package clients

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// losingABatch returns a pair whose home has lost its disk when a batch's records had crossed a narrow link, and its large body had not.
func losingABatch(t *testing.T, folder string) (*pair.Server, *pair.Pair) {
	source, p := dovecot(t, ""), operated(t, stayLinked)
	home := p.Servers()[mailbox.Home(user)]
	other := p.Servers()[home.Side.Other()]
	noise := make([]byte, 4<<20)
	rand.Read(noise)
	large := "Subject: large\r\n\r\n" + base64.StdEncoding.EncodeToString(noise) + "\r\n"
	old := login(t, source, user)
	if folder != "INBOX" {
		old.do("CREATE %s", folder)
	}
	must.Get(old.Append(folder, "", []byte(large)))(t)
	old.do("LOGOUT")

	p.Wire.SetRate(64 << 10)
	first := make(chan error, 1)
	go func() {
		_, err := twinbox(t, other, user+":"+pair.Password+"\n", "import", "imap", "--plain", "imap://"+source.IMAP, "-")
		first <- err
	}()
	watcher := login(t, other, user)
	must.Eventually(t, func() error {
		if _, err := watcher.Do("EXAMINE %s", folder); err != nil {
			watcher.Close()
			watcher = login(t, other, user) // a new UIDVALIDITY ends a session that has the folder open
			return err
		}
		listed, err := watcher.Do("UID FETCH 1:* FLAGS") // refused if the import has just given the folder the source's UIDVALIDITY
		if err == nil && len(listed.Untagged) == 0 {
			return errors.New("the batch's records have yet to cross")
		}
		return err
	})
	home.Kill()
	must.Succeed(t, home.Wipe())
	t.Log(<-first)
	p.Wire.SetRate(0)
	must.Succeed(t, errors.Join(home.Start(), home.WaitReady(t.Context())))
	return source, p
}

// listsNoLoss allows only the word that the lost disk had changes of its own: the servers can't know that an import has made them again.
func listsNoLoss(t *testing.T, s *pair.Server) {
	t.Helper()
	out, _ := twinbox(t, s, "", "loss", "--json") // that word makes it fail
	if strings.Count(out, `"count":0`) != 2 || strings.Contains(out, `"gaps"`) || strings.Contains(out, `"error"`) {
		t.Errorf("loss says %s", out)
	}
}

// Bug E8.
func TestAnImportBringsAgainWhatALostDiskTookWithIt(t *testing.T) {
	t.Parallel()
	source, p := losingABatch(t, "INBOX")
	home := p.Servers()[mailbox.Home(user)]
	must.Eventually(t, func() error { // it fails until the sides have met
		_, err := importWith(t, source, p)
		return err
	})
	awaitSafe(t, p)
	listsNoLoss(t, home)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "large")
}

// Bug E8.
func TestNorDoesItBringThatTwiceFromASourceThatWasRebuilt(t *testing.T) {
	t.Parallel()
	source, p := losingABatch(t, "Work")
	must.Await(t, "the lost message is hidden", func() bool { return len(converged(t, p, user)["Work"].Mail) == 0 })
	login(t, p.A, user).append("Work", "", "ours")
	old := login(t, source, user)
	for _, command := range []string{"CREATE Rebuilt", "SELECT Work", "COPY 1 Rebuilt", "SELECT INBOX", "DELETE Work", "RENAME Rebuilt Work"} {
		old.do("%s", command)
	}
	must.Eventually(t, func() error { // it fails until the sides have met
		_, err := importWith(t, source, p, "--replace")
		return err
	})
	awaitSafe(t, p)
	for _, s := range p.Servers() { // which also has it look again for what it had lost
		listsNoLoss(t, s)
	}
	expect(t, "Work", converged(t, p, user)["Work"].contents(), "large", "ours")
}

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

// Bug J14.
func TestALostDiskPutsNoFolderInUse(t *testing.T) {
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

// Bug J14.
func TestNorDoesMailThatItHasCostItsUID(t *testing.T) {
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

// Bug J14.
func TestMailUnderOurUIDsFollowsItsOwnOriginal(t *testing.T) {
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

// Bug J14.
func TestNorDoTwoLostDisksBetweenTheSameRuns(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	loseAMachine(t, p)
	for _, command := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	importFrom(t, source, p)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "2")
}

// Bug J14.
func TestADeletionThatIsLeftOutIsNotedWhateverItsUIDHere(t *testing.T) {
	t.Parallel()
	old, source, p := jumpedSinceAnImport(t)
	old.append("Used", "", "4")
	importFrom(t, source, p)
	for _, command := range []string{"SELECT Used", `STORE 2 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	says(t, importFrom(t, source, p), "Used is in use here, so it keeps what it has of 1 message")
}

// Bug J14. The machine that is lost has shown the source's next UID for mail of its own, and nothing that is left knows of that.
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
	says(t, fmt.Sprint(alone.do("SELECT INBOX")), "UIDNEXT 65540")
	home.Kill()
	must.Succeed(t, errors.Join(home.Wipe(), os.RemoveAll(home.Witness), other.Start(), home.Start()))
	converged(t, p, user)
	awaitSafe(t, p)
	deliver(t, source, "3")
	importFrom(t, source, p)
	if uid := converged(t, p, user)["INBOX"].uidOf("3"); uid <= 65539 {
		t.Errorf("the source's new mail has UID %d, and a client has seen other mail as 65539", uid)
	}
}
