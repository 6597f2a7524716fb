package clients

import (
	"fmt"
	"maps"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// operated starts a pair whose sides know each other's admin ports.
func operated(t *testing.T, config string) *pair.Pair {
	p := pairtest.New(t, pair.Options{})
	for i, s := range p.Servers() {
		must.Succeed(t, s.Configure(fmt.Sprintf("admin.peer = %q\n%s", p.Servers()[1-i].Admin, config)))
	}
	must.Succeed(t, p.Start(t.Context()))
	converged(t, p, user)
	return p
}

// twinbox runs a command with a server's configuration, and returns what it printed.
func twinbox(t *testing.T, s *pair.Server, input string, args ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), pairtest.Program(t), args...)
	cmd.Env, cmd.Stdin = append(os.Environ(), "TWINBOX_CONFIG="+s.ConfigFile, "HOME="+filepath.Dir(s.ConfigFile), "GORACE=atexit_sleep_ms=0"), strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("twinbox %v: %w\n%s", args, err, out)
	}
	return string(out), err
}

func says(t *testing.T, out string, want ...string) {
	t.Helper()
	for _, text := range want {
		if !strings.Contains(out, text) {
			t.Fatalf("the command says %q, without %q", out, text)
		}
	}
}

// dovecot starts one server, which doesn't replicate.
func dovecot(t *testing.T, config string) *pair.Server {
	s := pairtest.New(t, pair.Options{Dovecot: true, Config: "mail_plugins =\n" + config}).A
	must.Succeed(t, s.Start())
	must.Succeed(t, s.WaitReady(t.Context()))
	return s
}

func importFrom(t *testing.T, source *pair.Server, p *pair.Pair, flags ...string) string {
	t.Helper()
	args := append([]string{"import", "imap", "--plain", "imap://" + source.IMAP, "-"}, flags...)
	return must.Get(twinbox(t, p.B, user+":"+pair.Password+"\n", args...))(t)
}

func (s session) append(folder, flags, subject string) {
	s.t.Helper()
	must.Get(s.Append(folder, flags, letter(subject)))(s.t)
}

// alike asserts that clients can't tell two servers' folders apart, but for modseqs that have risen.
func alike(t *testing.T, source, target *pair.Server) {
	t.Helper()
	old, now := login(t, source, user), login(t, target, user)
	for name, want := range must.Get(survey(source, user))(t) {
		got := must.Get(look(now.IMAP, name))(t)
		if got.UIDValidity != want.UIDValidity || got.UIDNext != want.UIDNext || got.HighestModSeq <= want.HighestModSeq {
			t.Errorf("%s is %+v, and at the source %+v", name, got.Folder, want.Folder)
		}
		var lines [2][]string
		for i, s := range []session{old, now} {
			s.do("EXAMINE %s", client.Quote(name))
			for _, line := range s.do("UID FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])").Untagged {
				m := line.Message()
				flags := slices.DeleteFunc(slices.Sorted(slices.Values(m.Flags)), func(f string) bool { return f == `\Recent` })
				lines[i] = append(lines[i], fmt.Sprint(m.UID, flags, line.Fields.At(0).List.Get("INTERNALDATE"), string(m.Body)))
			}
		}
		expect(t, name, lines[1], lines[0]...)
	}
}

const roamingConfig = `IMAPStore far
Host 127.0.0.1
Port %s
User %s
Pass %s
SSLType None
AuthMechs LOGIN

MaildirStore near
Path ./
Inbox ./INBOX
SubFolders Verbatim

Channel all
Far :far:
Near :near:
Patterns *
Create Near
Expunge Both
SyncState *
`

// mbsync synchronises every folder, and returns how many messages it downloaded.
func mbsync(t *testing.T, dir string, s *pair.Server) int {
	_, port, _ := net.SplitHostPort(s.IMAP)
	write(t, dir, ".mbsyncrc", fmt.Sprintf(roamingConfig, port, user, pair.Password))
	return strings.Count(run(t, dir, "mbsync", "--debug-net", "all"), "BODY.PEEK[]")
}

func TestMbsyncDownloadsNothingAgainAfterAnImport(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	source, p, cache := dovecot(t, ""), operated(t, stayLinked), t.TempDir()
	deliver(t, source, "1", "2", "3", "4", "5")
	old := login(t, source, user)
	for _, name := range []string{"Sent", "Work/2026", "Entw&APw-rfe", "Old", "Empty"} {
		old.do("CREATE %s", name)
	}
	old.do("SUBSCRIBE Work/2026")
	for _, verb := range []string{"CREATE", "SUBSCRIBE", "DELETE"} {
		old.do("%s Gone", verb)
	}
	old.append("Work/2026", `\Seen Later $Forwarded`, "6")
	old.do(`APPEND Entw&APw-rfe "17-Jul-1996 02:44:25 +0000" {4+}` + "\r\n\r\nHi")
	old.append("Sent", "", "7")
	old.append("Sent", "", "7")
	old.append("Old", "", "8")
	old.do("SELECT INBOX")
	old.do(`UID STORE 2,5 +FLAGS (\Deleted)`)
	old.do("EXPUNGE")

	says(t, importFrom(t, source, p), "8 new messages", "1 of 1 account up")
	converged(t, p, user)
	alike(t, source, p.A)

	// The old server goes on for a while, and a second run fetches only that.
	deliver(t, source, "9")
	old.do(`UID STORE 1 +FLAGS (\Flagged)`)
	old.do("UID MOVE 3 Sent")
	old.do("DELETE Old")
	if n := mbsync(t, cache, source); n != 8 {
		t.Fatalf("mbsync downloaded %d messages from Dovecot", n)
	}
	says(t, importFrom(t, source, p), "2 new messages", "2 changes")
	imported := converged(t, p, user)
	says(t, importFrom(t, source, p), "0 new messages", "0 changes")
	if again := converged(t, p, user); !reflect.DeepEqual(imported, again) {
		t.Errorf("a run with nothing to do changed %v into %v", imported, again)
	}
	withoutPeer(t, p, p.B, func() { alike(t, source, p.B) })
	expect(t, "the tree", slices.Sorted(maps.Keys(imported)), "Drafts", "Empty", "Entw&APw-rfe", "INBOX", "Junk", "Sent", "Trash", "Work/2026")
	var subscribed []string
	for _, line := range login(t, p.A, user).do(`LSUB "" *`).Untagged {
		subscribed = append(subscribed, line.Fields.At(2).String())
	}
	expect(t, "LSUB", subscribed, "Drafts", "Gone", "Junk", "Trash", "Work/2026")

	for _, s := range p.Servers() {
		if n := mbsync(t, cache, s); n != 0 {
			t.Errorf("mbsync downloaded %d messages again from side %v", n, s.Side)
		}
	}
	alike(t, source, p.A) // nor did it upload or delete any
	deliver(t, p.A, "10")
	if n := mbsync(t, cache, p.B); n != 1 {
		t.Errorf("mbsync downloaded %d messages after one delivery", n)
	}

	// The imported UIDVALIDITY is lower than the one that a new disk starts with, and must survive that.
	for _, s := range p.Servers() {
		awaitSafe(t, p) // one lost disk at a time
		s.Kill()
		must.Succeed(t, s.Wipe())
		must.Succeed(t, s.Start())
		if now := converged(t, p, user)["INBOX"]; now.UIDValidity != imported["INBOX"].UIDValidity {
			t.Errorf("side %v's lost disk changed the UIDVALIDITY", s.Side)
		}
	}
}

func TestAnImportNeverGivesOneNumberToTwoMessages(t *testing.T) {
	t.Parallel()
	// Both take a UIDVALIDITY from the clock, and the source's must not be ours: TestImport (merge) has that case.
	source := dovecot(t, "")
	deliver(t, source, "1", "2")
	p := operated(t, stayLinked)
	deliver(t, p.A, "early")
	says(t, importFrom(t, source, p), "fetch 1 message again")
	first := converged(t, p, user)["INBOX"]
	if first.uidOf("1") != 1 || first.uidOf("2") != 2 || first.uidOf("early") < 3 {
		t.Fatalf("INBOX is %v", first)
	}

	// Both servers go on: the source issues the number that would be next, and "early" keeps its own. Bug import.
	deliver(t, source, "3", "4", "5")
	old, now := login(t, source, user), login(t, p.A, user)
	old.do("SELECT INBOX")
	old.do(`UID STORE 1 +FLAGS (\Deleted)`)
	old.do("EXPUNGE")
	now.do("SELECT INBOX")
	now.do(`UID STORE 2 +FLAGS (\Deleted)`)
	now.do("EXPUNGE")
	says(t, importFrom(t, source, p), "fetch 3 messages again", "left out for 1 message")
	says(t, importFrom(t, source, p), "0 new messages")
	last := converged(t, p, user)["INBOX"]
	expect(t, "INBOX", last.contents(), "1", "3", "4", "5", "early")
	for uid, m := range last.Mail {
		if last.UIDValidity != first.UIDValidity || last.uidOf("early") != first.uidOf("early") || m.Subject != "1" && uid < 6 {
			t.Errorf("%q has UID %d, which clients of the source know as another message: %v", m.Subject, uid, last)
		}
	}
}

func TestImportByAMasterUserInBatches(t *testing.T) {
	t.Parallel()
	certFile, keyFile := pairtest.Certificate(t)
	source := dovecot(t, fmt.Sprintf(`ssl = yes
ssl_cert = <%s
ssl_key = <%s
mail_fsync = never
namespace inbox {
  prefix = INBOX.
  separator = .
}
passdb {
  driver = static
  args = password=sesame
  master = yes
}`, certFile, keyFile))
	p, dir := operated(t, stayLinked), t.TempDir()
	old := login(t, source, user)
	old.do("CREATE INBOX.Lists.Go")
	old.append("INBOX.Lists.Go", "", "1")
	for range 10 {
		old.do("SELECT INBOX.Lists.Go")
		old.do("COPY 1:* INBOX.Lists.Go")
	}
	write(t, dir, "password", "sesame\n")
	_, port, _ := net.SplitHostPort(source.IMAP)
	untrusted, _ := twinbox(t, p.A, user+":x\n", "import", "imap", "imap://localhost:"+port, "-")
	says(t, untrusted, "unknown authority", "--ca-file")
	out, err := twinbox(t, p.A, "# a passwd-file\n"+user+":{SHA}x::\nstranger@example.test\n"+pair.User(1)+"\n",
		"import", "imap", "--ca-file", certFile, "--master", "root", "--master-password-file", filepath.Join(dir, "password"), "imap://localhost:"+port, "-")
	if says(t, out, "1,024 new messages", "stranger@example.test: FAILED", "2 of 3 accounts"); err == nil {
		t.Error("the command succeeded, though one account failed")
	}
	want, got := must.Get(look(old.IMAP, "INBOX.Lists.Go"))(t), converged(t, p, user)["Lists/Go"]
	if got.UIDValidity != want.UIDValidity || !slices.Equal(slices.Sorted(maps.Keys(got.Mail)), slices.Sorted(maps.Keys(want.Mail))) {
		t.Errorf("the folder is %+v, and at the source %+v", got.Folder, want.Folder)
	}
}

// The library's own error is sometimes only "use of closed network connection".
func TestAnImportSaysThatItDistrustsTheCertificate(t *testing.T) {
	t.Parallel()
	source := httptest.NewTLSServer(nil) // it gets no further than the handshake
	defer source.Close()
	out, _ := twinbox(t, operated(t, stayLinked).A, user+":x\n", "import", "imap", "imaps://"+source.Listener.Addr().String(), "-")
	says(t, out, "unknown authority", "--ca-file")
}

// Dovecot makes an empty mailbox for an account whose mail has been cleared away.
func TestAnImportFromAnEmptiedSourceDeletesNothingUnasked(t *testing.T) {
	t.Parallel()
	source, emptied, p := dovecot(t, ""), dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "1")
	old := login(t, source, user)
	old.do("CREATE Archive")
	old.append("Archive", "", "2")
	importFrom(t, source, p)
	before := converged(t, p, user)
	time.Sleep(time.Until(time.Unix(int64(before["INBOX"].UIDValidity)+1, 0))) // Dovecot takes it from the clock

	again := func(flags ...string) (string, error) {
		return twinbox(t, p.A, user+":"+pair.Password+"\n", append(flags, "--plain", "imap://"+emptied.IMAP, "-")...)
	}
	out, _ := again("import", "imap")
	if now := converged(t, p, user); !reflect.DeepEqual(before, now) {
		t.Fatalf("the import changed %v into %v", before, now)
	}
	says(t, out, "FAILED", "--replace")
	must.Get(again("import", "imap", "--replace"))(t)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents())
}
