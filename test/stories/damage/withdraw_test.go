package damage_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
)

func TestAMessageThatCannotBeReadLosesItsUIDAndReturnsUnderANewOne(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		rig.AtEachHome(t, fmt.Sprint("a power cut: ", powerCut), func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			r.Part()
			if v := r.ReadWhatIsLeft(a, account); len(v.Listed) != 2 {
				r.T.Errorf("a shows %d messages", len(v.Listed))
			}
			if powerCut {
				r.Restart(a, r.Image(a, 0))
			}
			r.Must(r.Send(a, account, "later", 10))
			r.Must(r.Read(a, account))
			r.RejoinAtFullSpeed()
			r.ConvergeWithin(1) // which finds a UID that has come back
		})
	}
}

func TestDeletingAFolderSparesTheMailThatItsSideHides(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "DELETE", func(r *rig.Rig, account string) {
		r.Strand(b, account, func() {
			c := r.LoginAt(b, account)
			r.Must(errors.Join(c.Do("CREATE Work"), c.Do("MOVE 3 Work")))
		})
		r.Part()
		c := r.Login(account)
		r.Must(c.Do("SELECT Work"))
		if got := c.Ask("FETCH 1 BODY[]") + c.Ask("NOOP"); !strings.Contains(got, "* 1 EXPUNGE") {
			r.T.Fatalf("the client got %q", got)
		}
		r.Must(errors.Join(c.Do("SELECT INBOX"), c.Do("DELETE Work")))
		r.RejoinAtFullSpeed()
		r.Settle()
		for side := range r.Sides {
			if n := r.Copies(side, account, "Work"); n != 1 {
				r.T.Errorf("side %d has %d copies", side, n)
			}
		}
	})
}

func TestCopyAndMoveFetchTheBodyFirst(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"COPY 3 Trash", "MOVE 3 Trash"} {
		rig.AtEachHome(t, command, func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			r.Must(r.Login(account).Do(command))
			r.Part()
			if n := r.Copies(a, account, "Trash"); n != 1 {
				r.T.Errorf("a has %d copies", n)
			}
		})
		rig.AtEachHome(t, command+", apart", func(r *rig.Rig, account string) {
			r.Strand(b, account, func() {})
			r.Part()
			if got := r.Login(account).Ask(command); !strings.Contains(got, "tag NO") {
				r.T.Errorf("the client got %q", got)
			}
			r.RejoinAtFullSpeed()
			if r.ConvergeWithin(1); r.Copies(a, account, "Trash") > 0 {
				r.T.Error("a command that failed has made a copy")
			}
		})
	}
}

// Alone, it would withdraw the UID of nearly every message.
func TestASideThatIsBeingRebuiltServesAloneOnlyWhatItHasAllTheBodiesOf(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a cut", func(r *rig.Rig, account string) {
		r.Must(r.Send(a, account, "large", 1<<20))
		r.Must(r.Read(a, account))
		r.Settle()
		r.AwaitClearWitness(b)
		r.Restore(b, vfs.NewCrashableMem())
		r.Wire.Limit(64 << 10)
		r.Start(b)
		r.Await("the join", func() bool { return r.Sides[b].Status().Current })
		r.Quickly("a listing", func() error { return r.Current(b, account) })
		r.Part()
		for range 2 {
			if v, err := r.List(b, account); !errors.Is(err, backend.ErrUnavailable) {
				r.T.Errorf("b lists %d messages, with error %v", len(v.Listed), err)
			}
			r.Restart(b, r.Sides[b].FS)
		}
		r.RejoinAtFullSpeed()
		r.ConvergeWithin(0)
		r.ConvergeApart()
	})
}

// A client that is refused sends the message again.
func TestAnAppendThatWasMadeIsNotRefusedWhenItsSideCanServeNoMore(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a cut", func(r *rig.Rig, account string) {
		r.Must(r.Send(a, account, "large", 1<<20))
		r.Settle()
		r.Restore(b, vfs.NewCrashableMem())
		r.Wire.Limit(64 << 10)
		r.Start(b)
		r.Await("the join", func() bool { return r.Sides[b].Status().Current })
		h := r.Sides[b].Open(account)
		defer h.Close()
		body := must.Get(r.Sides[b].Receive(r.T.Context(), strings.NewReader("sent")))(r.T)
		defer body.Release()
		add := func(ctx context.Context) (backend.Placed, error) {
			return h.Append(ctx, "Trash", mailbox.Quota{}, backend.NewMessage{Body: body})
		}
		pending := must.Get(backend.Ahead(r.T.Context(), add))(r.T)
		r.Part()
		if _, err := pending(); !errors.Is(err, backend.ErrUnconfirmed) {
			r.T.Errorf("the one that was made got: %v", err)
		}
		if _, err := add(r.T.Context()); err != backend.ErrUnavailable {
			r.T.Errorf("one that was not made got: %v", err)
		}
		r.RejoinAtFullSpeed()
		r.WantCopies(a, account, 1)
	})
}

// Only the lost disk knew that it had withdrawn the UID.
func TestAUIDThatALostDiskMayHaveWithdrawnDoesNotComeBack(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a new disk", func(r *rig.Rig, account string) {
		r.Strand(a, account, func() {})
		r.Part()
		if v := r.ReadWhatIsLeft(b, account); len(v.Listed) != 2 {
			r.T.Errorf("b shows %d messages", len(v.Listed))
		}
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		r.RejoinAtFullSpeed()
		r.ConvergeWithin(1)
		if v, _ := r.List(a, account); v.Listed[0].UID != 1 || v.Listed[1].UID != 2 {
			r.T.Error("mail that both disks had was renumbered")
		}
	})
}

func TestMailWhoseOnlyBodyWasLostIsShownToNobodyAndNamedToTheOperator(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a new disk", func(r *rig.Rig, account string) {
		r.Strand(b, account, func() {})
		r.Wire.Cut()
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		r.RejoinAtFullSpeed()
		r.AwaitLosses(a, 0, 1, account)
		r.AwaitLosses(b, 0, 1, account)
		r.Note(account, "stranded", func(f *rig.Fate) { f.Doomed, f.Gone = true, true })
		r.ConvergeWithin(0)

		r.Must(r.Send(b, account, "stranded", 0)) // an MTA's retry
		r.Note(account, "stranded", func(f *rig.Fate) { f.Doomed, f.Gone = false, false })
		r.AwaitLosses(a, 0, 0)
		r.AwaitLosses(b, 0, 0)
		r.ConvergeApart()
	})
}

func TestOneUnreadableMessageDoesNotStopACommandForTheOthers(t *testing.T) {
	t.Parallel()
	for command, want := range map[string]string{
		"UID FETCH 1:* BODY.PEEK[]":   "* 4 FETCH",
		"FETCH 1:* BODY[]":            "* 4 FETCH",
		"FETCH 1:* ENVELOPE":          "* 4 FETCH",
		"FETCH 1:* BODYSTRUCTURE":     "* 4 FETCH",
		`UID SEARCH NOT TEXT "a fox"`: "* SEARCH 1 2 4\r\n",
	} {
		for _, apart := range []bool{false, true} {
			rig.AtEachHome(t, fmt.Sprint(command, ", apart: ", apart), func(r *rig.Rig, account string) {
				size := 100 // so that the damage is in the header
				if strings.Contains(command, "[]") {
					size = 100 << 10
				}
				r.Must(errors.Join(r.Send(a, account, "unlucky", size), r.Send(a, account, "after it", 100)))
				r.Settle()
				c := r.Login(account)
				if r.DamageBody(a, account, "unlucky"); apart {
					r.Part()
				} else {
					r.DamageBody(b, account, "unlucky")
				}
				if got := c.Ask(command); !strings.Contains(got, want) || !strings.Contains(got, "tag OK") {
					r.T.Errorf("the client got %q", got[max(0, len(got)-200):])
				}
				if v, err := r.Look(a, account); err != nil || len(v.Listed) != 3 {
					r.T.Errorf("a shows %d messages, with error %v", len(v.Listed), err)
				}
			})
		}
	}
}

func TestAFullDiskReadsThroughMailThatItHasNoRoomFor(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Fill(r)
		r.KeepsTheLink(func() {
			rig.Together(func(account string) {
				r.Quickly("a delivery", func() error { return r.Send(a, account, "stranded", 600<<10) })
				if n := r.Copies(b, account, mailbox.Inbox); n != 1 {
					t.Errorf("b shows %d copies", n)
				}
			})
		})
		time.Sleep(time.Minute)
		if s := r.Sides[a].Status(); s.Backlog.Messages < 2 || s.Losses.Lost > 0 {
			t.Errorf("two messages are on one disk, but the status is %+v", s)
		}
	})
}

// Bug K9. A side that is apart finds a body damaged, and withdraws its UID, so clients drop the message. The operator then replaces that
// rotting disk, or its metadata is found damaged too. The peer never hears of the withdrawal, so the message is back under its old UID,
// below the UIDNEXT that those clients saw. Nobody deleted it, and a client that follows UIDNEXT, as mbsync does, never fetches it again.
func TestAUIDThatWasWithdrawnForADamagedBodyNeverComesBack(t *testing.T) {
	t.Parallel()
	playWithdrawals(t, []withdrawalCase{
		{"control: a restart", func(r *rig.Rig) { r.Restart(b, r.Sides[b].FS) }},
		{"the metadata is damaged too", func(r *rig.Rig) {
			r.Stop(b)
			r.Must(r.Sides[b].FS.RemoveAll("/data/meta"))
			r.Restart(b, r.Sides[b].FS)
		}},
	})
}

// Bug K9.
func TestAUIDThatAReplacedDiskHadWithdrawnNeverComesBack(t *testing.T) {
	t.Parallel()
	playWithdrawals(t, []withdrawalCase{
		{"the disk is replaced", func(r *rig.Rig) {
			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
		}},
		{"the empty disk is restarted before it has met its peer", func(r *rig.Rig) {
			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
			r.Restart(b, r.Sides[b].FS)
		}},
		{"the power fails, and the disk is replaced", func(r *rig.Rig) {
			image := r.Image(b, 0)
			r.Stop(b)
			r.Sides[b].FS = image
			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
		}},
	})
}

// Bug K9. What is left of bug K9 is a limit.
func TestAUIDThatOnlyALostMachineHadWithdrawnComesBackWithItsMessage(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Must(r.Send(a, "u0", "rotten on b", 2000))
		r.Settle()
		before, had, err := rig.Inbox(r.T.Context(), r.Sides[b].Node, "u0")
		r.Must(err)
		r.Part()
		r.DamageBody(b, "u0", "rotten on b")
		if left := r.ReadWhatIsLeft(b, "u0"); left.Messages != before.Messages-1 {
			r.T.Fatalf("b shows %d of %d messages", left.Messages, before.Messages)
		}
		r.Restart(b, vfs.NewCrashableMem())
		r.Wire.Repair()
		r.Settle()
		for side, s := range r.Sides {
			after, has, err := rig.Inbox(r.T.Context(), s.Node, "u0")
			r.Must(err)
			if after.Ref != before.Ref || !slices.EqualFunc(had, has, func(x, y rig.Shown) bool { return x.UID == y.UID && rig.NameOf(x.Text) == rig.NameOf(y.Text) }) {
				r.T.Errorf("side %d does not show each message under its first UID", side)
			}
		}
	})
}

// Bug K9. More than a sector of the witness has room for.
func TestNoneOfManyUIDsThatAReplacedDiskHadWithdrawnComesBack(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const rotten = 99
		r.Pair()
		for i := range rotten {
			r.Must(r.Send(a, "u0", fmt.Sprintf("rotten %02d", i), 2000))
		}
		r.Settle()
		r.Part()
		for i := range rotten {
			r.DamageBody(b, "u0", fmt.Sprintf("rotten %02d", i))
		}
		r.ReadWhatIsLeft(b, "u0")
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		r.Wire.Repair()
		r.Converge()
	})
}

type withdrawalCase struct {
	name string
	then func(*rig.Rig)
}

func playWithdrawals(t *testing.T, cases []withdrawalCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Must(r.Send(a, "u0", "rotten on b", 2000))
				r.Settle()
				r.Part()
				r.DamageBody(b, "u0", "rotten on b")
				r.ReadWhatIsLeft(b, "u0")
				c.then(r)
				r.Wire.Repair()
				r.Converge()
			})
		})
	}
}

// Bug G4.
func TestAReadThatFailsForAMomentCostsNoUID(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind errorfs.OpKind
		size int
	}{"open": {errorfs.OpOpen, 1000}, "read": {errorfs.OpFileReadAt, 1000}, "large": {errorfs.OpFileReadAt, body.Small + 1}} {
		for _, reader := range []string{"a client", "the peer"} {
			t.Run(name+", "+reader, func(t *testing.T) {
				if c.size > body.Small {
					rig.Long(t)
				}
				rig.Story(t, func(r *rig.Rig) {
					r.Pair()
					r.Part()
					r.Must(r.Send(a, "u0", "the only copy", c.size))
					r.Must(r.Read(a, "u0"))
					var tries atomic.Int64
					r.FailReads(a, c.kind, func() bool { return tries.Add(1) <= 3 })
					if reader == "a client" {
						r.Must(r.Read(a, "u0"))
					}
					r.Rejoin()
					r.Settle()
					r.AwaitLosses(b, 0, 0)
					r.ConvergeWithin(0)
				})
			})
		}
	}
}
