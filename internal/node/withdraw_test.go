package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// These stories are about mail that a side lists while its body is only on the peer.

// strand gives side from a message, and leaves it listed on both sides, with sixteen seconds to go until its body has crossed.
func (r *rig) strand(from int, account string, meanwhile func()) {
	r.t.Helper()
	r.part()
	r.must(r.send(from, account, "stranded", 1<<20))
	meanwhile()
	r.wire.limit(64 << 10)
	r.rejoin()
	r.await("the join", func() bool { return r.sides[a].Status().Current && r.sides[b].Status().Current })
	for side := range r.sides {
		_, err := r.list(side, account)
		r.must(err)
	}
}

func (r *rig) rejoinAtFullSpeed() {
	r.wire.limit(0)
	r.rejoin()
}

// copies counts the stranded message in a folder, by reading it.
func (r *rig) copies(side int, account, folder string) int {
	r.t.Helper()
	_, messages, err := readFolder(r.t.Context(), r.sides[side].Node, account, folder)
	r.must(err)
	n := 0
	for _, m := range messages {
		if m.text == r.fates[subject{account, "stranded"}].text {
			n++
		}
	}
	return n
}

func TestAMessageThatCannotBeReadLosesItsUIDAndReturnsUnderANewOne(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		atEachHome(t, fmt.Sprint("a power cut: ", powerCut), func(r *rig, account string) {
			r.strand(b, account, func() {})
			r.part()
			if v := r.readWhatIsLeft(a, account); len(v.messages) != 2 {
				r.t.Errorf("a shows %d messages", len(v.messages))
			}
			if powerCut {
				r.restart(a, r.image(a, 0))
			}
			r.must(r.send(a, account, "later", 10))
			r.must(r.read(a, account))
			r.rejoinAtFullSpeed()
			r.convergeWithin(1) // which finds a UID that has come back
		})
	}
}

func TestDeletingAFolderSparesTheMailThatItsSideHides(t *testing.T) {
	t.Parallel()
	atEachHome(t, "DELETE", func(r *rig, account string) {
		r.strand(b, account, func() {
			c := r.loginAt(b, account)
			r.must(errors.Join(c.do("CREATE Work"), c.do("MOVE 3 Work")))
		})
		r.part()
		c := r.login(account)
		r.must(c.do("SELECT Work"))
		if got := c.ask("FETCH 1 BODY[]") + c.ask("NOOP"); !strings.Contains(got, "* 1 EXPUNGE") {
			r.t.Fatalf("the client got %q", got)
		}
		r.must(errors.Join(c.do("SELECT INBOX"), c.do("DELETE Work")))
		r.rejoinAtFullSpeed()
		r.settle()
		for side := range r.sides {
			if n := r.copies(side, account, "Work"); n != 1 {
				r.t.Errorf("side %d has %d copies", side, n)
			}
		}
	})
}

func TestCopyAndMoveFetchTheBodyFirst(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"COPY 3 Trash", "MOVE 3 Trash"} {
		atEachHome(t, command, func(r *rig, account string) {
			r.strand(b, account, func() {})
			r.must(r.login(account).do(command))
			r.part()
			if n := r.copies(a, account, "Trash"); n != 1 {
				r.t.Errorf("a has %d copies", n)
			}
		})
		atEachHome(t, command+", apart", func(r *rig, account string) {
			r.strand(b, account, func() {})
			r.part()
			if got := r.login(account).ask(command); !strings.Contains(got, "tag NO") {
				r.t.Errorf("the client got %q", got)
			}
			r.rejoinAtFullSpeed()
			if r.convergeWithin(1); r.copies(a, account, "Trash") > 0 {
				r.t.Error("a command that failed has made a copy")
			}
		})
	}
}

// Alone, it would withdraw the UID of nearly every message.
func TestASideThatIsBeingRebuiltServesAloneOnlyWhatItHasAllTheBodiesOf(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a cut", func(r *rig, account string) {
		r.must(r.send(a, account, "large", 1<<20))
		r.must(r.read(a, account))
		r.settle()
		r.awaitClearWitness(b)
		r.restore(b, vfs.NewCrashableMem())
		r.wire.limit(64 << 10)
		r.start(b)
		r.await("the join", func() bool { return r.sides[b].Status().Current })
		r.quickly("a listing", func() error { return r.current(b, account) })
		r.part()
		for range 2 {
			if v, err := r.list(b, account); !errors.Is(err, backend.ErrUnavailable) {
				r.t.Errorf("b lists %d messages, with error %v", len(v.messages), err)
			}
			r.restart(b, r.sides[b].disk)
		}
		r.rejoinAtFullSpeed()
		r.convergeWithin(0)
		r.convergeApart()
	})
}

// A client that is refused sends the message again.
func TestAnAppendThatWasMadeIsNotRefusedWhenItsSideCanServeNoMore(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a cut", func(r *rig, account string) {
		r.must(r.send(a, account, "large", 1<<20))
		r.settle()
		r.restore(b, vfs.NewCrashableMem())
		r.wire.limit(64 << 10)
		r.start(b)
		r.await("the join", func() bool { return r.sides[b].Status().Current })
		h := r.sides[b].Open(account)
		defer h.Close()
		body := must.Get(r.sides[b].Receive(r.t.Context(), strings.NewReader("sent")))(r.t)
		defer body.Release()
		add := func(ctx context.Context) (backend.Placed, error) {
			return h.Append(ctx, "Trash", mailbox.Quota{}, backend.NewMessage{Body: body})
		}
		pending := must.Get(backend.Ahead(r.t.Context(), add))(r.t)
		r.part()
		if _, err := pending(); !errors.Is(err, backend.ErrUnconfirmed) {
			r.t.Errorf("the one that was made got: %v", err)
		}
		if _, err := add(r.t.Context()); err != backend.ErrUnavailable {
			r.t.Errorf("one that was not made got: %v", err)
		}
		r.rejoinAtFullSpeed()
		r.wantCopies(a, account, 1)
	})
}

// Only the lost disk knew that it had withdrawn the UID.
func TestAUIDThatALostDiskMayHaveWithdrawnDoesNotComeBack(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a new disk", func(r *rig, account string) {
		r.strand(a, account, func() {})
		r.part()
		if v := r.readWhatIsLeft(b, account); len(v.messages) != 2 {
			r.t.Errorf("b shows %d messages", len(v.messages))
		}
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.rejoinAtFullSpeed()
		r.convergeWithin(1)
		if v, _ := r.list(a, account); v.messages[0].UID != 1 || v.messages[1].UID != 2 {
			r.t.Error("mail that both disks had was renumbered")
		}
	})
}

func TestMailWhoseOnlyBodyWasLostIsShownToNobodyAndNamedToTheOperator(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a new disk", func(r *rig, account string) {
		r.strand(b, account, func() {})
		r.wire.cut()
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.rejoinAtFullSpeed()
		r.awaitLosses(a, 0, 1, account)
		r.awaitLosses(b, 0, 1, account)
		r.note(account, "stranded", func(f *fate) { f.doomed, f.gone = true, true })
		r.convergeWithin(0)

		r.must(r.send(b, account, "stranded", 0)) // an MTA's retry
		r.note(account, "stranded", func(f *fate) { f.doomed, f.gone = false, false })
		r.awaitLosses(a, 0, 0)
		r.awaitLosses(b, 0, 0)
		r.convergeApart()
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
			atEachHome(t, fmt.Sprint(command, ", apart: ", apart), func(r *rig, account string) {
				size := 100 // so that the damage is in the header
				if strings.Contains(command, "[]") {
					size = 100 << 10
				}
				r.must(errors.Join(r.send(a, account, "unlucky", size), r.send(a, account, "after it", 100)))
				r.settle()
				c := r.login(account)
				if r.damageBody(a, account, "unlucky"); apart {
					r.part()
				} else {
					r.damageBody(b, account, "unlucky")
				}
				if got := c.ask(command); !strings.Contains(got, want) || !strings.Contains(got, "tag OK") {
					r.t.Errorf("the client got %q", got[max(0, len(got)-200):])
				}
				if v, err := r.look(a, account); err != nil || len(v.messages) != 3 {
					r.t.Errorf("a shows %d messages, with error %v", len(v.messages), err)
				}
			})
		}
	}
}

func TestAFullDiskReadsThroughMailThatItHasNoRoomFor(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		fill(r)
		r.keepsTheLink(func() {
			together(func(account string) {
				r.quickly("a delivery", func() error { return r.send(a, account, "stranded", 600<<10) })
				if n := r.copies(b, account, mailbox.Inbox); n != 1 {
					t.Errorf("b shows %d copies", n)
				}
			})
		})
		time.Sleep(time.Minute)
		if s := r.sides[a].Status(); s.Backlog.Messages < 2 || s.Losses.Lost > 0 {
			t.Errorf("two messages are on one disk, but the status is %+v", s)
		}
	})
}
