package node_test

import (
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

// twoMovesAtOnce has a session on a move a message to Trash, while another moves it to a folder of some account's. It returns how many messages that makes.
func twoMovesAtOnce(r *rig, otherSide int, owner, prefix string) (messages int) {
	r.pair()
	u10Do(r, a, "team", "SETACL Junk ann lrswite")
	r.must(r.send(a, "ann", "the contract", 100))
	r.settle()
	first, second := u10Do(r, a, "ann"), u10Do(r, otherSide, "ann")
	r.wire.setRoundTrip(20 * time.Millisecond)
	var moves sync.WaitGroup
	moves.Go(func() { first.ask("MOVE 1 Trash") })
	moves.Go(func() { second.ask("MOVE 1 " + prefix + "Junk") })
	moves.Wait()
	r.settle()
	for _, in := range [][2]string{{"ann", "INBOX"}, {"ann", "Trash"}, {owner, "Junk"}} {
		_, found, err := readFolder(r.t.Context(), r.sides[a].Node, in[0], in[1])
		r.must(err)
		messages += len(found)
	}
	return messages
}

func TestTwoMovesAtOnceLoseNothingAndDoubleNothingOnOneSideOrInOneAccount(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		side          int
		owner, prefix string
		most          int
	}{{a, "team", teams, 1}, {b, "ann", "", 1}, {b, "team", teams, 2}} {
		story(t, func(r *rig) {
			if n := twoMovesAtOnce(r, c.side, c.owner, c.prefix); n < 1 || n > c.most {
				r.t.Errorf("%+v: there are %d messages", c, n)
			}
		})
	}
}

func TestBugH7TwoMovesAtOnceOnBothSidesOneToAnotherAccount(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	story(t, func(r *rig) {
		if n := twoMovesAtOnce(r, b, "team", teams); n != 1 {
			r.t.Errorf("there are %d messages", n)
		}
	})
}
