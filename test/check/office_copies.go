package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A key for age, which guards nothing but these runs' backups.
const (
	ageIdentity  = "AGE-SECRET-KEY-1KXTFP7KRN7JJURQLHCVP7YNRZR5TP8Y5X3HGPWSAHSFH6R3XEAQQY2GFLK"
	ageRecipient = "age1nhplmylvdeja3xmzvefejvadaf9kkwm35m3r4dnkgnzjelfdj3ds4rg2aa"
)

var (
	wroteLine     = regexp.MustCompile(`(?m)^Wrote (\S+): `)
	judgedFolders = append(slices.Concat(planes...), floodFolder)
)

// Archivist takes backups of either side, restores each on a server of its own, and records what is there. Side b's are encrypted.
type Archivist struct {
	desk
	side  int
	whole [2]string // each side's last backup that exited with 0
}

func (a *Archivist) identity(side int) []string {
	if side == 0 {
		return nil
	}
	_ = os.WriteFile(a.copies("identity"), []byte(ageIdentity), 0o600) // the command says if it can't read it
	return []string{"--identity", a.copies("identity")}
}

func (a *Archivist) step() {
	if !a.due(3 * time.Second) {
		return
	}
	a.side = 1 - a.side
	side := a.side
	words := []string{a.copies(sideName(side))}
	if side == 1 {
		words = append(words, "--encrypt-to", ageRecipient)
	}
	taken := a.run(side, 0, "backup", "", words...)
	wrote := wroteLine.FindStringSubmatch(taken.Text)
	if taken.Outcome != done || !a.want(wrote != nil, "D32", 0, side, "backup exited with 0, and says: %.300s", taken.Text) {
		return
	}
	os.RemoveAll(a.whole[side]) // any may be deleted
	a.whole[side] = wrote[1]
	err := a.read(taken, wrote[1])
	a.want(err == nil, "D32", 0, side, "the backup of %v to %v can't be read: %v", taken.Start, taken.End, err)
}

func (a *Archivist) read(taken Event, backup string) error {
	s, with := a.scratch, settings{key: "the key of no pair at all", peer: nowhere, peerAdmin: nowhere}
	for account := range a.accounts {
		with.accounts = append(with.accounts, account)
	}
	s.side = taken.Side
	if err := errors.Join(os.RemoveAll(s.dir), s.configure(a.options, with)); err != nil {
		return err
	}
	if out, err := s.command(append([]string{"restore", "server", backup}, a.identity(s.side)...)...); err != nil {
		return errors.New(out)
	}
	defer s.kill()
	if err := s.serveAlone(); err != nil {
		return err
	}
	for account := range a.accounts {
		session := a.visit(s, account)
		defer session.close()
		for _, folder := range judgedFolders {
			e := session.list(folder, true)
			if e == nil {
				return fmt.Errorf("%s of u%d can't be listed", folder, account)
			}
			if read, _ := session.readBodies("1:*"); read != len(e.Mail) {
				return fmt.Errorf("%s of u%d has %d bodies for %d messages", folder, account, read, len(e.Mail))
			}
			a.add(Event{Op: "backup", Account: account, Side: taken.Side, Start: taken.Start, End: taken.End, Folder: folder, Outcome: done, Mail: e.Mail})
		}
	}
	return nil
}

// compare checks the last whole backups, whatever runs have broken off since.
func (a *Archivist) compare(folders map[string]*Event) {
	for side := range 2 {
		backup := a.whole[side]
		if backup == "" {
			continue
		}
		out, err := a.servers[side].command(append([]string{"backup", "--check", backup}, a.identity(side)...)...)
		a.want(err == nil, "D32", 0, side, "backup --check says: %.400s", out)
		if side == 1 {
			found := findIn(backup, []byte("example.test"), []byte("Subject: m"), []byte("twinbox bodies"))
			a.attempt("D32", side, found != "", "reading an encrypted backup without its key: %s", found)
		}
	}
}

// findIn returns a file below dir that has one of the texts.
func findIn(dir string, texts ...[]byte) (found string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		if slices.ContainsFunc(texts, func(text []byte) bool { return bytes.Contains(data, text) }) {
			found = path
		}
		return nil
	})
	return found
}

// Exporter writes the ordinary accounts out as Maildirs, and records what is there.
type Exporter struct{ desk }

func (x *Exporter) step() {
	if x.due(2 * time.Second) {
		x.export(x.IntN(x.accounts))
	}
}

// compare exports the last account at rest, when the judge knows it exactly.
func (x *Exporter) compare(map[string]*Event) { x.succeeds("D33", x.export(x.accounts-1)) }

func (x *Exporter) export(account int) Event {
	dir := x.copies("export")
	defer os.RemoveAll(dir)
	run := x.run(x.anySide(), account, "export", "", address(account), dir)
	if run.Outcome != done {
		return run
	}
	for _, folder := range judgedFolders {
		e := Event{Op: "export", Account: account, Side: run.Side, Start: run.Start, End: run.End, Folder: folder, Outcome: done}
		err := x.readMaildir(filepath.Join(dir, strings.TrimSuffix("."+folder, "INBOX")), &e)
		if x.want(err == nil, "D33", account, run.Side, "the export of %s: %v", folder, err) {
			x.add(e)
		}
	}
	return run
}

var (
	maildirFlags = map[rune]string{'S': `\Seen`, 'F': `\Flagged`, 'R': `\Answered`, 'T': `\Deleted`, 'D': `\Draft`}
	uidlistHead  = regexp.MustCompile(`^3 V(\d+) `)
	uidlistLine  = regexp.MustCompile(`(?m)^(\d+) .*:(\S+)$`)
	keywordLine  = regexp.MustCompile(`(?m)^(\d+) (\S+)$`)
)

func (x *Exporter) readMaildir(dir string, into *Event) error {
	list, _ := os.ReadFile(filepath.Join(dir, "dovecot-uidlist"))
	keywords, _ := os.ReadFile(filepath.Join(dir, "dovecot-keywords"))
	files, err := os.ReadDir(filepath.Join(dir, "cur"))
	head, listed := uidlistHead.FindSubmatch(list), uidlistLine.FindAllStringSubmatch(string(list), -1)
	if err != nil || head == nil || len(listed) != len(files) {
		return fmt.Errorf("%d files for %d UIDs (%v)", len(files), len(listed), err)
	}
	into.Validity = number[uint32](string(head[1]))
	uids, flags := map[string]uint32{}, map[rune]string{}
	for _, l := range listed {
		uids[l[2]] = number[uint32](l[1])
	}
	for _, l := range keywordLine.FindAllStringSubmatch(string(keywords), -1) {
		flags['a'+rune(number[int](l[1]))] = l[2]
	}
	for _, file := range files {
		name, letters, _ := strings.Cut(file.Name(), ":2,")
		text, _ := os.ReadFile(filepath.Join(dir, "cur", file.Name()))
		info, err := file.Info()
		m := Mail{Token: x.post.tokenOf(fmt.Sprintf("M%x", sha256.Sum256(text))), UID: uids[name], Size: int64(len(text))}
		if err != nil || m.Token == "" || m.UID == 0 {
			return fmt.Errorf("%s has no UID, or bytes that nobody sent", file.Name())
		}
		m.Date = info.ModTime().UTC().Format("02-Jan-2006 15:04:05 -0700")
		for _, letter := range letters {
			m.Flags = append(m.Flags, maildirFlags[letter]+flags[letter])
		}
		into.Mail = append(into.Mail, m)
	}
	return nil
}

// Restorer has mail deleted at each checkpoint, and brings it back from a backup during the round, again and again.
type Restorer struct {
	desk
	backup   string
	lines    []string // what the account should end with
	restored bool     // a run has exited with 0
}

func (r *Restorer) restore() Event {
	return r.run(r.anySide(), restored, "restore account", "", r.backup, address(restored))
}

func (r *Restorer) step() {
	if r.backup != "" && r.due(1500*time.Millisecond) && r.restore().Outcome == done {
		r.restored = true
	}
}

func (r *Restorer) describe(s *Session) []string {
	lines := s.inventory(func(folder *Event, m Mail) string { return fmt.Sprint(folder.Folder, " ", m.Token, m.Flags, m.Date) })
	for _, l := range s.do("GETACL Sent").lines {
		lines = append(lines, l.text)
	}
	return lines
}

func (r *Restorer) compare(map[string]*Event) {
	if r.backup != "" {
		if !r.restored || r.lostChanges.Load() {
			r.succeeds("D32", r.restore())
		}
		for side, server := range r.servers {
			s := r.visit(server, restored)
			r.expect("D32", restored, side, "the account, after restore account", r.lines, r.describe(s))
			s.close()
		}
	}
	s := r.visit(r.servers[r.anySide()], restored)
	defer s.close()
	folders := []string{"INBOX", "Sent", "Drafts"}
	for _, folder := range folders {
		s.remove(r.some(s, folder, 2)) // before the backup, so for good
		r.fill(s, folder, 30)
	}
	s.remove(r.some(s, "Trash", 1))
	s.do("SETACL Sent %s lr", address(host))
	r.await(Status.safe, time.Minute)
	os.RemoveAll(r.copies("account"))
	taken := r.run(r.anySide(), 0, "backup", "", r.copies("account"))
	if r.backup, r.restored = r.copies("account"), false; taken.Outcome != done {
		r.backup = ""
	}
	r.succeeds("D32", taken)
	s.do("DELETEACL Sent %s", address(host))
	s.do("UID MOVE %s Drafts", r.some(s, "INBOX", 8)) // it still has these, so they stay where they are
	r.fill(s, "Trash", 2)
	r.lines = r.describe(s)
	for _, folder := range folders[:2] {
		s.remove(r.some(s, folder, 2))
	}
}

// Importer changes the source at each checkpoint, and imports it during the round, again and again.
// One folder is in use on the pair too, and what was done to it there must stay.
type Importer struct {
	desk
	folders []string
	undone  map[string]string // token -> "gone", or "marked"
	worked  bool              // a run has exited with 0
}

const usedFolder = "Used"

// importOnce says that more runs will come, as the runbook asks of all but the last.
func (i *Importer) importOnce() Event {
	return i.run(i.anySide(), imported, "import imap", address(imported)+":"+password+"\n", "imap://"+i.source.address(portIMAP), "-", "--plain", "--more")
}

func (i *Importer) step() {
	if i.due(1500*time.Millisecond) && i.importOnce().Outcome == done {
		i.worked = true
	}
}

func (i *Importer) describe(s *Session, source bool) []string {
	lines := s.inventory(func(folder *Event, m Mail) string {
		if source && i.undone[m.Token] == "gone" {
			return ""
		} else if source && i.undone[m.Token] == "marked" {
			m.Flags = append([]string{"$Here"}, m.Flags...)
		}
		return fmt.Sprint(folder.Folder, " ", m.Token, m.Flags, m.Date, " as ", folder.Validity, "/", m.UID)
	})
	return append(slices.DeleteFunc(lines, func(l string) bool { return l == "" }), names(s.do(`LSUB "" *`), true)...)
}

func (i *Importer) compare(map[string]*Event) {
	source := i.visit(i.source, imported)
	defer source.close()
	if i.folders == nil {
		i.folders = []string{"INBOX"}
		source.do("CREATE " + usedFolder)
	} else {
		if !i.worked || i.lostChanges.Load() {
			i.succeeds("D33", i.importOnce())
		}
		due := i.describe(source, true)
		for side, server := range i.servers {
			s := i.visit(server, imported)
			found := i.describe(s, false)
			i.expect("D33", imported, side, "the account, after an import", due, found)
			// Once that has broken it stays so, and would hide worse.
			i.expect("D33", imported, side, "the source's mail, and what was deleted here", i.vital(due, due), i.vital(found, due))
			if side == 1 {
				i.use(s)
			}
			s.close()
		}
	}
	i.worked = false
	if name := fmt.Sprint("Made", len(i.folders)); len(i.folders) < 8 && source.do("CREATE %s", name).ok() {
		i.folders = append(i.folders, name)
	}
	source.do("%s %s", pick(i.Rand, []string{"SUBSCRIBE", "UNSUBSCRIBE"}), pick(i.Rand, i.folders))
	for _, folder := range i.folders {
		source.remove(i.some(source, folder, 3))
		source.do("UID STORE %s %sFLAGS.SILENT (Red)", i.some(source, folder, 3), pick(i.Rand, []string{"+", "-"}))
		i.fill(source, folder, 15)
	}
	i.fill(source, usedFolder, 4)
}

// vital keeps only the folder and the token of each line, and only for mail that the source has, or that was deleted here.
func (i *Importer) vital(lines, source []string) (kept []string) {
	has := map[string]bool{}
	for _, l := range source {
		has[placeAndToken.FindString(l)] = true
	}
	for _, l := range lines {
		if m := placeAndToken.FindStringSubmatch(l); m != nil && (has[m[0]] || i.undone[m[1]] == "gone") {
			kept = append(kept, m[0])
		}
	}
	return kept
}

var placeAndToken = regexp.MustCompile(`^\S+ (m\d+x)`)

// use deletes one message on the pair, and flags another.
func (i *Importer) use(s *Session) {
	if e := s.list(usedFolder, true); e != nil && len(e.Mail) > 1 {
		last := e.Mail[len(e.Mail)-2:]
		s.remove(setOf(last[:1]))
		s.do("UID STORE %s +FLAGS.SILENT ($Here)", setOf(last[1:]))
		i.undone[last[0].Token], i.undone[last[1].Token] = "gone", "marked"
	}
}
