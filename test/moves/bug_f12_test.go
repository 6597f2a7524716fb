// The directory is restored from a snapshot that was taken during a move. Since then the owner has changed and has taken
// mail, but the old pair has yet to drop its copy. If the operator misses that account, "the real copy is not removed".
// But the move goes on, finds that the new pair differs, allows itself --discard, and deletes that mail.

package moves_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/watch"
)

func TestBugF12ARestoredDirectoryDoesNotDiscardWhatTheNewOwnerHasTaken(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	s := newScene(t)
	s.deliver(a)
	var heal chaos.Repair
	var to int
	for { // until the old pair's link is cut before it has dropped its copy
		heal, to = s.catch(directory.Freeing, func(from, _ int) chaos.Repair { return s.lab(from).Cut() })
		if time.Sleep(3 * time.Second); strings.Contains(s.holds(1-to), "Wrote 2 messages") { // with the link's probe
			break
		}
		s.must(heal())
		s.arrives(s.account, to)
	}
	s.deliver(a)
	if held := s.holds(to); !strings.Contains(held, "Wrote 3 messages") {
		t.Fatalf("the new owner has %s", held)
	}

	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair = fleet.PairName(1 - to)
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(to), Phase: directory.Copying, Step: "long past"}
		return nil
	})
	s.must(err)
	s.must(heal())
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.must(watch.AwaitCurrent(ctx, s.fleet.Pairs[1-to].A.Admin))
	time.Sleep(5 * time.Second) // the move ends in that time, or says why it waits
	if held := s.holds(to); !strings.Contains(held, "Wrote 3 messages") {
		t.Errorf("a delivery that got its 250 is on neither pair: the new one has %q, and the old one %q", held, s.holds(1-to))
	}
}
