package moves_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func TestTheSameMoveWithinAFolderOnBothLinkedSidesLeavesOneMessage(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.SetRoundTrip(80 * time.Millisecond) // so that neither has heard of the other's
		account := rig.AccountAt(a)
		r.Must(r.Send(a, account, "report", 10))
		before, err := r.Look(a, account)
		r.Must(err)
		r.Must(r.Read(b, account))
		var clients sync.WaitGroup
		for _, s := range r.Sides {
			clients.Go(func() {
				h := s.Open(account)
				defer h.Close()
				if _, err := h.Move(r.T.Context(), before.Ref, []mailbox.UID{before.Listed[0].UID}, mailbox.Inbox); err != nil {
					t.Error(err)
				}
			})
		}
		clients.Wait()
		after, err := r.Look(b, account)
		if err != nil || len(after.Listed) != 1 || after.Listed[0].UID < before.Next {
			t.Errorf("the folder shows %v, with error %v; want the message once, under a new UID", after.Listed, err)
		}
	})
}

// A move to another pair begins so, and a shared mailbox may never have a quiet moment.
func TestABusyAccountCanBeSurveyed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.SetRoundTrip(rig.FarAway)
		account := rig.AccountAt(a)
		r.Must(r.Send(a, account, "first", 10))
		defer r.Bustle(account)()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(r.T.Context(), time.Minute)
		defer cancel()
		for side, s := range r.Sides {
			var bodies []mailbox.ContentID
			err := s.Survey(ctx, account, func(a replica.Reader) { _, bodies = a.Pack(new(merge.Parcel)) })
			if err != nil || len(bodies) == 0 {
				t.Errorf("side %d packed %d messages, with error %v", side, len(bodies), err)
			}
		}
	})
}

const source, target = "ann", "bob"

// barrier is a gate that can be shut for the target account.
type barrier struct{ shut atomic.Bool }

func (g *barrier) Open(account string) bool { return account != target || !g.shut.Load() }

func (g *barrier) Await(context.Context, string) error { return backend.ErrMoved }

func (g *barrier) Forgot(_, _ string) bool { return false }

// moveHalfWay has side a take a message out of the source account, and then find the target shut on both sides.
func moveHalfWay(r *rig.Rig) *barrier {
	gate := new(barrier)
	r.Tweak = func(o *node.Options) { o.Gate = gate }
	r.Pair()
	r.Must(r.Send(a, source, "report", 10))
	before, err := r.Look(a, source)
	r.Must(err)
	from, to := r.Sides[a].Open(source), r.Sides[a].Open(target)
	defer from.Close()
	defer to.Close()
	ctx := backend.WithWatcher(r.T.Context(), func([]mailbox.Deed) { gate.shut.Store(true) })
	_, err = from.MoveTo(ctx, before.Ref, []mailbox.UID{before.Listed[0].UID}, backend.Destination{Account: to, Name: mailbox.Inbox, Watcher: func([]mailbox.Deed) {}})
	if !errors.Is(err, backend.ErrMoved) || !errors.Is(err, backend.ErrUnconfirmed) {
		r.T.Fatalf("the MOVE ended with %v", err)
	}
	return gate
}

// awaitOnlyIn waits until a side shows the message in one account, and neither counts anything else.
func awaitOnlyIn(r *rig.Rig, side int, account, other string) {
	r.T.Helper()
	r.Await("the message", func() bool {
		shown, err := r.Look(side, account)
		here, _ := r.Sides[side].Usage(account)
		there, _ := r.Sides[side].Usage(other)
		return err == nil && len(shown.Listed) == 1 && here.Messages+there.Messages == 1
	})
}

func TestThePeerFinishesAMoveBetweenAccountsWhoseSideIsLost(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		gate := moveHalfWay(r)
		r.Stop(a)
		gate.shut.Store(false)
		r.Await("side b to show it", func() bool {
			shown, err := r.Look(b, target)
			return err == nil && len(shown.Listed) == 1
		})
		r.Restart(a, vfs.NewCrashableMem())
		awaitOnlyIn(r, a, target, source)
	})
}

func TestMailGoesBackIfItsTargetAccountHasLeftThePair(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		moveHalfWay(r)
		for _, account := range []string{source, target} {
			ctx, cancel := context.WithTimeout(r.T.Context(), time.Second)
			if r.Sides[b].AwaitHandoffs(ctx, account) == nil {
				t.Errorf("%s could be moved to another pair without the message", account)
			}
			cancel()
		}
		r.Must(r.Sides[mailbox.Home(target)].Install(r.T.Context(), target, func(a replica.Installer) error {
			a.Vacate()
			return nil
		}))
		awaitOnlyIn(r, a, source, target)
		awaitOnlyIn(r, b, source, target)
	})
}

// movedPastAChange has b replace a marked message's flags while a moves it to another account. It returns what FETCH then says.
func movedPastAChange(r *rig.Rig, meanwhile func()) string {
	r.Pair()
	rig.RunCommands(r, a, "team", "SETACL Junk ann lrswite")
	r.Must(r.Send(a, "ann", "the contract", 100))
	mover := rig.RunCommands(r, a, "ann", `STORE 1 +FLAGS (\Deleted)`)
	r.Settle()
	meanwhile()
	r.Must(mover.Do("MOVE 1 " + rig.Teams + "Junk"))
	r.Wire.Repair()
	r.Settle()
	return rig.RunCommands(r, b, "team", "SELECT Junk").Ask("FETCH 1 FLAGS")
}

func answeredApart(r *rig.Rig) func() {
	return func() {
		r.Part()
		rig.RunCommands(r, b, "ann", `STORE 1 FLAGS (\Answered)`)
	}
}

// Bug B12.
func TestAMoveToAnotherAccountUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		if got := movedPastAChange(r, answeredApart(r)); !strings.Contains(got, "* 1 FETCH") || strings.Contains(got, `\Deleted`) {
			r.T.Errorf("apart: %q", got)
		}
	})
	rig.Story(t, func(r *rig.Rig) {
		if got := movedPastAChange(r, func() {}); !strings.Contains(got, `\Deleted`) {
			r.T.Errorf("linked, the mark did not go along: %q", got)
		}
	})
}

// Bug B12.
func TestAMoveToAnotherAccountKeepsThePeersFlags(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		if got := movedPastAChange(r, answeredApart(r)); !strings.Contains(got, `\Answered`) {
			r.T.Errorf("%q", got)
		}
	})
}

// Bug B5. The target account is frozen for a move to another pair, after the mail has left its folder. That move is then called off.
// moveHalfWay demands an error that IMAP answers with BYE alone.
func TestAMoveThatHasLeftItsAccountIsNotRefused(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		moveHalfWay(r).shut.Store(false)
		awaitOnlyIn(r, a, target, source)
	})
}

// twoMovesAtOnce has a session on a move a message to Trash, while another moves it to a folder of some account's. It returns how many messages that makes.
func twoMovesAtOnce(r *rig.Rig, otherSide int, owner, prefix string) (messages int) {
	r.Pair()
	rig.RunCommands(r, a, "team", "SETACL Junk ann lrswite")
	r.Must(r.Send(a, "ann", "the contract", 100))
	r.Settle()
	first, second := rig.RunCommands(r, a, "ann"), rig.RunCommands(r, otherSide, "ann")
	r.Wire.SetRoundTrip(20 * time.Millisecond)
	var moves sync.WaitGroup
	moves.Go(func() { first.Ask("MOVE 1 Trash") })
	moves.Go(func() { second.Ask("MOVE 1 " + prefix + "Junk") })
	moves.Wait()
	r.Settle()
	for _, in := range [][2]string{{"ann", "INBOX"}, {"ann", "Trash"}, {owner, "Junk"}} {
		_, found, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, in[0], in[1])
		r.Must(err)
		messages += len(found)
	}
	return messages
}

// Bug H7.
func TestTwoMovesAtOnceLoseNothingAndDoubleNothingOnOneSideOrInOneAccount(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		side          int
		owner, prefix string
		most          int
	}{{a, "team", rig.Teams, 1}, {b, "ann", "", 1}, {b, "team", rig.Teams, 1}} {
		rig.Story(t, func(r *rig.Rig) {
			if n := twoMovesAtOnce(r, c.side, c.owner, c.prefix); n < 1 || n > c.most {
				r.T.Errorf("%+v: there are %d messages", c, n)
			}
		})
	}
}

// Bug H7.
func TestTwoMovesAtOnceOnBothSidesOneToAnotherAccount(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		if n := twoMovesAtOnce(r, b, "team", rig.Teams); n != 1 {
			r.T.Errorf("there are %d messages", n)
		}
	})
}

// rivalMoves has a session on each side move one message, the second so much later. It returns how many messages that makes.
func rivalMoves(r *rig.Rig, to [2]string, later time.Duration, meanwhile func()) int {
	r.Pair()
	rig.RunCommands(r, a, "team", "SETACL Junk ann lrswite", "SETACL Trash ann lrswite")
	r.Must(r.Send(a, "ann", "the contract", 100))
	r.Settle()
	first, second := rig.RunCommands(r, a, "ann"), rig.RunCommands(r, b, "ann")
	r.Wire.SetRoundTrip(20 * time.Millisecond)
	var moves sync.WaitGroup
	moves.Go(func() { time.Sleep(-later); first.Ask("MOVE 1 " + to[0]) })
	moves.Go(func() { time.Sleep(later); second.Ask("MOVE 1 " + to[1]) })
	meanwhile()
	moves.Wait()
	r.Wire.Repair()
	r.Settle()
	return countAfterRivalMoves(r)
}

func countAfterRivalMoves(r *rig.Rig) (messages int) {
	for _, in := range [][2]string{{"ann", "INBOX"}, {"ann", "Trash"}, {"team", "Junk"}, {"team", "Trash"}} {
		_, found, err := rig.ReadFolder(r.T.Context(), r.Sides[a].Node, in[0], in[1])
		r.Must(err)
		messages += len(found)
	}
	return messages
}

var rivalTargets = [][2]string{{"Trash", rig.Teams + "Junk"}, {rig.Teams + "Junk", "Trash"}, {rig.Teams + "Trash", rig.Teams + "Junk"}, {rig.Teams + "Junk", rig.Teams + "Junk"}}

// Bug H7.
func TestWhicheverMoveComesFirst(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, to := range rivalTargets {
		for later := -45 * time.Millisecond; later <= 45*time.Millisecond; later += 9 * time.Millisecond {
			rig.Story(t, func(r *rig.Rig) {
				if n := rivalMoves(r, to, later, func() {}); n != 1 {
					r.T.Errorf("to %v, %v later: there are %d messages", to, later, n)
				}
			})
		}
	}
}

// Bug H7.
func TestRivalMovesLoseNothingWheneverTheLinkBreaks(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, to := range rivalTargets {
		for after := 5 * time.Millisecond; after < 80*time.Millisecond; after += 14 * time.Millisecond {
			for _, cut := range []bool{false, true} {
				rig.Story(t, func(r *rig.Rig) {
					n := rivalMoves(r, to, 0, func() {
						if time.Sleep(after); cut {
							r.Wire.Cut()
						} else {
							r.Wire.Repair()
						}
					})
					if n < 1 || n > 2 {
						r.T.Errorf("to %v, cut %v after %v: there are %d messages", to, cut, after, n)
					}
				})
			}
		}
	}
}

// Bug H7.
func TestTwoMovesToTwoAccountsOnSidesThatAreApartMakeACopyInEach(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rivalMoves(r, [2]string{"Trash", rig.Teams + "Junk"}, 0, r.Wire.Cut)
		for in, want := range map[[2]string]int{{"ann", "INBOX"}: 0, {"ann", "Trash"}: 1, {"team", "Junk"}: 1, {"team", "Trash"}: 0} {
			for _, side := range []int{a, b} {
				_, found, err := rig.ReadFolder(r.T.Context(), r.Sides[side].Node, in[0], in[1])
				if err != nil || len(found) != want {
					r.T.Errorf("on side %d, %v has %d messages, want %d (%v)", side, in, len(found), want, err)
				}
			}
		}
	})
}

// Bug H7.
func TestRivalMovesOfSeveralParts(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const doublings = 10
	for _, to := range rivalTargets[:3] {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			rig.RunCommands(r, a, "team", "SETACL Junk ann lrswite", "SETACL Trash ann lrswite")
			r.Must(r.Send(a, "ann", "the contract", 100))
			rig.RunCommands(r, a, "ann", slices.Repeat([]string{"COPY 1:* INBOX", "NOOP"}, doublings)...)
			r.Settle()
			sessions := [2]*rig.Client{rig.RunCommands(r, a, "ann"), rig.RunCommands(r, b, "ann")}
			r.Wire.SetRoundTrip(20 * time.Millisecond)
			var moves sync.WaitGroup
			for side, c := range sessions {
				moves.Go(func() { c.Ask("MOVE 1:* " + to[side]) })
			}
			moves.Wait()
			r.Settle()
			if n := countAfterRivalMoves(r); n != 1<<doublings {
				r.T.Errorf("to %v: there are %d messages", to, n)
			}
		})
	}
}
