package clients

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug UP3.
func TestAnImportPassesOverADeletedParentThatIsStillListed(t *testing.T) {
	t.Parallel()
	source, p := plainSource(), operated(t, stayLinked)
	source.folders = append(source.folders, [2]string{`(\HasChildren) "/" Old`, ""}, [2]string{`() "/" Old/2026`, "Old/2026"})
	says(t, must.Get(source.importTo(t, p))(t), "9 new messages")
	source.folders = append(source.folders, [2]string{`() "/" Childless`, ""})
	if out, err := source.importTo(t, p); err == nil {
		t.Errorf("any folder that can't be opened is passed over:\n%s", out)
	}
}

// Bug UP4.
func TestAVirtualFolderIsImportedOnlyIfItHasMailOfItsOwn(t *testing.T) {
	t.Parallel()
	views := must.Get(os.MkdirTemp("", "views"))(t) // Dovecot's user can't enter the test's own folder
	t.Cleanup(func() { os.RemoveAll(views) })
	must.Succeed(t, errors.Join(os.Chmod(views, 0o755), os.Mkdir(views+"/All", 0o755),
		os.WriteFile(views+"/All/dovecot-virtual", []byte("INBOX\nHidden/Own\n  all\n"), 0o644)))
	source := dovecot(t, "mail_plugins = virtual\n"+
		"namespace views {\nprefix = Views/\nseparator = /\nlocation = virtual:"+views+":INDEX=~/views\nmailbox All {\nspecial_use = \\All\n}\n}\n"+
		"namespace hidden {\nprefix = Hidden/\nseparator = /\nhidden = yes\nlist = no\nlocation = maildir:~/hidden\n}\n")
	old, p := login(t, source, user), operated(t, stayLinked)
	old.do("CREATE Hidden/Own")
	add := func(folder, subject string) { // all of one size and date
		old.do("APPEND %s \"01-Jan-2020 00:00:00 +0000\" {16+}\r\nSubject: %s\r\n\r\n", folder, subject)
	}
	for _, subject := range []string{"one", "two", "two"} {
		add("INBOX", subject)
	}
	says(t, importFrom(t, source, p), "3 new messages", "left out the virtual folder")
	add("Hidden/Own", "own")
	says(t, importFrom(t, source, p), "4 new messages")
}

// Bugs KL7 and K305. An empty folder can't show that it is virtual, so it is judged again once it has mail.
func TestAFolderIsVirtualByWhatItShowsAndNotByItsMarks(t *testing.T) {
	t.Parallel()
	views := must.Get(os.MkdirTemp("", "views"))(t) // Dovecot's user can't enter the test's own folder
	t.Cleanup(func() { os.RemoveAll(views) })
	must.Succeed(t, os.Chmod(views, 0o755))
	for name, rule := range map[string]string{"Everything": "INBOX\nKept/Old\n  all\n", "Answered": "INBOX\n  answered\n"} {
		must.Succeed(t, errors.Join(os.Mkdir(views+"/"+name, 0o755), os.WriteFile(views+"/"+name+"/dovecot-virtual", []byte(rule), 0o644)))
	}
	source := dovecot(t, "mail_plugins = virtual\n"+
		"namespace views {\nprefix = Search/\nseparator = /\nlocation = virtual:"+views+":INDEX=~/views\n}\n"+
		"namespace kept {\nprefix = Kept/\nseparator = /\nlocation = maildir:~/kept\n}\n"+
		"namespace inbox {\nmailbox Work/Starred {\nspecial_use = \\Flagged\n}\n}\n")
	old, p := login(t, source, user), operated(t, stayLinked)
	old.do("CREATE Kept/Old")
	old.do("CREATE Work/Starred")
	old.append("INBOX", "", "one")
	old.append("Kept/Old", "", "two")
	says(t, importFrom(t, source, p), "2 new messages", "left out the virtual folder Search/Everything")
	login(t, p.A, user).do("EXAMINE Work/Starred")
	old.append("INBOX", `\Answered`, "three")
	says(t, importFrom(t, source, p), "1 new message", "left out the virtual folder Search/Answered")
}

// Bug FB4.
func TestARealFolderIsNotTakenForAVirtualOne(t *testing.T) {
	t.Parallel()
	source := dovecot(t, "namespace views {\nprefix = Views/\nseparator = /\nlocation = maildir:~/views\nmailbox All {\nspecial_use = \\All\n}\n}\n"+
		"namespace inbox {\nmailbox Copies {\nspecial_use = \\Flagged\n}\n}\n")
	old, p := login(t, source, user), operated(t, stayLinked)
	old.do("CREATE Views/All")
	old.do("CREATE Copies")
	for folder, subject := range map[string]string{"INBOX": "one", "Copies": "one", "Views/All": "two"} { // all of one size and date
		old.do("APPEND %s \"01-Jan-2020 00:00:00 +0000\" {16+}\r\nSubject: %s\r\n\r\n", folder, subject)
	}
	says(t, importFrom(t, source, p), "3 new messages")
}

// Bug FB4.
func TestARealFolderOfCopiesIsImported(t *testing.T) {
	t.Parallel()
	source := dovecot(t, "namespace views {\nprefix = Views/\nseparator = /\nlocation = maildir:~/views\nmailbox All {\nspecial_use = \\All\n}\n}\n"+
		"namespace inbox {\nmailbox Work/Später {\nspecial_use = \\Flagged\n}\n}\n")
	old, p := login(t, source, user), operated(t, stayLinked)
	old.append("INBOX", "", "one")
	old.do("SELECT INBOX")
	for _, folder := range []string{"Views/All", "Work/Sp&AOQ-ter"} {
		old.do("CREATE %s", folder)
		old.do("COPY 1 %s", folder)
	}
	says(t, importFrom(t, source, p), "3 new messages")
}

// Bug UP5.
func TestAClientHearsOfAFlagThatWasSetAndClearedBetweenImports(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	old := login(t, source, user)
	old.append("INBOX", "", "one")
	old.append("INBOX", "", "two")
	importFrom(t, source, p)
	old.do("SELECT INBOX (CONDSTORE)")
	old.do(`STORE 1 +FLAGS (\Seen)`)
	seenAt := old.do("SELECT INBOX (CONDSTORE)").Folder().HighestModSeq
	old.do(`STORE 1 -FLAGS (\Seen)`)
	importFrom(t, source, p)
	now := login(t, p.B, user)
	now.do("EXAMINE INBOX")
	if changed := now.do("UID FETCH 1:* (FLAGS) (CHANGEDSINCE %d)", seenAt).Messages(); len(changed) == 0 || changed[0].UID != 1 {
		t.Errorf("the client hears of %v", changed)
	}
	says(t, importFrom(t, source, p), " 0 changes")
}

// Bug UG2.
func TestAnImportSavesTheScriptsThatItDeletes(t *testing.T) {
	t.Parallel()
	source, p, dir := plainSource(), operated(t, stayLinked), t.TempDir()
	source.script = "keep;"
	must.Get(source.importTo(t, p))(t)
	emptied := serveLines(t, func(in *bufio.Reader, out io.Writer) {
		for err := error(nil); err == nil; _, err = in.ReadString('\n') {
			fmt.Fprint(out, "OK\r\n")
		}
	})
	out := must.Get(importWith(t, &pair.Server{IMAP: serveLines(t, source.serveIMAP)}, p, "--sieve", emptied, "--save-in", dir))(t)
	says(t, out, " 1 change", "rules")
	saved := must.Get(filepath.Glob(dir + "/*/*/*.sieve"))(t)
	if len(saved) != 1 || string(must.Get(os.ReadFile(saved[0]))(t)) != source.script {
		t.Errorf("it has saved %v", saved)
	}
}

// Bug L1.
func TestAnImportSavesTheMailThatItReplaces(t *testing.T) {
	t.Parallel()
	source, p := plainSource(), operated(t, stayLinked)
	source.folders = append(source.folders, [2]string{`() "/" Last`, "Last"})
	must.Get(source.importTo(t, p))(t)
	source.folders, source.opening, source.messages = slices.Delete(source.folders, 1, 2), "* 2 EXISTS", 2 // which gives Last another UIDVALIDITY
	says(t, must.Get(source.importTo(t, p, "--replace"))(t), "saved 1 message of INBOX", "saved 3 messages of Last", "saved the mail of Work")
}
