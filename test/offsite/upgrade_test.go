package offsite_test

import (
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestTheLastReleasesCopyIsRestoredAndContinued(t *testing.T) {
	t.Parallel()
	continueCopy(t, pairtest.LastRelease(t))
}

func TestACopyOfDiskFormat6IsRestoredAndContinued(t *testing.T) {
	t.Parallel()
	continueCopy(t, pairtest.Build(t, pairtest.Release1_2))
}

func continueCopy(t *testing.T, old string) {
	// copied returns a site whose pair and follower have run that release, with the inbox that the copy has.
	copied := func(t *testing.T) (*site, [][]byte) {
		s := &site{Pair: pairtest.Start(t, pair.Options{Users: users, Program: old}), t: t, target: filepath.Join(t.TempDir(), "copy"), program: old}
		s.encrypt()
		s.deliver(s.A, 0, 1000)
		s.awaitLink()
		f := s.follow()
		s.awaitCopy(s.A, s.B) // so the rest is in later points
		s.emptyInbox(s.A, 0)
		mail := append(s.deliver(s.A, 0, 3<<20, 1000), s.deliver(s.B, 0, 0, 20000)...)
		s.awaitLink()
		s.awaitCopy(s.A, s.B)
		f.kill()
		s.program = ""
		return s, mail
	}

	t.Run("as it was left", func(t *testing.T) {
		s, mail := copied(t)
		says(t, s.read(s.A, "backup", "--check", s.target), "is sound")
		s.burnDown("")
		s.restoreBoth()
		s.expectInbox(0, mail)
		s.emptyInbox(s.A, 0)
		must.Eventually(t, func() error { // it is refused while deleted mail crosses
			_, err := s.run(s.A, append([]string{"restore", "account", s.target, pair.User(0)}, s.reading...)...)
			return err
		})
		s.expectInbox(0, mail)
	})

	t.Run("before and after the upgrade", func(t *testing.T) {
		s, mail := copied(t)
		before := time.Now()
		must.Succeed(t, s.Stop())
		s.A.Program, s.B.Program = pairtest.Program(t), pairtest.Program(t)
		pairtest.Link(t, s.Pair)
		f := s.follow()
		later := s.deliver(s.B, 0, 1000)
		s.awaitCopy(s.A, s.B)
		f.kill()
		says(t, s.read(s.A, "backup", "--check", s.target), "is sound")
		s.burnDown("")
		s.restoreBoth()
		s.expectInbox(0, append(later, mail...))
		s.burnDown("")
		s.restoreBoth("--at", before.Format(time.RFC3339Nano))
		s.expectInbox(0, mail)
	})
}
