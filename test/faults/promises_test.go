package faults_test

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
)

// apart has each side do its work in ignorance of the other's, and returns once they are linked again.
type apart func(onA, onB func())

// throughOutages tells a story three times, under load: through a partition, and
// through kill -9 of each side, which comes back before it can reach its peer.
func throughOutages(t *testing.T, story func(*scene, apart)) {
	t.Parallel()
	t.Run("partition", func(t *testing.T) {
		s := newScene(t).underLoad()
		story(s, func(onA, onB func()) {
			heal := s.Silence()
			onA()
			onB()
			s.relink(heal)
		})
		s.finish()
	})
	for _, victim := range history.Sides() {
		t.Run("kill "+string(victim), func(t *testing.T) {
			s := newScene(t).underLoad()
			story(s, func(onA, onB func()) {
				on := map[history.Side]func(){a: onA, b: onB}
				restart, heal := s.Kill(victim), s.Cut()
				s.must(restart())
				on[victim.Other()]()
				on[victim]()
				s.relink(heal)
			})
			s.finish()
		})
	}
}

func TestAcknowledgedMailReachesBothSides(t *testing.T) {
	throughOutages(t, func(s *scene, apart apart) {
		mail := []chaos.Message{s.deliver(a), s.deliver(b)}
		apart(
			func() { mail = append(mail, s.deliver(a)) },
			func() { mail = append(mail, s.deliver(b)) },
		)
		s.bothHold(inbox, mail...)
	})
}

func TestRetriesMakeOneMessageAndCopiesAreKept(t *testing.T) {
	throughOutages(t, func(s *scene, apart apart) {
		retried, copied, moved := s.NewMessage(), s.deliver(a), s.deliver(b)
		theSame := func(side history.Side) func() {
			return func() {
				s.must(s.Deliver(side, s.account, inbox, retried))
				s.copy(side, copied, kept)
				s.move(side, moved, work)
			}
		}
		apart(theSame(a), theSame(b))
		s.must(s.Deliver(a, s.account, inbox, moved))
		s.bothHold(inbox, retried, copied)
		s.bothHold(kept, copied, copied)
		s.bothHold(work, moved)
	})
}

func TestNumbersAreOnlyAddedAboveAllThatWereShown(t *testing.T) {
	throughOutages(t, func(s *scene, apart apart) {
		old := s.deliver(a)
		before := s.entry(b, inbox, old)
		s.caches = []*chaos.Cache{s.NewCache(history.Follower, s.account, inbox), s.NewCache(history.Resyncer, s.account, inbox)}
		var fresh []chaos.Message
		var shownNext uint32
		deliverAndRead := func(side history.Side) func() {
			return func() {
				fresh = append(fresh, s.deliver(side), s.deliver(side))
				shownNext = max(shownNext, s.look(side, inbox).Next)
				for _, roaming := range s.caches {
					s.must(roaming.Sync(side))
				}
			}
		}
		apart(deliverAndRead(a), deliverAndRead(b))

		if after := s.entry(a, inbox, old); after.UID != before.UID {
			s.t.Errorf("an agreed UID changed from %d to %d", before.UID, after.UID)
		}
		for _, m := range fresh {
			if uid := s.entry(a, inbox, m).UID; uid < shownNext {
				s.t.Errorf("message %s has UID %d, below the UIDNEXT %d that a client saw", m.Name, uid, shownNext)
			}
		}
	})
}

func TestDeletionsWinAndFlagsMergeOneByOne(t *testing.T) {
	throughOutages(t, func(s *scene, apart apart) {
		flagged, movedAway, marked := s.deliver(a), s.deliver(a), s.deliver(b)
		s.flag(a, flagged, `\Seen`, true)
		apart(func() {
			s.flag(a, flagged, `\Seen`, false)
			s.flag(a, flagged, `\Answered`, true)
			s.remove(a, movedAway)
			s.flag(a, marked, `\Flagged`, true)
		}, func() {
			s.flag(b, flagged, "Later", true)
			s.move(b, flagged, kept)
			s.move(b, movedAway, work)
			s.remove(b, marked)
		})
		s.bothHold(inbox)
		s.bothHold(work, movedAway) // a deleted only what it had seen in INBOX
		if got, want := s.entry(a, kept, flagged).Flags, []string{"Later", `\Answered`}; !slices.Equal(got, want) {
			s.t.Errorf("the flags are %v, want %v", got, want)
		}
	})
}

// That the copies end up identical is what finish checks.
func TestBothSidesKeepWorkingApart(t *testing.T) {
	throughOutages(t, func(s *scene, apart apart) {
		seen, unseen := s.NewMessage(), s.NewMessage()
		session, _ := s.open(a)
		s.must(session.Create("Doomed"))
		s.must(session.Append("Doomed", seen))
		var drafts []chaos.Message
		everydayWork := func(side history.Side) *chaos.Session {
			m, draft := s.deliver(side), s.NewMessage()
			s.holds(side, inbox, m)
			s.remove(side, m)
			session, _ := s.open(side)
			s.must(session.Create("Twin"))
			s.must(session.Append("Twin", draft, `\Draft`))
			drafts = append(drafts, draft)
			return session
		}
		apart(
			func() { s.must(everydayWork(a).Delete("Doomed")) },
			func() { s.must(everydayWork(b).Append("Doomed", unseen)) },
		)
		s.bothHold("Twin", drafts...)
		s.bothHold("Doomed", unseen)
	})
}
