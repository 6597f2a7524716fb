package clients

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// filled returns a pair whose user's inbox has some messages.
func filled(t *testing.T, messages int) *pair.Pair {
	source, p := scripted(t), operated(t, stayLinked)
	source.change(func() { source.subjects = numbered("a", messages) })
	must.Get(source.importTo(t, p))(t)
	awaitSafe(t, p)
	return p
}

// running leaves what a command does in the middle of its work: a lock, and a file that it has written.
func running(t *testing.T, lock, written string) io.Closer {
	must.Succeed(t, os.MkdirAll(filepath.Dir(written), 0o700))
	must.Succeed(t, os.WriteFile(written, nil, 0o600))
	return must.Get(vfs.Default.Lock(lock))(t)
}

// Bug J1.
func TestASecondRunLeavesTheFirstsFilesAlone(t *testing.T) {
	t.Parallel()
	p, backups, vmail := filled(t, 1), t.TempDir(), t.TempDir()
	second := func(lock, written string, args ...string) {
		first := running(t, lock, written)
		says(t, fails(t, p.A, args...), "another")
		must.Get(os.Stat(written))(t)
		must.Succeed(t, first.Close())
		must.Get(twinbox(t, p.A, "", args...))(t)
	}
	second(vmail+"/.partial/,lock", vmail+"/.partial/"+user+"/cur/1", "export", "--all", vmail)

	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	must.Succeed(t, p.A.Stop())
	must.Succeed(t, p.A.Wipe())
	second(p.A.Data+"/lock", p.A.Data+"/partial/bodies/1", "restore", "server", backups)
	must.Succeed(t, p.A.Start())
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "a0000")
}

// Bug J2.
func TestTwoRestoresAtOnceBringMailBackOnce(t *testing.T) {
	t.Parallel()
	const messages = 300
	p, backups := filled(t, messages), t.TempDir()
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	must.Get(twinbox(t, p.A, "", "mail", "expunge", user, "--folder", "INBOX", "--every-message"))(t)
	var both sync.WaitGroup
	for _, s := range p.Servers() {
		both.Go(func() { _, _ = twinbox(t, s, "", "restore", "account", backups, user) }) // either may give way
	}
	both.Wait()
	must.Get(twinbox(t, p.A, "", "restore", "account", backups, user))(t)
	if got := len(converged(t, p, user)["INBOX"].Mail); got != messages {
		t.Errorf("%d messages have come back, of %d", got, messages)
	}
}

// Bug J3.
func TestNoConditionIsPassedOver(t *testing.T) {
	t.Parallel()
	p := filled(t, 1) // its date is in 1996
	expunge := []string{"mail", "expunge", user, "--folder", "INBOX"}
	for _, conditions := range [][]string{
		{"--before", "1990-01-01", "--before", "30d"}, {"--since", "30d", "--since", "1990-01-01"}, {"--larger", "1MiB", "--larger", "1B"},
	} {
		says(t, must.Get(twinbox(t, p.A, "", append(expunge, conditions...)...))(t), "Expunged 0 messages")
	}
	for _, flags := range []string{"Keep Later", `Keep,\Flagged`, "(Keep)"} {
		says(t, fails(t, p.A, append(expunge, "--no-flag", flags)...), "no message can have")
	}
	for _, condition := range []string{"--before", "--since", "--larger"} {
		fails(t, p.A, append(expunge, "--subject", "a", condition, "")...)
	}
	says(t, must.Get(twinbox(t, p.A, "", append(expunge, "--before", "30d", "--since", "1990-01-01", "--larger", "1B")...))(t), "Expunged 1 message")
	says(t, fails(t, p.A, "import", "imap", "imap://127.0.0.1:1", "-"), "names no account")
}

// Bug J4.
func TestTheJunkHookHearsOfMailThatOnlyThePeerCanRead(t *testing.T) {
	t.Parallel()
	var heard atomic.Value
	filter := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		message, _ := io.ReadAll(r.Body)
		heard.Store(subjectOf(message))
	}))
	t.Cleanup(filter.Close)
	p := operated(t, fmt.Sprintf("junk.spam_url = %q\n", filter.URL)+stayLinked)
	deliver(t, p.A, "pills")
	awaitSafe(t, p)
	spoil(t, p.A, "pills", rot)
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	awaitSafe(t, p)
	s := login(t, p.A, user)
	s.do("SELECT INBOX")
	s.do("MOVE 1 Junk")
	must.Await(t, "the filter has heard of it", func() bool { return heard.Load() == "pills" })
}

// Bug J4. The call for a message whose space has been reused is still on the disk when the side starts, without its peer.
func TestACallForMailThatIsGoneHoldsUpNoOtherWhileApart(t *testing.T) {
	t.Parallel()
	var heard atomic.Bool
	filter := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { heard.Store(true) }))
	t.Cleanup(filter.Close)
	p := operated(t, fmt.Sprintf("junk.spam_url = %q\n", filter.URL))
	deliver(t, p.A, "pills")
	awaitSafe(t, p)
	must.Succeed(t, p.Stop())
	must.Succeed(t, os.MkdirAll(p.A.Witness+".junk", 0o700))
	write(t, p.A.Witness+".junk", "0", `{"Account": "`+user+`", "Calls": [{"Spam": true, "Content": "AQID", "Size": 3}]}`)
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	s := login(t, p.A, user)
	s.do("SELECT INBOX")
	s.do("MOVE 1 Junk")
	must.Await(t, "the filter has heard of it", heard.Load)
}

// Bug J4. The calls are kept beside the witness, so they outlive the disk. An empty one can't tell that a message has gone.
func TestACallOutlivesADiskSwapWhileApart(t *testing.T) {
	t.Parallel()
	var up atomic.Bool
	var heard atomic.Value
	filter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !up.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		message, _ := io.ReadAll(r.Body)
		heard.Store(subjectOf(message))
	}))
	t.Cleanup(filter.Close)
	p := operated(t, fmt.Sprintf("junk.spam_url = %q\n", filter.URL)+stayLinked)
	deliver(t, p.A, "pills")
	s := login(t, p.A, user)
	s.do("SELECT INBOX")
	s.do("MOVE 1 Junk")
	awaitSafe(t, p)
	must.Succeed(t, p.Stop())
	must.Succeed(t, p.A.Wipe())
	up.Store(true)
	before := strings.Count(p.A.Log(), "the Junk hook")
	must.Succeed(t, p.A.Start())
	must.Await(t, "the side has tried the call", func() bool { return strings.Count(p.A.Log(), "the Junk hook") > before })
	if strings.Contains(p.A.Log(), "gave up a call") {
		t.Fatal("the call was dropped")
	}
	must.Succeed(t, p.B.Start())
	must.Await(t, "the filter has heard of it", func() bool { return heard.Load() == "pills" })
}

// Bug J6.
func TestTheJunkHookHearsOfMovesBetweenAccounts(t *testing.T) {
	t.Parallel()
	heard := make(chan string, 16)
	filter := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		message, _ := io.ReadAll(r.Body)
		heard <- r.URL.Path + " " + subjectOf(message)
	}))
	t.Cleanup(filter.Close)
	p := operated(t, fmt.Sprintf("junk = {spam_url = '%s/spam', ham_url = '%[1]s/ham'}\n", filter.URL)+stayLinked)
	deliver(t, p.A, "pills", "loans", "lunch")
	owner, usersJunk := login(t, p.A, user), "Shared/"+user+"/Junk"
	owner.do("SETACL INBOX %s lrite", bob)
	owner.do("SETACL Junk %s lrite", bob)
	owner.append("Junk", "", "invoice")
	guest := login(t, p.A, bob)
	for _, command := range []string{
		"SELECT " + usersInbox, "COPY 3 INBOX", "COPY 2 Junk", "MOVE 1 Junk", "SELECT " + usersJunk, "MOVE 1 INBOX", "SELECT INBOX", "MOVE 1 " + usersJunk,
	} {
		guest.do("%s", command)
	}
	for _, want := range []string{"/spam loans", "/spam pills", "/ham invoice", "/spam lunch"} {
		select {
		case got := <-heard:
			if got != want {
				t.Fatalf("the filter heard %q, want %q", got, want)
			}
		case <-time.After(patience):
			t.Fatalf("the filter has not heard %q", want)
		}
	}
}

// Bug J2.
func TestMailThatBothSidesRestoreWhileApartComesBackOnce(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, ""), t.TempDir()
	s := login(t, p.A, user)
	s.do("CREATE Work")
	for _, folder := range []string{"INBOX", "INBOX", "Work"} {
		s.append(folder, `\Flagged`, "alike")
	}
	s.append("Work", "", "other")
	awaitSafe(t, p)
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	const recovered = "Work (recovered)"
	for _, folder := range []string{"Work", recovered} { // the second time, the first's mail has left tombstones
		must.Get(twinbox(t, p.A, "", "mail", "expunge", user, "--folder", "INBOX", "--every-message"))(t)
		login(t, p.A, user).do("DELETE %q", folder)
		awaitSafe(t, p)
		must.Succeed(t, p.Stop())
		for _, s := range p.Servers() {
			must.Succeed(t, s.Start())
			must.Await(t, "the side has restored the mail", func() bool {
				out, _ := twinbox(t, s, "", "restore", "account", "--alone", backups, user)
				return strings.Contains(out, "4 messages restored")
			})
			must.Succeed(t, s.Stop())
		}
		must.Succeed(t, p.Start(t.Context()))
		awaitSafe(t, p)
		now := converged(t, p, user)
		expect(t, "INBOX", now["INBOX"].contents(), `alike \Flagged`, `alike \Flagged`)
		expect(t, recovered, now[recovered].contents(), `alike \Flagged`, "other")
	}
}

// Bug J9. An import can give a message more keywords than a client may. So can two sides that each add some while apart.
func TestAMessageWithManyKeywordsStopsNoRestore(t *testing.T) {
	t.Parallel()
	source, p, backups := scripted(t), operated(t, stayLinked), t.TempDir()
	source.change(func() {
		source.subjects, source.flags = []string{"1", "2", "3"}, map[int]string{2: strings.Join(numbered(strings.Repeat("k", 200), 100), " ")}
	})
	must.Get(source.importTo(t, p))(t)
	before := converged(t, p, user)["INBOX"].contents()
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	must.Get(twinbox(t, p.A, "", "mail", "expunge", user, "--folder", "INBOX", "--every-message"))(t)
	awaitSafe(t, p)
	must.Get(twinbox(t, p.A, "", "restore", "account", backups, user))(t)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), before...)
}

// Bug J10.
func TestAnImportedDateIsShownWithAYearOfFourDigits(t *testing.T) {
	t.Parallel()
	source, p := scripted(t), operated(t, stayLinked)
	for _, date := range [][2]string{
		{"31-Dec-9999 23:59:59 -1200", "31-Dec-9999 23:59:59 +0000"},
		{"01-Jan-0000 00:00:00 +0100", "01-Jan-0000 00:00:00 +0000"},
	} {
		source.change(func() { source.subjects, source.date = append(source.subjects, date[0]), date[0] })
		must.Get(source.importTo(t, p))(t)
		s := login(t, p.A, user)
		s.do("EXAMINE INBOX")
		says(t, s.do("FETCH * INTERNALDATE").Untagged[0].Fields.At(0).List.At(1).String(), date[1])
	}
}

// Bug J11.
func TestARestoreMakesNoFolderThatAClientCouldNot(t *testing.T) {
	t.Parallel()
	p, backups := filled(t, 1), t.TempDir()
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	must.Get(twinbox(t, p.A, "", "mail", "expunge", user, "--folder", "INBOX", "--every-message"))(t)
	awaitSafe(t, p)
	for _, into := range []string{"Recovered\r", "Zur\xfcck", "/", "/Recovered", "a//b"} {
		says(t, fails(t, p.A, "restore", "account", backups, user, "--into", into), "can't be a folder's name")
	}
	must.Get(twinbox(t, p.A, "", "restore", "account", backups, user, "--into", "Recovered/"))(t)
	expect(t, "Recovered", converged(t, p, user)["Recovered"].contents(), "a0000")
}

// Bug J30. The worker that finishes moves between accounts, or the peer's, may file a message before the client's command does.
func TestTheJunkHookHearsOfEachMoveWhoeverFilesIt(t *testing.T) {
	t.Parallel()
	subjects := numbered("pills", 4)
	heard := make(chan string, len(subjects))
	filter := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		message, _ := io.ReadAll(r.Body)
		heard <- subjectOf(message)
	}))
	t.Cleanup(filter.Close)
	p := operated(t, fmt.Sprintf("junk = {spam_url = '%s'}\n", filter.URL)+stayLinked)
	deliver(t, p.A, subjects...)
	login(t, p.A, user).do("SETACL INBOX %s lrite", bob)
	guest := login(t, p.A, bob)
	guest.do("SELECT %s", usersInbox)
	p.Wire.SetDelay(60 * time.Millisecond) // the command waits for the peer between its two halves, and the worker does not
	for range subjects {
		guest.do("MOVE 1 Junk")
	}
	for _, want := range subjects {
		select {
		case got := <-heard:
			if got != want {
				t.Fatalf("the filter heard %q, want %q", got, want)
			}
		case <-time.After(patience):
			t.Fatalf("the filter has not heard %q", want)
		}
	}
}
