package clients

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug J17. Work's mail has UIDs of ours, as a machine has been lost. At the source it then takes the place of a folder that is in use here.
func TestMailThatARunDeletesIsNotHereAlready(t *testing.T) {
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

// Bug J17. The source is put back to before a message that has a UID of ours, and then gets that again.
func TestNorIsItInItsOwnFolder(t *testing.T) {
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

// Bug J17. Work is in use only by a flag, which is taken off again once a run has counted on its mail to stay.
func TestAFolderThatARunHasFoundInUseStaysSo(t *testing.T) {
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

// Bug J17. Work is in use only as its message is in Trash, where a run counts on it. The message is then moved back.
func TestSoDoesOneThatMailHasLeft(t *testing.T) {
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

// Bug J17. Work is called Job here while a run counts on its mail, and then gets its name back. No modseq tells of that.
func TestSoDoesOneThatWasRenamed(t *testing.T) {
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

// Bug L15. A source may tell of a change of flags at any time (RFC 9051, section 7.5.2), with the UID if CONDSTORE is on. If that comes ahead of
// the answer to the import's FETCH, the library drops that message's real answer. The import only counts the answers, so one new message
// makes up for it. The message is deleted here, and no later run fetches it again.
func TestNewsOfAFlagDeletesNoMessage(t *testing.T) {
	t.Parallel()
	for name, news := range map[string]string{"control": "", "news of a flag": "* 1 FETCH (UID 1 FLAGS (\\Seen))\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, source := operated(t, stayLinked), new(numberedSource)
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
			defer listener.Close()
			go source.serve(listener)
			run := func() {
				t.Log(must.Get(twinbox(t, p.A, user+":x\n", "import", "imap", "--plain", "imap://"+listener.Addr().String(), "-"))(t))
			}
			source.messages.Store(2)
			run()
			source.once.Store(new("* 3 EXISTS\r\n" + news))
			run()
			run()
			expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", "2", "3")
		})
	}
}

// numberedSource has only an inbox, in which each UID is also the message's number and subject.
type numberedSource struct {
	messages atomic.Int64
	once     atomic.Pointer[string] // begins the answer to the next FETCH, as a message arrives
}

func (s *numberedSource) serve(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		fmt.Fprint(conn, "* OK [CAPABILITY IMAP4rev1] ready\r\n")
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			tag, command, _ := strings.Cut(lines.Text(), " ")
			fmt.Fprintf(conn, "%s%s OK done\r\n", s.answer(command), tag)
		}
		conn.Close()
	}
}

func (s *numberedSource) answer(command string) (text string) {
	switch verb, _, _ := strings.Cut(command, " "); verb {
	case "CAPABILITY":
		return "* CAPABILITY IMAP4rev1\r\n"
	case "LIST":
		return "* LIST () \"/\" INBOX\r\n"
	case "EXAMINE":
		return fmt.Sprintf("* %d EXISTS\r\n* OK [UIDVALIDITY 7] .\r\n* OK [UIDNEXT %d] .\r\n", s.messages.Load(), s.messages.Load()+1)
	case "UID":
		if news := s.once.Swap(nil); news != nil {
			text = *news
			s.messages.Add(1)
		}
		var from int64
		fmt.Sscanf(command, "UID FETCH %d", &from)
		for uid := from; uid <= s.messages.Load(); uid++ {
			if m := letter(fmt.Sprint(uid)); strings.Contains(command, "BODY") {
				text += fmt.Sprintf("* %d FETCH (UID %[1]d BODY[] {%d}\r\n%s)\r\n", uid, len(m), m)
			} else {
				text += fmt.Sprintf("* %d FETCH (UID %[1]d FLAGS () INTERNALDATE \"17-Jul-1996 02:44:25 +0000\" RFC822.SIZE %d)\r\n", uid, len(m))
			}
		}
	}
	return text
}
