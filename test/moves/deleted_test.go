package moves_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// keepingDeleted returns a scene, and what runs a command for its account and looks for some words in the output.
func keepingDeleted(t *testing.T) (*scene, func(want string, args ...string)) {
	s := newSceneWith(t, `disk_budget = "100MiB"`) // or it would give way on a machine whose own disk is over 75% full
	return s, func(want string, args ...string) {
		t.Helper()
		if out := s.run(append(args, "--config", s.fleet.Pairs[s.owner(s.account)].A.ConfigFile, s.account)...); !strings.Contains(out, want) {
			t.Errorf("%q: found no %q in %s", args, want, out)
		}
	}
}

func TestDeletedMailAndItsLegalHoldMoveWithTheAccount(t *testing.T) {
	s, expect := keepingDeleted(t)
	loseDisk := func(side history.Side) {
		lab := s.lab(s.owner(s.account))
		s.must(watch.AwaitSafe(s.ctx, lab.Pair.A.Admin))
		s.must(lab.LoseDisk(side, chaos.Disk{})())
		s.must(watch.AwaitSafe(s.ctx, lab.Pair.A.Admin))
	}
	s.deliver(a)
	s.deliver(b)
	// One side of the old pair is enough, and both sides of the new one get it.
	for _, side := range history.Sides() {
		expect("Expunged 2 messages", "mail", "expunge", "--folder", inbox, "--every-message")
		loseDisk(side)
		s.arrives(s.account, s.start(s.account))
		loseDisk(side)
		expect("Brought back 2 messages", "undelete", "--folder", inbox)
		if side == a {
			expect("is under a legal hold", "account", "set", "--legal-hold")
		}
	}
	expect("legal hold", "quota")
	expect("Brought back 0 messages", "undelete", "--folder", inbox)
	if n := len(s.look(a, inbox).Entries); n != 2 {
		t.Errorf("INBOX has %d messages", n)
	}
}

// Bug T41. A move that waits for a partner tries again and again.
func TestAMoveSendsDeletedMailOnceAndFollowsAPurge(t *testing.T) {
	s, expect := keepingDeleted(t)
	s.deliver(a)
	s.deliver(b)
	s.must(s.command(0, "SELECT INBOX", "COPY 1 "+chaos.Work))
	expect("Expunged 2 messages", "mail", "expunge", "--folder", inbox, "--every-message")
	s.stallOnceCopied()
	expect("1 message", "mail", "expunge", "--purge", "--folder", chaos.Work, "--every-message")
	s.must(move.Alone(s.ctx, s.directory, s.account))
	s.arrives(s.account, 1)
	expect("Brought back 1 message", "undelete", "--folder", inbox)
	if n := strings.Count(s.fleet.Pairs[1].A.Log()+s.fleet.Pairs[1].B.Log(), "received deleted mail"); n != 1 {
		t.Errorf("the deleted mail was sent %d times", n)
	}
}

// Bug FL7.
func TestMailThatIsDeletedDuringAMoveIsKept(t *testing.T) {
	s, expect := keepingDeleted(t)
	const count = 300
	user := must.Get(client.DialIMAP(s.fleet.Pairs[0].A.IMAP, patience))(t)
	defer user.Close()
	s.must(user.Login(s.account, pair.Password))
	for i := range count {
		must.Get(user.Append(inbox, `\Deleted`, fmt.Appendf(nil, "Subject: m%d\r\n\r\n%s", i, strings.Repeat(rand.Text()+"\r\n", 2000))))(t)
	}
	must.Get(user.Do("SELECT INBOX"))(t)
	to := s.start(s.account)
	for uid := 1; uid <= count; uid++ {
		if _, err := user.Do("UID EXPUNGE %d", uid); err != nil { // the move has ended the session
			break
		}
	}
	s.arrives(s.account, to)
	s.must(watch.AwaitSafe(s.ctx, s.fleet.Pairs[to].A.Admin))
	expect("Brought back", "undelete")
	expect(fmt.Sprintf("INBOX  %d messages", count), "folders", "--folder", inbox)
}
