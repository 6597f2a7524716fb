package clients

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// putBackBeforeAFolder returns a source that was put back from a backup, which lacks just the imported folder Later.
func putBackBeforeAFolder(t *testing.T) (*pair.Server, *pair.Pair) {
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	whileStopped(t, source, source.Snapshot, "backup")
	old := login(t, source, user)
	old.do("CREATE Later")
	old.append("Later", "", "2")
	old.do("LOGOUT")
	importFrom(t, source, p)
	whileStopped(t, source, source.Restore, "backup")
	return source, p
}

// Bug L1.
func TestASourceThatLacksOnlyAFolderDeletesNothingUnasked(t *testing.T) {
	t.Parallel()
	source, p := putBackBeforeAFolder(t)
	importRefuses(t, source, p, "Later: ", "--replace")
	expect(t, "Later", converged(t, p, user)["Later"].contents(), "2")
	says(t, must.Get(importWith(t, source, p, "--replace"))(t), "deleted the folder Later, with 1 message")
}

// Bug L1.
func TestASourceThatLacksOnlyAFolderAndHasHadMailSinceDeletesNothingUnasked(t *testing.T) {
	t.Parallel()
	source, p := putBackBeforeAFolder(t)
	deliver(t, source, "3")
	out, _ := importWith(t, source, p)
	expect(t, out+"Later", converged(t, p, user)["Later"].contents(), "2")

	// Folders that were made since are no sign of it either, even once a run has brought them.
	old := login(t, source, user)
	for _, command := range []string{"CREATE First", "CREATE Second", "DELETE First"} {
		old.do("%s", command)
	}
	for _, subject := range []string{"4", "5"} {
		deliver(t, source, subject)
		importRefuses(t, source, p, "1 new message", "Later: ", "--replace")
	}
	expect(t, "Later", converged(t, p, user)["Later"].contents(), "2")
}

// Bug L1.
func TestAFolderThatWasRenamedAndThinnedOutIsStillFollowed(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	old := login(t, source, user)
	old.do("CREATE Work")
	old.append("Work", "", "2")
	old.append("Work", "", "3")
	importFrom(t, source, p)
	for _, command := range []string{"RENAME Work Done", "SELECT Done", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
		old.do("%s", command)
	}
	deliver(t, source, "4")
	says(t, importFrom(t, source, p), "1 folder deleted")
	expect(t, "Done", converged(t, p, user)["Done"].contents(), "3")
}

// losingAFolder returns a source whose disk is just as if its user had deleted the imported folder Lost. Its snapshot "whole" has that.
func losingAFolder(t *testing.T, commands ...string) (*pair.Server, *pair.Pair) {
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	old := login(t, source, user)
	old.do("CREATE Lost")
	old.append("Lost", `\Seen Later`, "2")
	old.append("Lost", "", "twice")
	old.append("Lost", "", "twice")
	old.do(`APPEND Lost "17-Jul-1996 02:44:25 +0000" {4+}` + "\r\n\r\nHi")
	for _, command := range append(commands, "LOGOUT") {
		old.do("%s", command)
	}
	importFrom(t, source, p)
	deliver(t, source, "3")
	whileStopped(t, source, source.Snapshot, "whole")
	whileStopped(t, source, os.RemoveAll, homeOf(t, source)+"/box/mailboxes/Lost")
	return source, p
}

func savedPlace(t *testing.T, out string) string {
	t.Helper()
	found := regexp.MustCompile(`saved the mail of Lost in (.*); `).FindStringSubmatch(out)
	if found == nil {
		t.Fatalf("the import names no copy: %s", out)
	}
	return found[1]
}

// Bug L1.
func TestASourceThatLacksAFolderButHasAYoungerOneDestroysNothing(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"CREATE Younger", "SUBSCRIBE Lost"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			source, p := losingAFolder(t, command)
			all := func() (lines []string) {
				converged(t, p, user)
				s := login(t, p.A, user)
				s.do("EXAMINE Lost")
				for _, line := range s.do("FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])").Untagged {
					lines = append(lines, fmt.Sprint(line.Fields))
				}
				s.do("LOGOUT")
				return lines
			}
			before := all()

			out, err := importWith(t, source, p, "--save-in", p.B.ConfigFile+"/is no folder")
			if says(t, out, "Lost: ", "couldn't be saved"); err == nil {
				t.Errorf("the import has succeeded: %s", out)
			}
			expect(t, "the folder that couldn't be saved", all(), before...)

			deliver(t, source, "4")
			out = importFrom(t, source, p)
			says(t, out, "1 folder deleted")
			saved := savedPlace(t, out)
			if info := must.Get(os.Stat(saved))(t); info.Mode().Perm() != 0o700 {
				t.Errorf("the copy has the mode %v", info.Mode())
			}
			awaitSafe(t, p)
			says(t, fails(t, p.A, "restore", "account", saved, "somebody.else@example.org"), "not of this account")
			for _, restored := range []string{"4 messages restored", "0 messages restored"} {
				says(t, must.Get(twinbox(t, p.A, "", "restore", "account", saved, user))(t), restored)
				importFrom(t, source, p)
				expect(t, "the folder that was brought back", all(), before...)
			}
		})
	}
}

// Bug L1.
func TestAFolderComesBackWholeWithTheSources(t *testing.T) {
	t.Parallel()
	source, p := losingAFolder(t, "CREATE Younger")
	saved := savedPlace(t, importFrom(t, source, p))
	whileStopped(t, source, source.Restore, "whole")
	says(t, importFrom(t, source, p), "4 new messages")
	converged(t, p, user)
	alike(t, source, p.A)
	awaitSafe(t, p)
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", saved, user))(t), "0 messages restored")
}

// Bug L1.
func TestASavedFolderThatHasRottedSaysSo(t *testing.T) {
	t.Parallel()
	source, p := losingAFolder(t, "CREATE Younger")
	saved := savedPlace(t, importFrom(t, source, p))
	write(t, saved, fmt.Sprintf("%x.eml", sha256.Sum256([]byte("\r\nHi"))), "\r\nHo")
	awaitSafe(t, p)
	says(t, fails(t, p.A, "restore", "account", saved, user), "3 messages restored", "no sound copy of UID 4")
}

// Bug L1.
func TestAFolderThatWasRenamedOrDeletedIsStillFollowed(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	old := login(t, source, user)
	for _, name := range []string{"Renamed", "Subscribed", "Emptied", "Deleted"} {
		old.do("CREATE %s", name)
		old.append(name, "", name)
	}
	old.do("CREATE Empty")
	old.do("SUBSCRIBE Subscribed")
	importFrom(t, source, p)
	for _, commands := range [][]string{
		{"RENAME Renamed Other"}, {"DELETE Empty"}, {"DELETE Subscribed"},
		{"SELECT Emptied", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "DELETE Deleted"},
	} {
		for _, command := range commands {
			old.do("%s", command)
		}
		says(t, importFrom(t, source, p), "1 folder deleted")
	}
}

// scriptedSource has an inbox, in which each UID is also the message's number.
type scriptedSource struct {
	address string

	mu         sync.Mutex
	subjects   []string
	fetches    int
	varies     bool // as a server's that makes each message up from its parts, with new MIME boundaries
	breaksAt   int  // the UID at whose bytes it breaks down, until this is set to 0
	brokenDown bool
	date       string
	flags      map[int]string // by UID
	others     map[string]scriptedFolder
	selected   string
	hangsUpAt  string // the command that it doesn't answer
}

type scriptedFolder struct {
	validity int // the inbox's is 7
	subjects []string
}

func scripted(t *testing.T) *scriptedSource {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	s := &scriptedSource{address: listener.Addr().String(), date: "17-Jul-1996 02:44:25 +0000"}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			fmt.Fprint(conn, "* OK [CAPABILITY IMAP4rev1] ready\r\n")
			for lines := bufio.NewScanner(conn); lines.Scan(); {
				tag, command, _ := strings.Cut(lines.Text(), " ")
				var hangsUp bool
				if s.change(func() { hangsUp = command == s.hangsUpAt || s.brokenDown && s.breaksAt != 0 }); hangsUp {
					break
				}
				fmt.Fprintf(conn, "%s%s OK done\r\n", s.answer(command), tag)
			}
			conn.Close()
		}
	}()
	return s
}

func (s *scriptedSource) answer(command string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var text strings.Builder
	words := strings.Fields(command)
	if words[0] == "EXAMINE" {
		s.selected = strings.Trim(words[1], `"`)
	}
	f, found := s.others[s.selected]
	if !found {
		f = scriptedFolder{7, s.subjects}
	}
	switch words[0] {
	case "CAPABILITY":
		return "* CAPABILITY IMAP4rev1\r\n"
	case "LIST":
		for _, name := range append(slices.Sorted(maps.Keys(s.others)), "INBOX") {
			fmt.Fprintf(&text, "* LIST () \"/\" %s\r\n", name)
		}
	case "EXAMINE":
		return fmt.Sprintf("* %d EXISTS\r\n* OK [UIDVALIDITY %d] .\r\n* OK [UIDNEXT %d] .\r\n", len(f.subjects), f.validity, len(f.subjects)+1)
	case "UID":
		if s.varies {
			s.fetches++
		}
		for span := range strings.SplitSeq(strings.ReplaceAll(words[2], "*", fmt.Sprint(len(f.subjects))), ",") {
			var from, through int
			fmt.Sscanf(span, "%d:%d", &from, &through)
			for uid := from; uid <= min(max(from, through), len(f.subjects)); uid++ {
				switch m := fmt.Sprintf("X-Made: %04d\r\n%s", s.fetches, letter(f.subjects[uid-1])); {
				case !strings.Contains(command, "BODY"):
					fmt.Fprintf(&text, "* %d FETCH (UID %[1]d FLAGS (%s) INTERNALDATE %q RFC822.SIZE %d)\r\n", uid, s.flags[uid], s.date, len(m))
				case uid == s.breaksAt:
					s.brokenDown = true
				default:
					fmt.Fprintf(&text, "* %d FETCH (UID %[1]d BODY[] {%d}\r\n%s)\r\n", uid, len(m), m)
				}
			}
		}
	}
	return text.String()
}

func (s *scriptedSource) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *scriptedSource) importTo(t *testing.T, p *pair.Pair, flags ...string) (string, error) {
	return importWith(t, &pair.Server{IMAP: s.address}, p, flags...)
}

// Bug L1.
func TestASourceWhoseBytesVaryCanBeImportedAgain(t *testing.T) {
	t.Parallel()
	source, p := scripted(t), operated(t, stayLinked)
	source.change(func() { source.varies, source.subjects = true, []string{"1", "2"} })
	must.Get(source.importTo(t, p))(t)
	source.change(func() { source.subjects = append(source.subjects, "3") })
	says(t, must.Get(source.importTo(t, p))(t), "1 new message,")
	says(t, must.Get(source.importTo(t, p, "--replace"))(t), "0 new messages")
	inbox := converged(t, p, user)["INBOX"]
	if expect(t, "INBOX", inbox.contents(), "1", "2", "3"); inbox.uidOf("3") != 3 {
		t.Errorf("INBOX is %v", inbox)
	}
}

func numbered(prefix string, n int) (subjects []string) {
	for i := range n {
		subjects = append(subjects, fmt.Sprintf("%s%04d", prefix, i))
	}
	return subjects
}

// Bug L1.
func TestAReplaceThatBreaksOffGoesOnWhereItWas(t *testing.T) {
	t.Parallel()
	source, p := scripted(t), operated(t, stayLinked)
	source.change(func() { source.subjects = numbered("a", 1100) })
	must.Get(source.importTo(t, p))(t)

	// The second batch has one that is here already, and one that is the same as one of the first.
	now := append(numbered("a", 1), numbered("b", 1150)...)
	now[1050], now[1060] = "a1050", now[5]
	source.change(func() { source.subjects, source.breaksAt = now, 1140 })
	if out, err := source.importTo(t, p, "--replace"); err == nil || !strings.Contains(out, "1,000 new messages") {
		t.Fatalf("it was to fail in its second batch: %s", out)
	}
	source.change(func() { source.breaksAt = 0 })
	must.Get(source.importTo(t, p))(t)
	says(t, must.Get(source.importTo(t, p))(t), "0 new messages")
	count := map[string]int{}
	for _, subject := range now {
		count[subject]++
	}
	for _, subject := range converged(t, p, user)["INBOX"].contents() {
		count[subject]--
	}
	for subject, n := range count {
		if n != 0 {
			t.Errorf("the source has %s %d more times than we", subject, n)
		}
	}
}

// Bug L11. Mail that was delivered to both servers, or copied at the source, has the same bytes in two folders.
func TestACopyInAnotherFolderDoesNotStandForNewMail(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "inbox")
	old := login(t, source, user)
	old.do("CREATE Work")
	old.append("Work", "", "1")
	importFrom(t, source, p)
	now := login(t, p.A, user)
	now.append("Trash", "", "new")
	now.do("SELECT Work")
	now.do(`STORE 1 +FLAGS (\Seen)`)
	for _, command := range []string{"CREATE Rebuilt", "SELECT Work", "COPY 1 Rebuilt", "SELECT INBOX", "DELETE Work", "RENAME Rebuilt Work"} {
		old.do("%s", command)
	}
	old.append("Work", "", "new")
	if _, err := importWith(t, source, p); err != nil {
		must.Get(importWith(t, source, p, "--replace"))(t)
	}
	expect(t, "Work", converged(t, p, user)["Work"].contents(), `1 \Seen`, "new")
}

// Bug S7.
func TestDovecotsOldMaildirDoesNotPassForAnExport(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, "mail_location = maildir:~/vmail/%u\n"), operated(t, stayLinked)
	deliver(t, source, "1")
	vmail := homeOf(t, source) + "/vmail"
	importFrom(t, source, p)
	deliver(t, p.A, "since")
	awaitSafe(t, p)
	says(t, fails(t, p.A, "export", "--all", vmail), user+": FAILED", "is no export")
	if left := must.Get(os.ReadDir(vmail + "/" + user + "/cur"))(t); len(left) != 1 {
		t.Errorf("Dovecot's folder now has %v", left)
	}
}

// Bug C1.
func TestAnImportTakesAllOfANamespace(t *testing.T) {
	t.Parallel()
	for _, listed := range []string{"yes", "no"} {
		t.Run("list = "+listed, func(t *testing.T) {
			t.Parallel()
			const namespace = "namespace {\ntype = %s\nseparator = /\nprefix = %s/\nlist = %s\nlocation = maildir:~/%[2]s\n}\n"
			source := dovecot(t, fmt.Sprintf(namespace, "public", "Team", listed)+fmt.Sprintf(namespace, "private", "Archive", listed))
			home := homeOf(t, source)
			for _, folder := range []string{"Team", "Team/.News", "Archive", "Archive/.Old"} {
				for _, dir := range []string{"cur", "new", "tmp"} {
					must.Succeed(t, os.MkdirAll(home+"/"+folder+"/"+dir, 0o700))
				}
				write(t, home+"/"+folder+"/new", "1.x", string(letter(folder)))
			}
			run(t, home, "chown", "-R", "--reference", home, ".")
			p := operated(t, stayLinked)
			for range 2 {
				importFrom(t, source, p)
				must.Get(importWith(t, source, p, "--namespace", "Team/"))(t)
			}
			all := converged(t, p, user)
			for name, subject := range map[string]string{"Team": "Team", "News": "Team/.News", "Archive": "Archive", "Archive/Old": "Archive/.Old"} {
				expect(t, name, all[name].contents(), subject)
			}
		})
	}
}

// Bug C1.
func TestAnotherNameForTheUsersFoldersDoublesNothing(t *testing.T) {
	t.Parallel()
	const alias = "namespace compat {\nseparator = /\nprefix = %s/\nlist = no\nalias_for =\n}\n"
	for _, prefix := range []string{"mail", "INBOX"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			source, p := dovecot(t, "mail_location = maildir:~/vmail/%u\n"+fmt.Sprintf(alias, prefix)), operated(t, stayLinked)
			deliver(t, source, "1")
			old := login(t, source, user)
			old.do("CREATE Work")
			old.append("Work", "", "2")
			says(t, importFrom(t, source, p), "2 new messages")
			says(t, importFrom(t, source, p), "0 new messages")
			all := converged(t, p, user)
			expect(t, "INBOX", all["INBOX"].contents(), "1")
			expect(t, "Work", all["Work"].contents(), "2")
		})
	}
}

// Bug L1. A folder that is in use here keeps what the source has deleted, so every later run finds that missing again.
func TestAnOldDeletionIsNoSignThatTheSourceHasGoneOn(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1", "2")
	importFrom(t, source, p)
	now, old := login(t, p.A, user), login(t, source, user)
	now.do("SELECT INBOX")
	now.do(`STORE 2 +FLAGS (\Seen)`)
	for _, command := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "LOGOUT"} {
		old.do("%s", command)
	}
	whileStopped(t, source, source.Snapshot, "backup")
	old = login(t, source, user)
	old.do("CREATE Later")
	old.append("Later", "", "3")
	old.do("LOGOUT")
	importFrom(t, source, p)
	whileStopped(t, source, source.Restore, "backup")
	importRefuses(t, source, p, "Later: ", "--replace")
	expect(t, "Later", converged(t, p, user)["Later"].contents(), "3")
}

// Bug C2. With a Maildir, Dovecot also lists the inbox as the root of the user's namespace.
func TestAnInboxThatIsListedTwiceIsImportedOnce(t *testing.T) {
	t.Parallel()
	const maildir = "mail_location = maildir:~/vmail/%u"
	for name, config := range map[string]string{
		"Mail":        maildir + "\nnamespace inbox {\nprefix = Mail/\n}\n",
		"Mail, fs":    maildir + ":LAYOUT=fs\nnamespace inbox {\nprefix = Mail/\n}\n",
		"Mail, sdbox": "mail_location = sdbox:~/vmail/%u\nnamespace inbox {\nprefix = Mail/\n}\n",
		"Mail, mbox":  "mail_location = mbox:~/vmail/%u\nnamespace inbox {\nprefix = Mail/\n}\n",
		"INBOX, mbox": "mail_location = mbox:~/vmail/%u\nnamespace inbox {\nprefix = INBOX/\n}\n",
		"INBOX":       maildir + "\nnamespace inbox {\nprefix = INBOX/\n}\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			prefix, _, _ := strings.Cut(name, ",")
			source, p := dovecot(t, config), operated(t, stayLinked)
			old := login(t, source, user)
			old.append("INBOX", "", "1")
			old.do("CREATE %s/Work", prefix)
			old.append(prefix+"/Work", "", "2")
			says(t, importFrom(t, source, p), "2 new messages")
			says(t, importFrom(t, source, p), "0 new messages")
			all := converged(t, p, user)
			expect(t, "INBOX", all["INBOX"].contents(), "1")
			expect(t, "Work", all["Work"].contents(), "2")
		})
	}
}

// Bug L1. Each source has gained folders from run to run. It is then put back to before Later was made, and has new mail.
func TestUIDValiditiesThatAreInNoOrderShowNothing(t *testing.T) {
	t.Parallel()
	type folders = map[string]scriptedFolder
	older, later := scriptedFolder{90, []string{"older"}}, []string{"1", "only here"}
	for name, runs := range map[string][]folders{
		"the inbox's is higher":                {{"Later": {3, later}}},
		"another's is higher":                  {{"Older": older, "Later": {20, later}}},
		"that of a folder that came before it": {{"Older": older}, {"Older": older, "Later": {20, later}}},
		"that of one which a run had missed":   {{"Later": {20, later}}, {"Older": older, "Later": {20, later}}},
		"all are the same":                     {{"Later": {7, later}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, p := scripted(t), operated(t, stayLinked)
			for _, others := range runs {
				source.change(func() { source.subjects, source.others = []string{"1"}, others })
				must.Get(source.importTo(t, p))(t)
			}
			source.change(func() {
				delete(source.others, "Later")
				source.subjects = []string{"1", "2"}
			})
			importRefuses(t, &pair.Server{IMAP: source.address}, p, "Later: ", "--replace")
			expect(t, "Later", converged(t, p, user)["Later"].contents(), later...)
		})
	}
}

// Bug L1.
func TestAFolderThatWasMadeBetweenRunsShowsThatAnOlderOneWasDeleted(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	old := login(t, source, user)
	importFrom(t, source, p)
	for _, name := range []string{"Done", "Next"} {
		old.do("CREATE %s", name)
		old.append(name, "", name)
		importFrom(t, source, p)
	}
	old.do("DELETE Done")
	deliver(t, source, "2")
	says(t, importFrom(t, source, p), "1 folder deleted")
}

// Bug L1. In a folder that is in use here, a message that we lack under an old UID may be one that its user has deleted.
func TestOldMailUnderAReusedUIDIsNotTakenForDeletedHere(t *testing.T) {
	t.Parallel()
	const old, older = "17-Jul-1996 02:44:25 +0000", "17-Jul-1995 02:44:25 +0000"
	for name, since := range map[string][]string{
		"the source is behind":        {older},
		"it has caught up":            {older, older},
		"it has had new mail as well": {older, "17-Jul-2006 02:44:25 +0000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, p := dovecot(t, ""), operated(t, stayLinked)
			add := func(date string, subjects ...string) {
				s := login(t, source, user)
				for _, subject := range subjects {
					s.do("APPEND INBOX %q {%d+}\r\n%s", date, len(letter(subject)), letter(subject))
				}
				s.do("LOGOUT")
			}
			add(old, "deleted here", "kept")
			importFrom(t, source, p)
			now := login(t, p.A, user)
			now.append("INBOX", "", "ours")
			now.do("SELECT INBOX")
			now.do(`STORE 1 +FLAGS (\Deleted)`)
			now.do("CLOSE")
			whileStopped(t, source, source.Snapshot, "backup")
			add(old, "lost 1", "lost 2")
			importFrom(t, source, p)

			whileStopped(t, source, source.Restore, "backup")
			want := []string{"kept", "lost 1", "lost 2", "ours"}
			for i, date := range since {
				want = append(want, fmt.Sprint("since ", i))
				add(date, want[len(want)-1])
			}
			importRefuses(t, source, p, "INBOX: ", "--replace")
			must.Get(importWith(t, source, p, "--replace"))(t)
			says(t, importFrom(t, source, p), "0 new messages")
			expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), want...)
		})
	}
}

// Bug L1.
func TestMailThatTheSourceHasGotBackIsNotTakenForDeletedHere(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1", "2")
	importFrom(t, source, p)
	whileStopped(t, source, source.Snapshot, "backup")
	old, now := login(t, source, user), login(t, p.A, user)
	for _, command := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE", "LOGOUT"} {
		old.do("%s", command)
	}
	importFrom(t, source, p)
	now.append("INBOX", "", "ours")
	whileStopped(t, source, source.Restore, "backup")
	importRefuses(t, source, p, "UID 1", "--replace")
	must.Get(importWith(t, source, p, "--replace"))(t)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "1", "2", "ours")
}

// Bug J13.
func TestABrokenConnectionIsNoReasonToReplace(t *testing.T) {
	t.Parallel()
	source, p := scripted(t), operated(t, stayLinked)
	source.change(func() { source.subjects = []string{"1"} })
	must.Get(source.importTo(t, p))(t)
	source.change(func() { source.hangsUpAt = "EXAMINE INBOX" })
	if out, err := source.importTo(t, p); err == nil || strings.Contains(out, "--replace") {
		t.Errorf("the import says: %s", out)
	}
}

// Bug L11. The source's new mail is also in another folder here, and must not pass for the imported message that is missing.
func TestACopyInAnotherFolderDoesNotStandForMailThatWasDeletedHere(t *testing.T) {
	t.Parallel()
	source, p := scripted(t), operated(t, stayLinked)
	source.change(func() {
		source.subjects, source.others = []string{"1"}, map[string]scriptedFolder{"Work": {20, []string{"deleted here"}}}
	})
	must.Get(source.importTo(t, p))(t)
	now := login(t, p.A, user)
	for _, command := range []string{"SELECT Work", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
		now.do("%s", command)
	}
	made := "X-Made: 0000\r\n" + string(letter("both"))
	must.Get(now.Append("INBOX", "", []byte(made)))(t)
	source.change(func() { source.others["Work"] = scriptedFolder{21, []string{"deleted here", "both"}} })
	importRefuses(t, &pair.Server{IMAP: source.address}, p, "Work: ", "--replace")
	expect(t, "Work", converged(t, p, user)["Work"].contents())
}

// Bug L11. Nor must mail that both servers have taken for the same folder.
func TestMailOfOurOwnDoesNotStandForMailThatWasDeletedHere(t *testing.T) {
	t.Parallel()
	source, p := scripted(t), operated(t, stayLinked)
	source.change(func() {
		source.subjects, source.others = []string{"1"}, map[string]scriptedFolder{"Work": {20, []string{"deleted here"}}}
	})
	must.Get(source.importTo(t, p))(t)
	now := login(t, p.A, user)
	for _, command := range []string{"SELECT Work", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
		now.do("%s", command)
	}
	must.Get(now.Append("Work", "", []byte("X-Made: 0000\r\n"+string(letter("both")))))(t)
	source.change(func() { source.others["Work"] = scriptedFolder{21, []string{"deleted here", "both"}} })
	importRefuses(t, &pair.Server{IMAP: source.address}, p, "Work: ", "--replace")
	expect(t, "Work", converged(t, p, user)["Work"].contents(), "both")
}
