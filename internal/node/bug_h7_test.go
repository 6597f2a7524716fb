package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// twoMovesAtOnce has a session on a move a message to Trash, while another moves it to a folder of some account's. It returns how many messages that makes.
func twoMovesAtOnce(r *rig, otherSide int, owner, prefix string) (messages int) {
	r.pair()
	runCommands(r, a, "team", "SETACL Junk ann lrswite")
	r.must(r.send(a, "ann", "the contract", 100))
	r.settle()
	first, second := runCommands(r, a, "ann"), runCommands(r, otherSide, "ann")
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
	}{{a, "team", teams, 1}, {b, "ann", "", 1}, {b, "team", teams, 1}} {
		story(t, func(r *rig) {
			if n := twoMovesAtOnce(r, c.side, c.owner, c.prefix); n < 1 || n > c.most {
				r.t.Errorf("%+v: there are %d messages", c, n)
			}
		})
	}
}

func TestBugH7TwoMovesAtOnceOnBothSidesOneToAnotherAccount(t *testing.T) {
	story(t, func(r *rig) {
		if n := twoMovesAtOnce(r, b, "team", teams); n != 1 {
			r.t.Errorf("there are %d messages", n)
		}
	})
}

// rivalMoves has a session on each side move one message, the second so much later. It returns how many messages that makes.
func rivalMoves(r *rig, to [2]string, later time.Duration, meanwhile func()) int {
	r.pair()
	runCommands(r, a, "team", "SETACL Junk ann lrswite", "SETACL Trash ann lrswite")
	r.must(r.send(a, "ann", "the contract", 100))
	r.settle()
	first, second := runCommands(r, a, "ann"), runCommands(r, b, "ann")
	r.wire.setRoundTrip(20 * time.Millisecond)
	var moves sync.WaitGroup
	moves.Go(func() { time.Sleep(-later); first.ask("MOVE 1 " + to[0]) })
	moves.Go(func() { time.Sleep(later); second.ask("MOVE 1 " + to[1]) })
	meanwhile()
	moves.Wait()
	r.wire.repair()
	r.settle()
	return countAfterRivalMoves(r)
}

func countAfterRivalMoves(r *rig) (messages int) {
	for _, in := range [][2]string{{"ann", "INBOX"}, {"ann", "Trash"}, {"team", "Junk"}, {"team", "Trash"}} {
		_, found, err := readFolder(r.t.Context(), r.sides[a].Node, in[0], in[1])
		r.must(err)
		messages += len(found)
	}
	return messages
}

var rivalTargets = [][2]string{{"Trash", teams + "Junk"}, {teams + "Junk", "Trash"}, {teams + "Trash", teams + "Junk"}, {teams + "Junk", teams + "Junk"}}

func TestBugH7WhicheverMoveComesFirst(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, to := range rivalTargets {
		for later := -45 * time.Millisecond; later <= 45*time.Millisecond; later += 9 * time.Millisecond {
			story(t, func(r *rig) {
				if n := rivalMoves(r, to, later, func() {}); n != 1 {
					r.t.Errorf("to %v, %v later: there are %d messages", to, later, n)
				}
			})
		}
	}
}

func TestRivalMovesLoseNothingWheneverTheLinkBreaks(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, to := range rivalTargets {
		for after := 5 * time.Millisecond; after < 80*time.Millisecond; after += 14 * time.Millisecond {
			for _, cut := range []bool{false, true} {
				story(t, func(r *rig) {
					n := rivalMoves(r, to, 0, func() {
						if time.Sleep(after); cut {
							r.wire.cut()
						} else {
							r.wire.repair()
						}
					})
					if n < 1 || n > 2 {
						r.t.Errorf("to %v, cut %v after %v: there are %d messages", to, cut, after, n)
					}
				})
			}
		}
	}
}

// Bug H7.
func TestTwoMovesToTwoAccountsOnSidesThatAreApartMakeACopyInEach(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		rivalMoves(r, [2]string{"Trash", teams + "Junk"}, 0, r.wire.cut)
		for in, want := range map[[2]string]int{{"ann", "INBOX"}: 0, {"ann", "Trash"}: 1, {"team", "Junk"}: 1, {"team", "Trash"}: 0} {
			for _, side := range []int{a, b} {
				_, found, err := readFolder(r.t.Context(), r.sides[side].Node, in[0], in[1])
				if err != nil || len(found) != want {
					r.t.Errorf("on side %d, %v has %d messages, want %d (%v)", side, in, len(found), want, err)
				}
			}
		}
	})
}

func TestBugH7RivalMovesOfSeveralParts(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const doublings = 10
	for _, to := range rivalTargets[:3] {
		story(t, func(r *rig) {
			r.pair()
			runCommands(r, a, "team", "SETACL Junk ann lrswite", "SETACL Trash ann lrswite")
			r.must(r.send(a, "ann", "the contract", 100))
			runCommands(r, a, "ann", slices.Repeat([]string{"COPY 1:* INBOX", "NOOP"}, doublings)...)
			r.settle()
			sessions := [2]*client{runCommands(r, a, "ann"), runCommands(r, b, "ann")}
			r.wire.setRoundTrip(20 * time.Millisecond)
			var moves sync.WaitGroup
			for side, c := range sessions {
				moves.Go(func() { c.ask("MOVE 1:* " + to[side]) })
			}
			moves.Wait()
			r.settle()
			if n := countAfterRivalMoves(r); n != 1<<doublings {
				r.t.Errorf("to %v: there are %d messages", to, n)
			}
		})
	}
}
