package sieve

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestTheOtherSideObeysAScriptAndARetryFilesNothingTwice(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "main", `
		if duplicate { discard; stop; }
		if header :is "subject" "order" { fileinto :create :flags "\\Flagged" "Shop/2027"; keep; redirect "boss@example.net"; }
		if header :is "subject" "advert" { fileinto :specialuse "\\Junk" "Spam"; }
		if header :is "subject" "astray" { fileinto "Nowhere"; fileinto "Nor here"; }
		if header :is "subject" "onward" { redirect "\"odd one\"@example.net"; }
		if header :is "subject" "noise" { discard; }
		if body :contains "needle" { addflag "$Found"; }
		if header :is "subject" "rude" { ereject "Nein, danke schön.`+"\n"+`Really."; }`)
	for _, s := range []*pair.Server{sc.B, sc.A, sc.B} {
		for _, subject := range []string{"order", "advert", "astray", "onward", "noise"} {
			sc.deliver(s, subject, "Message-ID: <"+subject+"@example.org>")
		}
		sc.deliver(s, "again", "Message-ID: <advert@example.org>")
		must.Succeed(t, sc.try(s, user, append(letter("large"), strings.Repeat("hay and more hay\r\n", 20_000)+"needle\r\n"...)))
		must.Succeed(t, sc.try(s, "u0+Junk@example.test", letter("tagged")))
		if reply, _ := sc.try(s, user, letter("rude")).(client.Reply); reply.Code != 550 || !strings.Contains(reply.Text, "5.7.1 Really.") {
			t.Errorf("the rejection was %+v", reply)
		}
	}
	sc.wantMail(`INBOX/astray INBOX/large[$Found] INBOX/order Junk/advert Junk/tagged Shop/2027/order[\Flagged]`)
	sc.wantSent(`onward>"odd one"@example.net`, "order>boss@example.net")
	for _, m := range sc.relay.Mail() {
		if m.From != sender || !regexp.MustCompile("^X-Sieve-Redirected-From: "+user+"\nX-Twinbox-Redirected: [0-9a-f]{32}\nMessage-ID").MatchString(m.Text) || !strings.Contains(m.Text, "\n\n.About") {
			t.Errorf("forwarded %+v", m)
		}
	}
}

func TestAVacationAnswersEachSenderOnceOnWhicheverSide(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "main", `vacation "Away.";`)
	sc.deliver(sc.B, "first")
	sc.awaitSafe()
	sc.deliver(sc.A, "second")
	sc.deliver(sc.B, "third")
	sc.wantSent("Auto: first>" + sender)
	sc.install(sc.B, "main", `vacation :seconds 0 "Still away."; discard;`)
	for _, s := range []*pair.Server{sc.A, sc.A, sc.B} {
		sc.deliver(s, "retried")
		sc.awaitSafe()
	}
	sc.deliver(sc.B, "fourth")
	sc.wantSent("Auto: first>"+sender, "Auto: fourth>"+sender, "Auto: retried>"+sender)
	sc.wantMail("INBOX/first INBOX/second INBOX/third")
}

func TestTheOperatorsScriptsRunAroundTheUsers(t *testing.T) {
	before, global := t.TempDir(), t.TempDir()
	writeFile(t, before, "10-spam.sieve", `require ["spamtest", "relational", "comparator-i;ascii-numeric", "fileinto"];
		if spamtest :value "ge" :comparator "i;ascii-numeric" "6" { fileinto "Junk"; }`)
	writeFile(t, global, "mark.sieve", `require "imap4flags"; addflag "$Marked";`)
	after := writeFile(t, t.TempDir(), "last", `require "fileinto"; if header :contains "subject" "late" { fileinto "Trash"; }`)
	sc := start(t, fmt.Sprintf("before = [%q]\nafter = [%q]\nglobal = %q\nspam_header = \"X-Spam-Score\"\n%s", before, after, global, stayLinked))
	sc.deliver(sc.A, "spam1", "X-Spam-Score: 9.1")
	sc.install(sc.A, "main", `include :global "mark"; if header :contains "subject" ["mine", "spam"] { fileinto "Sent"; }
		if header :contains "subject" "broken" { fileinto "Sent"; include "absent"; }`)
	sc.deliver(sc.B, "spam2", "X-Spam-Score: 9.1")
	for _, subject := range []string{"late", "mine-late", "broken-late"} {
		sc.deliver(sc.B, subject)
	}
	sc.awaitLog(sc.B, `kept a message in INBOX.*script=main.*line 2: include: there is no script`)

	writeFile(t, before, "20-new.sieve", "no such command;")
	sc.awaitLog(sc.A, `still using the operator's earlier Sieve scripts.*20-new.sieve, line 1`)
	sc.deliver(sc.A, "spam3", "X-Spam-Score: 9.1")
	sc.wantMail("Junk/spam1 Junk/spam2 Junk/spam3 Sent/mine-late[$Marked] Trash/broken-late Trash/late[$Marked]")
	writeFile(t, before, "20-new.sieve", `require "reject"; reject "Closed.";`)
	must.Await(t, "the new script", func() bool { return sc.try(sc.A, "u1@example.test", letter(time.Now().String())) != nil })
}

func TestScriptsAndFilingsMergeAfterAPartition(t *testing.T) {
	sc := start(t, "")
	sc.install(sc.A, "old", "keep;")
	sc.awaitSafe()
	sc.Wire.Cut()
	sc.install(sc.A, "on-a", `fileinto "Trash"; fileinto :create "New";`)
	sc.install(sc.B, "on-b", `fileinto "Trash"; keep;`)
	must.Get(sc.editor(sc.B).Do("DELETESCRIPT", "old"))(t)
	sc.deliver(sc.A, "both")
	sc.deliver(sc.B, "both")
	sc.install(sc.B, "on-b", `discard;`)
	sc.deliver(sc.A, "kept")
	sc.deliver(sc.B, "kept")
	sc.Wire.Heal()
	sc.wantMail("INBOX/both New/both New/kept Trash/both Trash/kept")
	sc.wantScripts(sc.A, "on-a", "on-b*")
	sc.wantScripts(sc.B, "on-a", "on-b*")
}

func TestQueuedMailOutlastsAnOutageACrashAndALostDisk(t *testing.T) {
	sc := start(t, "")
	sc.relay.Answer(func(string, sink.Mail) string { return "421 Down" })
	sc.install(sc.A, "main", `redirect "boss@example.net";`)
	sc.deliver(sc.A, "one")
	sc.deliver(sc.B, "two")
	sc.awaitQueue(sc.B, 2)
	sc.awaitSafe()
	sc.B.Kill()
	sc.restart(sc.B)
	sc.awaitSafe()
	sc.A.Kill()
	must.Succeed(t, sc.A.Wipe())
	sc.restart(sc.A)
	sc.awaitSafe()
	sc.relay.Answer(nil)
	sc.deliver(sc.A, "three")
	sc.wantSent("one>boss@example.net", "three>boss@example.net", "two>boss@example.net")
	sc.wantMail("")
}

func TestScriptsAndQueuedMailSurviveDamagedMetadata(t *testing.T) {
	sc := start(t, "")
	sc.relay.Answer(func(string, sink.Mail) string { return "421 Down" })
	sc.awaitSafe()
	sc.Wire.Cut()
	sc.install(sc.A, "main", `redirect "boss@example.net";`)
	sc.deliver(sc.A, "one")
	sc.A.Kill()
	files := must.Value(filepath.Glob(filepath.Join(sc.A.Data, "*", "MANIFEST-*")))
	for _, file := range files {
		must.Succeed(t, os.Remove(file))
	}
	sc.Wire.Heal()
	sc.restart(sc.A)
	sc.awaitLog(sc.A, "metadata")
	sc.wantScripts(sc.B, "main*")
	sc.relay.Answer(nil)
	sc.wantSent("one>boss@example.net")
	if len(files) == 0 {
		t.Error("damaged nothing")
	}
}

func TestWhatTheRelayRefuses(t *testing.T) {
	sc := start(t, stayLinked)
	var deferred atomic.Bool
	sc.relay.Answer(func(stage string, m sink.Mail) string {
		switch {
		case stage == sink.Recipient && m.To == "gone@example.net":
			return "550 5.1.1 No such user"
		case stage == sink.Recipient && !deferred.Swap(true):
			return "451 4.3.0 Later"
		}
		return ""
	})
	sc.install(sc.A, "main", `if header :is "subject" "late" { redirect "slow@example.net"; stop; }
		redirect "gone@example.net"; if header :is "subject" "filed" { fileinto "Sent"; }`)
	for _, subject := range []string{"late", "sole", "filed"} {
		sc.deliver(sc.B, subject)
	}
	sc.wantSent("late>slow@example.net")
	sc.deliver(sc.A, "sole")
	sc.wantMail("INBOX/sole Sent/filed")
}

func TestAStopWaitsForTheRelaysAnswerAndACrashSendsAgain(t *testing.T) {
	sc := start(t, "")
	sc.install(sc.A, "main", `redirect "boss@example.net";`)
	stopping := func() bool { return strings.Contains(sc.A.Log(), "msg=stopping") }
	sc.relay.Answer(func(stage string, _ sink.Mail) string {
		if stage == sink.Taken {
			must.Await(t, "the stop", stopping)
		}
		return ""
	})
	sc.deliver(sc.A, "stopped")
	must.Await(t, "the message", func() bool { return len(sc.relay.Mail()) == 1 })
	must.Succeed(t, sc.A.Stop())
	sc.restart(sc.A)

	crash, crashed := sync.OnceFunc(sc.A.Kill), make(chan struct{}, 2)
	sc.relay.Answer(func(stage string, _ sink.Mail) string {
		if stage == sink.Taken {
			crash()
			crashed <- struct{}{}
		}
		return ""
	})
	_ = sc.try(sc.A, user, letter("crashed")) // the crash may come before the answer
	<-crashed
	sc.restart(sc.A)
	sc.wantSent("crashed>boss@example.net", "crashed>boss@example.net", "stopped>boss@example.net")
}

func TestScriptsAreExportedBackedUpAndImported(t *testing.T) {
	sc, dir := start(t, stayLinked), t.TempDir()
	sc.install(sc.A, "spare", "stop;")
	sc.install(sc.A, "Grüße", `vacation "Away.";`)
	sc.deliver(sc.A, "hello")
	sc.twinbox("export", user, filepath.Join(dir, "export"))
	if text, err := os.ReadFile(filepath.Join(dir, "export", "active.sieve")); !strings.HasSuffix(string(text), `"Away.";`) {
		t.Errorf("exported %q: %v", text, err)
	}

	other := newScene(t, "[sieve]\n"+stayLinked)
	said, err := other.importFrom(sc.B)
	if err == nil || !strings.Contains(said, `the script "Grüße" can't run here`) { // that pair has no relay
		t.Error(said)
	}
	other.wantScripts(other.B, "Grüße*", "spare")
	other.deliver(other.B, "unfiltered")
	other.awaitLog(other.B, `kept a message in INBOX.*no extension`)

	sc.twinbox("backup", filepath.Join(dir, "backups"))
	must.Get(sc.editor(sc.B).Do("DELETESCRIPT", "spare"))(t)
	other.install(other.B, "mine", "keep;")
	must.Get(other.importFrom(sc.B))(t)
	other.wantScripts(other.A, "Grüße", "mine*")
	sc.twinbox("restore", "account", filepath.Join(dir, "backups"), user)
	sc.wantScripts(sc.B, "Grüße*", "spare")
}

// Bug J12.
func TestMailThatOnlyWaitsForTheRelayIsRestored(t *testing.T) {
	sc, backups := start(t, stayLinked), t.TempDir()
	sc.relay.Answer(func(string, sink.Mail) string { return "451 Not now" })
	sc.install(sc.A, "forward", `redirect :copy "boss@example.net";`)
	sc.deliver(sc.A, "hello")
	sc.twinbox("backup", backups)
	c := must.Get(client.DialIMAP(sc.A.IMAP, patience))(t)
	defer c.Close()
	must.Succeed(t, c.Login(user, pair.Password))
	for _, command := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE"} {
		must.Get(c.Do("%s", command))(t)
	}
	for _, want := range []string{"1 message restored", "0 messages restored"} {
		sc.awaitSafe()
		if said := sc.twinbox("restore", "account", backups, user); !strings.Contains(said, want) {
			t.Fatal(said)
		}
	}
	sc.wantMail("INBOX/hello")
}

const publicByDomain = "[sharing]\npublic = \"u2@%d\"\n" + stayLinked

// Bug B24. The alias's domain has no public account, but the user's has.
func TestMailToAnAliasCreatesNoFolderInAPublicName(t *testing.T) {
	const alias = "sales@other.test"
	t.Parallel()
	sc := scene{T: t, Pair: pairtest.New(t, pair.Options{Config: "[sieve]\n" + publicByDomain})}
	lines := user + ":{PLAIN}" + pair.Password + "::::::aliases=" + alias + "\nu2@example.test:{PLAIN}public\n"
	must.Succeed(t, os.WriteFile(sc.Accounts, []byte(lines), 0o600))
	pairtest.Link(t, sc.Pair)
	sc.install(sc.A, "main", `fileinto :create "Public/News";`)
	must.Succeed(t, sc.try(sc.A, alias, letter("hello")))
	sc.wantMail("INBOX/hello")
}

// Bug B25.
func TestARenamePutsNoChildInAnothersName(t *testing.T) {
	sc := start(t, publicByDomain)
	c := must.Get(client.DialIMAP(sc.A.IMAP, patience))(t)
	defer c.Close()
	must.Succeed(t, c.Login(user, pair.Password))
	for _, name := range []string{"Old/News", "Team/u1@example.test/INBOX", "Older", "Trips/Holiday", "INBOX/News"} {
		must.Get(c.Do("CREATE %s", name))(t)
	}
	for _, names := range []string{"Old Public", "Team Shared"} {
		if _, err := c.Do("RENAME %s", names); err == nil || !strings.Contains(err.Error(), "another account") {
			t.Errorf("RENAME %s: %v", names, err)
		}
	}
	// These take no name that is another's.
	for _, names := range []string{"Trips Shared", "Shared Trips", "Older Public", "Public Older", "INBOX Public"} {
		if _, err := c.Do("RENAME %s", names); err != nil {
			t.Errorf("RENAME %s: %v", names, err)
		}
	}
}

// Bug B7.
func TestAFolderNameMadeFromMailStaysOutOfTheLog(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "main", `require ["fileinto", "variables", "mailbox"];
		if header :matches "subject" "*" { fileinto "Absent/${1}"; fileinto :create "Made/${1}"; fileinto "Plain"; }`)
	sc.deliver(sc.A, "diagnosis")
	sc.awaitLog(sc.A, `named a folder that doesn't exist.*Absent/.*Plain`)
	sc.awaitLog(sc.A, `msg=delivered .*Made/`)
	if log := sc.A.Log(); strings.Contains(log, "diagnosis") {
		t.Errorf("the subject is in the log:\n%s", log)
	}
	sc.wantMail("INBOX/diagnosis Made/diagnosis/diagnosis")
}

// Bug LM4.
func TestARejectionIsLoggedWithoutItsReason(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "main", `ereject "Your biopsy was refused.";`)
	if reply, _ := sc.try(sc.A, user, letter("biopsy")).(client.Reply); !strings.Contains(reply.Text, "biopsy") {
		t.Errorf("the rejection was %+v", reply)
	}
	must.Await(t, "it is logged", func() bool { return strings.Contains(sc.A.Log(), "550 5.7.1") })
	if strings.Contains(sc.A.Log(), "biopsy") {
		t.Error("the log has the reason")
	}
}
