package merge_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

var restoreStories = flag.Uint64("restores", 4000, "how many stories of restores to run")

// restoreStory is what befalls one message on a pair, and on a lost disk that turns up.
type restoreStory struct {
	race
	*rand.Rand
	lost    *merge.Account // nil once it has turned up
	told    map[*merge.Account]uint64
	backups []mailbox.Message
	wanted  bool // it has not been deleted since it was last restored
	moves   bool // clients move it, and a copy that they have moved may stay
	// The backup of a pair that an account has moved to doesn't say what a copy replaces.
	movedPairs bool
	lodged     bool // the lost disk turns up as a stand-in's stream
	steps      []string
}

func (s *restoreStory) copies(on *merge.Account) (live []mailbox.Message) {
	for _, m := range on.Ledger.Recount() {
		if !m.Gone {
			live = append(live, m.Message)
		}
	}
	return live
}

func (s *restoreStory) cross(from, to *merge.Account, room int) {
	var changes []merge.Change
	changes, s.told[from] = from.ChangesAfter(s.told[from], room)
	to.Merge(changes)
}

func (s *restoreStory) turnUp(at *merge.Account) {
	if s.lodged {
		stream, _ := s.lost.Lodge(ledger.Position{}, math.MaxInt)
		at.InheritLodged(&stream)
	} else {
		log, _ := s.lost.ChangesAfter(0, math.MaxInt)
		at.Inherit(log)
	}
	s.lost = nil
}

func (s *restoreStory) step() {
	side := s.IntN(3)
	on := []*merge.Account{s.a, s.b, s.lost}[side]
	if on == nil {
		return
	}
	live, did := s.copies(on), ""
	s.backups = append(s.backups, live...)
	switch what := s.IntN(8); {
	case what < 3 && len(live) == 0 && len(s.backups) > 0:
		old := s.backups[s.IntN(len(s.backups))]
		if old.UIDL != (mailbox.ID{'x'}).String() && !s.movedPairs {
			old.ID = cmp.Or(old.Replaces, old.ID)
		}
		_, _, err := on.Add([]string{mailbox.Inbox, "Junk"}[s.IntN(2)], merge.Mail{Restores: old.ID, UIDL: old.UIDL}, mailbox.Quota{})
		s.must(err)
		s.wanted, did = true, fmt.Sprintf("restores %.4v", old.ID)
	case what < 2 && len(live) > 0:
		s.removeFirst(on, on.Ledger.Folder(live[0].Folder).Fact.Name)
		s.wanted, did = false, "deletes"
	case what == 4 && len(live) > 0 && s.moves:
		s.moveAll(on, on.Ledger.Folder(live[0].Folder).Fact.Name, []string{"Sent", "Drafts"}[s.IntN(2)])
		did = "moves"
	case on == s.lost:
	case what == 3 && s.lost != nil:
		s.turnUp(on)
		did = "inherits"
	case what > 4:
		room := 1 + s.IntN(4)
		s.cross(on, []*merge.Account{s.b, s.a}[side], room)
		did = fmt.Sprint("tells ", room)
	}
	if s.must(nil); s.lost != nil {
		s.lost.Self.Now = s.a.Self.Now
	}
	if did != "" {
		s.steps = append(s.steps, fmt.Sprintf("%c %s", "abL"[side], did))
	}
}

func (s *restoreStory) meet() {
	for range 6 {
		s.cross(s.a, s.b, math.MaxInt)
		s.cross(s.b, s.a, math.MaxInt)
	}
}

// Bug T11.
func TestAnyStoryOfRestoresLeavesOneCopy(t *testing.T) {
	for story := range 4 * *restoreStories {
		seed := story / 4
		s := restoreStory{race: newRace(t), Rand: rand.New(rand.NewPCG(seed, 11)), lost: newRace(t).b, told: map[*merge.Account]uint64{}, wanted: true, moves: seed%3 == 0}
		s.lost.Self.Epoch, s.movedPairs, s.lodged = 3, story%2 == 1, story%4 > 1
		first := []*merge.Account{s.a, s.lost}[s.IntN(2)]
		uidl := []string{"", "", "1.7", strings.Repeat("0", 32)}[seed%4] // the last two are those of imported mail
		s.must(first.Deliver(mailbox.ID{'x'}, merge.Mail{UIDL: uidl}, "", mailbox.Quota{}))
		s.backups, s.steps = s.copies(first), []string{fmt.Sprint("on the lost disk: ", first == s.lost)}
		for range 4 + s.IntN(30) {
			s.step()
		}
		if s.lost != nil {
			s.turnUp(s.a)
		}
		s.meet()
		if n := s.a.Ledger.Messages; n != s.b.Ledger.Messages || n > 1 && !s.moves || n == 0 && s.wanted {
			t.Errorf("seed %d: %d and %d copies after: %s", seed, n, s.b.Ledger.Messages, strings.Join(s.steps, "; "))
		} else if n == 1 {
			s.removeFirst(s.b, s.b.Ledger.Folder(s.copies(s.b)[0].Folder).Fact.Name)
			if s.meet(); s.a.Ledger.Messages+s.b.Ledger.Messages != 0 {
				t.Errorf("seed %d: a deletion is not final after: %s", seed, strings.Join(s.steps, "; "))
			}
		}
	}
}
