package offsite_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A rebuilt side has its large accounts on shelves, and so have its copies.
func TestALargeAccountIsRestoredFromTheCopiesOfRebuiltSides(t *testing.T) {
	t.Parallel()
	const doublings = 11
	s, backups := newSite(t, ""), t.TempDir()
	s.deliver(s.A, 0, 1000)
	s.imap(s.A, 0, append([]string{"SELECT INBOX", "MOVE 1 Trash", "SELECT Trash"}, slices.Repeat([]string{"COPY 1:* Trash", "NOOP"}, doublings)...)...)
	want := s.deliver(s.A, 0, 1000)
	s.follow()
	for _, side := range []*pair.Server{s.B, s.A} {
		pairtest.Part(t, s.Pair)
		side.Kill()
		s.Wire.Heal()
		must.Succeed(t, errors.Join(side.Wipe(), side.Start()))
		s.awaitLink()
		want = append(want, s.deliver(side, 0, 1000)...)
	}
	s.expectInbox(0, want)
	s.do(s.A, "verify")
	s.do(s.A, "backup", backups)
	s.awaitCopy(s.A, s.B)
	then := time.Now().Format(time.RFC3339Nano)

	for _, source := range [][]string{{"--at", then, s.target}, {backups}} {
		s.emptyInbox(s.A, 0)
		s.awaitCopy(s.A, s.B)
		says(t, s.do(s.A, "backup", "--check", source[len(source)-1]), "is sound")
		says(t, s.do(s.A, slices.Concat([]string{"restore", "account"}, source, []string{pair.User(0)})...), "3 messages restored")
		s.expectInbox(0, want)
	}

	s.burnDown("")
	s.restoreBoth("--at", then)
	s.expectInbox(0, want)
	if got := len(s.imap(s.B, 0, "EXAMINE Trash", "FETCH 1:* FLAGS")[1].Messages()); got != 1<<doublings {
		t.Errorf("the Trash has %d messages", got)
	}
}
