package durability_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// Bug R12. A message of over 2 MB isn't pushed: the peer pulls it. If this side's disk can't read it back, the peer is told that there is no copy,
// marks the message lost, takes it off its list of lacking bodies, and so confirms the delivery as held. The MTA gets its 250 for mail that
// both sides know to be on neither disk. One bad disk beside a healthy peer loses it, where a 4xx would have saved it.
func TestADeliveryWhoseBodyThePeerCouldNotGetIsNotAcknowledged(t *testing.T) {
	for _, size := range []int{1 << 10, 3 << 20} { // the first is the control
		rig.AtEachHome(t, fmt.Sprint(size, " bytes"), func(r *rig.Rig, account string) {
			r.Inject(func(side int, op errorfs.Op) error {
				if side == a && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) {
					return errorfs.ErrInjected
				}
				return nil
			})
			var err error
			r.KeepsTheLink(func() { err = r.Send(a, account, "new", size) })
			r.T.Logf("the delivery's error: %v; the peer keeps up: %v", err, r.Sides[a].Status().KeepsUp)
			r.Settle()

			r.Restore(a, vfs.NewCrashableMem()) // the operator replaces the bad disk
			r.Inject(func(int, errorfs.Op) error { return nil })
			r.Start(a)
			r.Settle()
			if err != nil {
				r.Must(r.Send(b, account, "new", size)) // the MTA tries again
				time.Sleep(time.Minute)
			}
			r.Converge()
		})
	}
}

// Bug R12.
func TestAnAppendWhoseBodyThePeerCouldNotGetIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "3 MB", func(r *rig.Rig, account string) {
		onA := r.LoginAt(a, account)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == a && rig.Reads(rig.Bodies)(op) {
				return errorfs.ErrInjected
			}
			return nil
		})
		noise := make([]byte, 3<<20)
		_, _ = rand.Read(noise) // it never fails
		text := base64.StdEncoding.EncodeToString(noise)
		if onA.Do(fmt.Sprintf("APPEND INBOX {%d+}\r\n%s", len(text), text)) == nil {
			r.T.Error("the APPEND got OK")
		}
	})
}

// Bug R12. An MTA mostly retries where it tried before. The peer, which had given the body up, did not ask for it again.
func TestARetryIsAcknowledgedOnlyOnceThePeerHasItsBody(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, pause := range []time.Duration{0, time.Minute} {
		rig.AtEachHome(t, fmt.Sprint("after ", pause), func(r *rig.Rig, account string) {
			r.Inject(unreadableOn(a))
			for try := range 3 {
				if r.Send(a, account, "new", 3<<20) == nil {
					r.T.Fatalf("try %d was acknowledged, though neither side can read the message", try+1)
				}
				time.Sleep(pause)
			}
			r.Fault.Store(nil)
			r.Must(r.Send(a, account, "new", 3<<20))

			r.Wire.Cut()
			r.Restore(a, vfs.NewCrashableMem())
			r.Wire.Repair()
			r.Start(a)
			time.Sleep(time.Minute)
			r.Converge()
		})
	}
}

// Bug R12. An import that exits with 0 lets the operator retire the old server.
func TestAnImportOfMailThatCannotBeReadBackFails(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		ctx, s, text := r.T.Context(), r.Sides[a], "old mail\r\n"
		r.Inject(unreadableOn(a))
		if pin, err := s.Keep(ctx, strings.NewReader(text)); err == nil {
			pin.Release()
			r.T.Error("a body that can't be read back was taken")
		}

		r.Fault.Store(nil)
		pin, err := s.Keep(ctx, strings.NewReader(text))
		r.Must(err)
		defer pin.Release()
		r.Inject(unreadableOn(a))
		in := merge.Import{Name: mailbox.Inbox, Validity: 7, HighWater: mailbox.HighWater{Next: 2, ModSeq: 1}, From: 1, Through: 2,
			Entries: []mailbox.Entry{{UID: 1, Content: pin.Content(), Size: pin.Size()}}}
		if s.Install(ctx, rig.AccountAt(a), func(account replica.Installer) error {
			if _, err := account.Import(&in); err != nil {
				r.T.Error(err)
			}
			return nil
		}) == nil {
			r.T.Error("the import succeeded, though neither side can read its message")
		}
	})
}

// unreadableOn is a disk that takes bodies, and can't read them back.
func unreadableOn(bad int) func(int, errorfs.Op) error {
	return func(side int, op errorfs.Op) error {
		if side == bad && rig.Reads(rig.Bodies)(op) {
			return errorfs.ErrInjected
		}
		return nil
	}
}

// Bug R4. A command whose change another session has just made, and is still waiting for, changes nothing itself. It is then answered OK
// at once, though the peer has neither stored that change nor had notice of it. So the next command on the other side doesn't see
// what was acknowledged, and the loss of one disk undoes it.
func TestAChangeThatAnotherSessionHasJustMadeIsAcknowledgedOnlyOnceThePeerKnows(t *testing.T) {
	for _, twice := range []bool{false, true} { // the first is the control
		name := map[bool]string{false: "one session", true: "two sessions"}[twice]
		rig.AtEachHome(t, "UNSUBSCRIBE, "+name, func(r *rig.Rig, account string) {
			first, second, far := r.Login(account), r.Login(account), r.LoginAt(b, account)
			r.Must(first.Do("SUBSCRIBE INBOX"))
			r.Settle()
			r.KeepsTheLink(func() {
				r.Wire.HoldUp(a, 200*time.Millisecond) // less than peer.wait
				var other sync.WaitGroup
				defer other.Wait()
				if twice {
					other.Go(func() { r.Must(first.Do("UNSUBSCRIBE INBOX")) })
					time.Sleep(time.Millisecond)
				}
				r.Must(second.Do("UNSUBSCRIBE INBOX"))
				if got := far.Ask(`LSUB "" INBOX`); strings.Contains(got, "* LSUB") {
					r.T.Errorf("after a's OK, b says %q", got)
				}
			})
		})
		rig.AtEachHome(t, "CLOSE, "+name, func(r *rig.Rig, account string) {
			first, second, third, far := r.Login(account), r.Login(account), r.Login(account), r.LoginAt(b, account)
			r.Must(first.Do(`STORE 1 +FLAGS (\Deleted)`))
			r.Must(second.Do("NOOP"))
			r.Settle()
			r.Wire.SetRoundTrip(rig.FarAway)
			r.KeepsTheLink(func() {
				var other sync.WaitGroup
				defer other.Wait()
				other.Go(func() { r.Must(first.Do(`STORE 2 +FLAGS (\Flagged)`)) }) // so that both must wait a round for their first look
				time.Sleep(time.Millisecond)
				answered := make(chan error, 2)
				other.Go(func() { answered <- second.Do("CLOSE") })
				if twice {
					other.Go(func() { answered <- third.Do("CLOSE") })
				}
				r.Must(<-answered)
				if got := far.Ask("STATUS INBOX (MESSAGES)"); !strings.Contains(got, "MESSAGES 1") {
					r.T.Errorf("after a's OK, b says %q", got)
				}
			})
		})
	}
}

// Bug R4. A refusal tells the client of the other session's change too: after ALREADYEXISTS it will use the folder, on either side.
func TestARefusalThatRestsOnAnotherSessionsChangeWaitsForThePeerToo(t *testing.T) {
	for _, command := range []string{"CREATE New", "RENAME Old New"} {
		rig.AtEachHome(t, command, func(r *rig.Rig, account string) {
			first, second, far := r.Login(account), r.Login(account), r.LoginAt(b, account)
			r.Must(first.Do("CREATE Old"))
			r.Settle()
			r.Wire.HoldUp(a, 200*time.Millisecond)
			var other sync.WaitGroup
			defer other.Wait()
			other.Go(func() { r.Must(first.Do(command)) })
			time.Sleep(time.Millisecond)
			said := second.Ask(command)
			if got := far.Ask(`LIST "" New`); !strings.Contains(said, "NO [") || !strings.Contains(got, "* LIST") {
				r.T.Errorf("after a's %q, b says %q", said, got)
			}
		})
	}
}

// slowToClose stands for a goroutine that is put aside just before it closes a connection: the first Close comes too late to matter.
type slowToClose struct {
	net.Conn
	asked atomic.Bool
}

func (c *slowToClose) Close() error {
	if !c.asked.Swap(true) {
		return nil
	}
	return c.Conn.Close()
}

// Bug B9.
func TestAShutdownThatCutsOffAChangeDoesNotDenyIt(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"APPEND Trash {3+}\r\nnew", "COPY 1 Trash"} {
		rig.AtEachHome(t, command[:4], func(r *rig.Rig, account string) {
			s, p := imap.NewServer(imap.Options{Store: r.Sides[a], Auth: rig.Anybody{}}), rig.NewPort()
			go s.Serve(p)
			ours, theirs := net.Pipe()
			defer ours.Close()
			p.Incoming <- &slowToClose{Conn: rig.Loopback{Conn: theirs}}
			c := &rig.Client{Conn: ours, In: bufio.NewReader(ours)}
			r.Must(c.Await("* ", "OK"))
			r.Must(errors.Join(c.Do("LOGIN "+account+" secret"), c.Do("SELECT INBOX")))

			r.Wire.SetRoundTrip(200 * time.Millisecond)
			stopping, stop := context.WithCancel(r.T.Context())
			defer stop()
			before, err := r.Sides[a].Usage(account)
			r.Must(err)
			stopped := make(chan struct{})
			go func() {
				defer close(stopped)
				for now := before; now == before && stopping.Err() == nil; now, _ = r.Sides[a].Usage(account) {
					time.Sleep(time.Millisecond)
				}
				stop()
				s.Shutdown(stopping)
			}()
			io.WriteString(c, "tag "+command+"\r\n")
			got, _ := io.ReadAll(c.In)
			<-stopped
			if strings.Contains(string(got), "tag NO") {
				r.T.Errorf("the change was made, and got %q", got)
			}
		})
	}
}

// Bug R13. protocol.Account.Whole compares the number of lacking bodies with the length of the list of new mail, and that list is pruned only when a
// message to the peer is made. crossOff asks just after it has taken new mail off the first list alone. If the numbers happen to be equal, the pass
// ends without the backlog's bodies, and both sides report that they have caught up while those are on one disk.
func TestAPairHasCaughtUpOnlyOnceTheBacklogsBodiesHaveCrossed(t *testing.T) {
	for _, small := range []int{0, 1} { // the first is the control
		rig.AtEachHome(t, fmt.Sprint(small, " small messages"), func(r *rig.Rig, account string) {
			r.Wire.HoldUp(a, time.Second)
			time.AfterFunc(time.Second/2, r.Wire.Cut)
			r.Must(r.Send(a, account, "backlog", 3<<20)) // it was on its way at the cut, so it won't be offered
			time.Sleep(rig.Bound)
			r.Must(r.Send(a, "other", "offered", 100))
			var offer sync.Once
			r.Inject(func(side int, op errorfs.Op) error {
				first := false
				if side == a && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) {
					offer.Do(func() { first = true })
				}
				if first {
					time.Sleep(2 * time.Second) // the backfill takes a while
				} else if side == b && rig.Syncs(op, rig.Bodies) {
					time.Sleep(30 * time.Millisecond)
				}
				return nil
			})
			r.Wire.Limit(512 << 10)
			r.Wire.SetRoundTrip(20 * time.Millisecond)
			r.Rejoin()
			time.Sleep(time.Second / 2)
			for i := range small {
				time.AfterFunc(5*time.Millisecond, func() { _ = r.Send(a, account, fmt.Sprint("small ", i), 10) })
			}
			r.Must(r.Send(a, account, "large", 3<<20))

			r.Await("the pair to catch up", func() bool { return r.Sides[a].Status().CaughtUp })
			r.Part()
			if body, err := r.Sides[b].Read(r.T.Context(), bodytest.ID([]byte(r.Fates[rig.Subject{Account: account, Name: "backlog"}].Text))); err != nil {
				r.T.Errorf("status said that the backlog was on both disks, but b can't read it: %v", err)
			} else {
				r.Must(body.Close())
			}
			r.Wire.Repair()
			r.Wire.Limit(0)
			r.Converge()
		})
	}
}

// Bug G8.
func TestAStartMakesMailOnOneDiskNoYounger(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*rig.Rig){
		"a restart":   func(*rig.Rig) {},
		"a recovery":  func(r *rig.Rig) { r.MarkDamaged(r.Sides[b].FS) },
		"no metadata": func(r *rig.Rig) { r.Must(r.Sides[b].FS.RemoveAll("/data/meta")) },
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Must(r.Send(b, "u0", "safe", 100))
				r.Settle()
				time.Sleep(time.Minute)
				r.Part()
				delivered := time.Now()
				r.Must(r.Send(b, "u0", "on one disk", 100))
				time.Sleep(10 * time.Second)
				r.Must(r.Send(b, "u0", "younger", 100))
				for range 2 { // the second goes by what the first has written
					time.Sleep(10 * time.Second)
					r.Stop(b)
					harm(r)
					r.Restart(b, r.Sides[b].FS)
					r.Await("the count", func() bool { return r.Sides[b].Status().Backlog.Messages == 2 })

					_, since, err := r.Sides[b].Oldest(t.Context())
					if early := delivered.Sub(since); err != nil || early < 0 || early > time.Second {
						t.Errorf("mail of %v has waited since %v, with error %v", delivered, since, err)
					}
					unscanned := status.NewMonitor(r.Sides[b].Node, "").Side(false).Backlog
					if age := time.Since(delivered).Seconds(); float64(unscanned.Oldest) < age {
						t.Errorf("after %.1f s, the backlog is %+v", age, unscanned)
					}
				}
			})
		})
	}
}
