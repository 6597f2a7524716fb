package offsite_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestTheDrill(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*site){
		"a folder":                    func(*site) {},
		"a locked bucket, with a key": func(s *site) { s.useS3(true); s.encrypt() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "")
			prepare(s)
			drill(t, s)
		})
	}
}

// drill holds the copy to what status says of it, which is much less than a minute.
func drill(t *testing.T, s *site) {
	mail, f := s.startLoad(), s.follow()
	s.awaitCopy(s.A, s.B)
	for _, side := range s.Servers() {
		f.kill()
		mail.awaitMore(t)
		f = s.follow()
		mail.awaitMore(t)
		s.awaitLink()
		side.Kill()
		mail.awaitMore(t)
		s.awaitCopy(s.Servers()[side.Side.Other()])
		must.Succeed(t, side.Start())
		s.awaitCopy(side)
	}
	s.awaitLink()
	var validities [users]uint32
	for user := range users {
		_, validities[user] = s.inbox(s.A, user)
	}
	copied := time.Now()
	s.awaitCopy(s.A, s.B)

	attack := time.Now()
	for user := range 2 {
		s.do(s.A, "account", "remove", pair.User(user))
		s.do(s.A, "account", "erase", pair.User(user))
	}
	mail.stop()
	s.awaitCopy(s.A, s.B)
	says(t, s.read(s.A, "backup", "--check", s.target), "is sound")
	s.burnDown("")
	s.restoreBoth("--at", attack.Format(time.RFC3339Nano))

	for user, tried := range mail.acked {
		for _, side := range s.Servers() {
			got, validity := s.inbox(side, user)
			if validity <= validities[user] {
				t.Errorf("UIDs may have been shown since, yet the UIDVALIDITY is %d after %d", validity, validities[user])
			}
			for text, acked := range tried {
				due := !acked.IsZero() && acked.Before(copied)
				if got[text] > 1 || due && got[text] == 0 {
					t.Errorf("side %v has %.36q %d times, which was acknowledged %v before the attack", side.Side, text, got[text], attack.Sub(acked))
				}
				delete(got, text)
			}
			if len(got) > 0 {
				t.Errorf("side %v has %d messages that nobody sent", side.Side, len(got))
			}
		}
	}
	s.do(s.A, "verify")

	// The new pair goes on in the same copy.
	f.kill()
	s.follow()
	s.deliver(s.B, 0, 1000)
	s.awaitCopy(s.A, s.B)
	says(t, s.read(s.A, "backup", "--check", s.target), "is sound")
}

func TestBothSidesAreFollowedWhileTheyAreApart(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000)
	s.follow()
	s.awaitCopy(s.A, s.B)
	pairtest.Part(t, s.Pair)
	want = slices.Concat(want, s.deliver(s.A, 0, 1000), s.deliver(s.B, 0, 1000))
	s.awaitCopy(s.A, s.B)
	apart := time.Now().Format(time.RFC3339Nano)

	s.Wire.Heal()
	s.awaitLink()
	s.emptyInbox(s.A, 0)
	s.awaitCopy(s.A, s.B)
	says(t, s.read(s.A, "restore", "account", "--at", apart, s.target, pair.User(0)), "3 messages restored")
	s.expectInbox(0, want)

	s.burnDown("")
	s.refuses("begins at", s.A, "restore", "server", "--at", "2001-01-01T00:00Z", s.target)
	s.refuses("with its zone", s.A, "restore", "server", "--at", "2001-01-01T00:00", s.target)
	s.restoreBoth("--at", apart)
	s.expectInbox(0, want)
}

func TestNeitherAChangeOfSideNorARebuildSendsABodyAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000, 100_000, 3<<20)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	before, size := s.objects("packs/*")
	if size > 5<<20 {
		t.Errorf("the copy has %d bytes of mail, as if from both sides", size)
	}
	for _, side := range s.Servers() {
		must.Await(t, "all mail to be on both disks", func() bool {
			p, _ := statusOf(s.A)
			return p.Health == 0 && p.Sides[0].Linked && p.Sides[0].Backlog.Messages+p.Sides[1].Backlog.Messages == 0
		})
		side.Kill()
		must.Succeed(t, errors.Join(side.Wipe(), side.Start()))
		s.awaitCopy(s.A, s.B)
		f.kill()
		f = s.follow()
	}
	s.awaitCopy(s.A, s.B)
	if after, _ := s.objects("packs/*"); !slices.Equal(before, after) {
		t.Errorf("the packs were %v, and are %v", before, after)
	}
	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, want)
}

func TestOneSideIsRestoredBesideItsPeer(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000, 3<<20)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	then := time.Now().Format(time.RFC3339Nano)
	want = append(want, s.deliver(s.A, 0, 1000)...)
	s.do(s.A, "account", "remove", pair.User(1))
	_, validity := s.inbox(s.A, 0)
	must.Succeed(t, errors.Join(s.B.Stop(), s.B.Wipe()))

	s.refuses("would be erased again", s.B, "restore", "server", "--at", then, s.target)
	says(t, s.read(s.B, "restore", "server", s.target), "have been left as they are")
	must.Succeed(t, s.B.Start())
	s.awaitLink()
	s.expectInbox(0, want)
	if _, now := s.inbox(s.B, 0); now != validity {
		t.Errorf("the UIDVALIDITY was %d, and is %d", validity, now)
	}
}

func TestTheBackupTokenChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want, flags := s.deliver(s.A, 0, 1000), s.asFollower()
	backups := t.TempDir()
	s.do(s.A, append([]string{"backup", backups}, flags...)...)
	for _, command := range [][]string{{"mail", "expunge", "--every-message", pair.User(0), "--folder", "INBOX"}, {"verify"}, {"restore", "account", backups, pair.User(0)}} {
		s.refuses("may not do that", s.A, append(command, flags...)...)
	}
	s.expectInbox(0, want)
	monitor := s.file(s.do(s.A, "config", "token", "--monitor"))
	s.refuses("may not do that", s.A, "backup", backups, "--token-file", monitor)
	s.refuses("may not do that", s.A, "backup", "--unfollow", "--admin", s.bothSides(), "--token-file", monitor)
	s.refuses("holds ordinary backups", s.A, "backup", "--follow", backups)
}

func TestStatusKnowsOfTheCopyUntilItIsToldNotTo(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	s.awaitCopy(s.A)
	f.kill()
	must.Succeed(t, errors.Join(s.A.Stop(), s.A.Start()))
	s.awaitLink()
	if must.Get(statusOf(s.A))(t).Sides[0].OffsiteBehind == nil {
		t.Error("a restart has made the side forget the copy")
	}
	out, _ := s.run(s.A, "status") // it may be late by now
	says(t, out, "off-site copy")
	s.refuses("add --follow", s.A, "backup", s.target)

	s.do(s.A, "backup", "--unfollow", "--admin", s.bothSides())
	for _, side := range s.Servers() {
		if must.Get(statusOf(side))(t).Sides[side.Side].OffsiteBehind != nil {
			t.Errorf("side %s still expects a follower", side.Side)
		}
	}
}

// The two sides' points are never of the same moment.
func TestWhatHappensBetweenTheSidesPointsDoublesAndRevivesNothing(t *testing.T) {
	t.Parallel()
	for _, earlier := range []string{"a", "b"} {
		t.Run(earlier, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "")
			want := s.deliver(s.A, 0, 100, 100, 100, 100, 100)[:1]
			f := s.follow()
			s.awaitCopy(s.A, s.B)
			before, _ := s.objects("points/" + earlier + "-*")
			s.imap(s.A, 0, "CREATE Work", "SELECT INBOX", "MOVE 5 Work", `STORE 4 +FLAGS (\Deleted)`, "EXPUNGE")
			s.imap(s.B, 0, "SELECT INBOX", "MOVE 3 Work", `STORE 2 +FLAGS (\Deleted)`, "EXPUNGE")
			want = slices.Concat(want, s.deliver(s.A, 0, 100), s.deliver(s.B, 0, 100))
			s.expectInbox(0, want)
			s.awaitCopy(s.A, s.B)
			f.kill()
			all, _ := s.objects("points/" + earlier + "-*")
			for _, later := range all[len(before):] {
				must.Succeed(t, os.Remove(later))
			}

			s.burnDown("")
			s.restoreBoth()
			s.expectInbox(0, want)
			if moved := s.imap(s.A, 0, "EXAMINE Work")[0].Folder().Messages; moved != 2 {
				t.Errorf("Work has %d messages, want 2", moved)
			}
		})
	}
}
