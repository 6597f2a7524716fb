package offsite_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bug K70.
func TestAnAccountFileThatWasMovedAsideIsRestoredBehindItsLink(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.follow()
	s.awaitCopy(s.A)
	want := must.Get(os.ReadFile(s.Accounts))(t)
	s.burnDown("")
	writable := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.Symlink(must.Get(filepath.Rel(s.A.Dir, writable))(t), filepath.Join(s.A.Dir, "accounts")))
	s.read(s.A, "restore", "server", s.target)
	says(t, string(must.Get(os.ReadFile(writable))(t)), string(want))
}

// Bug K71.
func TestPruningLeavesOtherPeoplesFiles(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	var theirs []string
	for _, name := range []string{"notes/to-do.txt", "parts/2026/list", "packs/" + strings.Repeat("z", 30), "catalogs/mail18/packs/" + strings.Repeat("a", 30)} {
		path := filepath.Join(s.target, name)
		must.Succeed(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
		theirs = append(theirs, path)
	}
	s.follow("--keep", "1s")
	for range 2 { // so that the first pruning has ended
		s.awaitPruning()
	}
	for _, path := range theirs {
		must.Get(os.Stat(path))(t)
	}
}

// Bug K72.
func TestAnotherPairsFollowerLeavesTheHistoryAlone(t *testing.T) {
	t.Parallel()
	s, other := newSite(t, ""), newSite(t, "")
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	must.Succeed(t, errors.Join(s.A.Stop(), s.A.Start())) // its new base needs no earlier point
	for range 4 {
		s.awaitCopy(s.A)
	}
	f.kill()
	before, _ := s.objects("p*/*")

	other.target = s.target
	f = other.follow("--keep", "100ms", "--token-file", s.file("wrong")) // so it can't tell whom it follows
	must.Await(t, "its first tidying", func() bool { return strings.Contains(f.log(), "keeping the history") })
	f.kill()
	after, _ := s.objects("p*/*")
	if !slices.Equal(before, after) {
		t.Fatalf("%d objects of %d are left", len(after), len(before))
	}
	other.refuses("another pair", other.A, "backup", "--follow", s.target, "--admin", other.bothSides())
}

// Bug K74.
func TestMailThatOnlyALostSideHadComesBack(t *testing.T) {
	t.Parallel()
	const layout = "20060102T150405.000Z"
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000)
	f := s.follow()
	pairtest.Part(t, s.Pair)
	want = append(want, s.deliver(s.B, 0, 1000)...)
	others := s.deliver(s.B, 1, 1000)
	s.awaitCopy(s.A, s.B)
	f.kill()
	s.B.Kill()
	must.Succeed(t, s.B.Wipe())

	points, _ := s.objects("points/b-*")
	for _, path := range points { // as if it had been lost an hour ago
		fields := strings.Split(filepath.Base(path), "-")
		for i, field := range fields {
			at, err := time.Parse(layout, field)
			if err == nil {
				fields[i] = at.Add(-time.Hour).Format(layout)
			}
		}
		must.Succeed(t, os.Rename(path, fmt.Sprint(filepath.Dir(path), "/", strings.Join(fields, "-"))))
	}
	says(t, s.read(s.A, "restore", "account", "--alone", s.target, pair.User(0)), "1 message restored")

	s.read(s.B, "restore", "server", s.target)
	s.Wire.Heal()
	must.Succeed(t, s.B.Start())
	s.awaitLink()
	s.expectInbox(0, want)
	s.expectInbox(1, others)
}

// Bug K76.
func TestASidesCopyFromBeforeARollbackDeletesNothingAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 100, 100)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	then := time.Now().Format(time.RFC3339Nano)
	s.emptyInbox(s.B, 0)
	s.awaitCopy(s.A, s.B)
	f.kill()

	s.burnDown("")
	s.read(s.A, "restore", "server", "--at", then, s.target)
	must.Succeed(t, s.A.Start())
	must.Eventually(t, func() error {
		_, err := s.run(s.A, "resume", "--yes")
		return err
	})
	s.follow()
	s.awaitCopy(s.A)

	s.refuses("only the account files", s.B, "restore", "server", s.target) // the second machine has come
	must.Succeed(t, s.B.Start())
	s.awaitLink()
	s.expectInbox(0, want)
}

// Bug K78.
func TestAnErasedAccountComesBackWithoutARollback(t *testing.T) {
	t.Parallel()
	s, name := newSite(t, ""), pair.User(0)
	want := s.deliver(s.A, 0, 100, 100)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	s.do(s.A, "account", "remove", name)
	s.do(s.A, "account", "erase", name)
	add := s.command(t.Context(), "account", "add", name, "--config", s.A.ConfigFile)
	add.Stdin = strings.NewReader(pair.Password)
	must.Get(add.Output())(t)

	s.refuses("--key", s.A, "restore", "account", s.target, name) // it may be somebody else now
	s.do(s.A, "restore", "account", "--key", name, s.target, name)
	s.expectInbox(0, want)
}

// Bug D84.
func TestRollbacksInQuickSuccessionShareNoUIDValidity(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.deliver(s.A, 0, 100)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	then := time.Now().Format(time.RFC3339Nano)
	seen := map[uint32]bool{}
	for range 3 {
		s.burnDown("")
		s.restoreBoth("--at", then)
		s.deliver(s.A, 0, 100)
		_, validity := s.inbox(s.A, 0)
		if seen[validity] {
			t.Fatalf("UIDVALIDITY %d has come again, with other mail", validity)
		}
		seen[validity] = true
	}
}

// Bug K73. The side itself has never heard of a follower, so the alert must come from its peer.
func TestASideThatWasNeverCopiedShowsInItsPeersMetrics(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	await := func(metric string) {
		must.Await(t, metric, func() bool {
			page := must.Get(http.Get("http://" + s.A.Admin + "/metrics"))(t)
			defer page.Body.Close()
			return strings.Contains(string(must.Get(io.ReadAll(page.Body))(t)), "\n"+metric+"\n")
		})
	}
	s.awaitLink()
	must.Succeed(t, s.B.Stop())
	f := s.follow()
	await("twinbox_offsite_lacks_peer 1")
	must.Succeed(t, s.B.Start())
	await("twinbox_offsite_lacks_peer 0")
	if strings.Contains(f.log(), "not the accounts") {
		t.Error("a lone pair was taken for a fleet's")
	}
}

// Bug K287.
func TestACopyOfAnEmptiedAccountFileIsNotSound(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.deliver(s.A, 0, 1000)
	s.follow()
	s.awaitCopy(s.A, s.B)
	must.Succeed(t, os.WriteFile(s.Accounts, nil, 0o600))
	must.Await(t, "the check to fail", func() bool {
		out, err := s.run(s.A, "backup", "--check", s.target)
		return err != nil && strings.Contains(out, "had lost lines")
	})
}
