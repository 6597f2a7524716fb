package catchup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

const (
	streamedAccounts = 8
	streamedMessages = 64
	streamedSize     = 16 << 10
	streamRate       = streamedMessages * streamedSize / 8 // so the folders are current long before the bodies have crossed
)

func streamedAccount(i int) string { return fmt.Sprint("user", i%streamedAccounts) }

// sendBacklog delivers to the sides in turn.
func sendBacklog(r *rig.Rig, sides ...int) {
	for i := range streamedMessages * len(sides) {
		r.Must(r.Send(sides[i/streamedAccounts%len(sides)], streamedAccount(i), fmt.Sprint("kept ", i), streamedSize))
	}
}

// reachMidStream returns once side b has all the facts, and awaits their bodies.
func reachMidStream(r *rig.Rig) {
	r.T.Helper()
	r.Wire.Limit(streamRate)
	r.Rejoin()
	r.Await("the joins", func() bool { return r.Sides[a].Status().Current && r.Sides[b].Status().Current })
	r.Must(r.Sides[b].Peek(streamedAccount(0), func(l *ledger.Ledger) {
		if l.Lacking.Messages > 0 || l.Missing().Messages == 0 {
			r.T.Errorf("%d bodies are listed one by one, of %d that are to come", l.Lacking.Messages, l.Missing().Messages)
		}
	}))
}

// cutOnceSafe cuts the link and the power as soon as either side says that the pair is safe.
func cutOnceSafe(r *rig.Rig) {
	r.T.Helper()
	for began := time.Now(); !r.Sides[a].Status().CaughtUp && !r.Sides[b].Status().CaughtUp; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.T.Fatalf("never safe:\n%+v\n%+v", r.Sides[a].Status(), r.Sides[b].Status())
		}
	}
	r.Wire.Cut()
	for side, image := range []*vfs.MemFS{r.Image(a, 0), r.Image(b, 0)} {
		r.Restart(side, image)
	}
}

// checkOnceSafe then reads each side alone.
func checkOnceSafe(r *rig.Rig) {
	r.T.Helper()
	cutOnceSafe(r)
	for _, broken := range r.Check() {
		r.T.Error(broken)
	}
	r.RejoinAtFullSpeed()
	r.Converge()
}

func losePower(side int) func(*rig.Rig) {
	return func(r *rig.Rig) {
		r.Wire.Cut()
		r.Restart(side, r.Image(side, 30))
	}
}

func TestSafeMeansOnBothDisksWhateverBreaksTheStream(t *testing.T) {
	t.Parallel()
	rig.Long(t)
	backlogs := map[string]func(*rig.Rig){
		"an outage":   func(r *rig.Rig) { r.Part(); sendBacklog(r, a) },
		"a partition": func(r *rig.Rig) { r.Part(); sendBacklog(r, a, b) },
		"a rebuild": func(r *rig.Rig) {
			sendBacklog(r, a)
			r.Settle()
			r.Part()
			r.Restart(b, vfs.NewCrashableMem())
		},
	}
	breaks := map[string]func(*rig.Rig){"nothing": func(*rig.Rig) {}, "a cut": (*rig.Rig).Part, "a's power": losePower(a), "b's power": losePower(b)}
	for backlog, build := range backlogs {
		for fault, strike := range breaks {
			t.Run(backlog+", and "+fault, func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					r.Pair()
					build(r)
					reachMidStream(r)
					time.Sleep(3 * time.Second)
					strike(r)
					time.Sleep(time.Second / 4)
					if sent, taken := r.Sides[a].Status().Backlog, r.Sides[b].Status().Backlog; sent.Messages == 0 || taken.Lacking == 0 {
						t.Errorf("bodies have yet to cross, and the sides say %+v and %+v", sent, taken)
					}
					r.Wire.Repair()
					checkOnceSafe(r)
				})
			})
		}
	}
}

// The sender lists for its stream only what it stores while there is no link.
func TestBodiesThatTheStreamLeavesOutCrossBeforeThePairIsSafe(t *testing.T) {
	t.Parallel()
	for name, leaveOut := range map[string]func(*rig.Rig){
		"taken as the link fell": func(r *rig.Rig) {
			r.Wire.HoldUp(a, time.Second)
			time.AfterFunc(time.Second/2, r.Wire.Cut)
			r.Must(r.Send(a, streamedAccount(1), "kept, but not listed", streamedSize))
		},
		"stored before, for mail that only this side has kept": func(r *rig.Rig) {
			r.Wire.Cut()
			time.Sleep(rig.Bound)
			r.Note(streamedAccount(1), "kept again", func(f *rig.Fate) { f.Text = keepUnused(r, "kept again") })
			r.Must(r.Send(a, streamedAccount(1), "kept again", 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				leaveOut(r)
				r.Part()
				sendBacklog(r, a)
				reachMidStream(r)
				checkOnceSafe(r)
			})
		})
	}
}

// keepUnused stores a body on side a that no message uses yet, and returns it.
func keepUnused(r *rig.Rig, name string) string {
	text := name + "\n" + string(bodytest.Noise(streamedSize))
	pin, err := r.Sides[a].Keep(r.T.Context(), strings.NewReader(text))
	r.Must(err)
	r.Texts[pin.Content()] = text
	pin.Release()
	return text
}

func TestBodiesThatCollectionMovesInMidStreamStillCross(t *testing.T) {
	t.Parallel()
	rig.Long(t)
	for name, rebuilt := range map[string]bool{"an outage": false, "a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.KeepDeleted = 0
				r.Pair()
				r.Part()
				for i := range streamedMessages {
					r.Must(r.Send(a, streamedAccount(i), fmt.Sprint("kept ", i), 2*streamedSize))
					r.Must(r.Send(a, "leaver", fmt.Sprint("doomed ", i), streamedSize))
				}
				if rebuilt {
					r.Restart(b, vfs.NewCrashableMem())
				}
				reachMidStream(r)
				r.Must(r.Mark(a, "leaver", "doomed", mailbox.Deleted))
				r.Await("collection", func() bool { return r.Sides[a].Status().Bodies.Rewritten > 0 })
				if r.Sides[a].Status().CaughtUp {
					t.Fatal("collection came too late")
				}
				checkOnceSafe(r)
				r.Await("the deleted mail's space", func() bool { return r.Sides[b].Status().Bodies.Bytes < streamedMessages*streamedSize*5/2 })
			})
		})
	}
}

func TestABodyThatIsDamagedBeforeItHasCrossedIsKnownLostOnceThePairIsSafe(t *testing.T) {
	t.Parallel()
	for name, rebuilt := range map[string]bool{"an outage": false, "a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Part()
				sendBacklog(r, a)
				r.Must(r.Send(a, "unlucky", "damaged", streamedSize))
				r.DamageBody(a, "unlucky", "damaged")
				if rebuilt {
					r.Restart(b, vfs.NewCrashableMem())
				}
				reachMidStream(r)
				r.Settle()
				for side := range r.Sides {
					r.AwaitLosses(side, 0, 1, "unlucky")
					if v, err := r.List(side, "unlucky"); err != nil || len(v.Listed) > 0 {
						t.Errorf("side %d lists %d messages that nobody can read, with error %v", side, len(v.Listed), err)
					}
				}
			})
		})
	}
}

func TestTheMailOnOneDiskIsCountedDownAsItsBodiesCross(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		sendBacklog(r, a)
		reachMidStream(r)
		r.Await("half to cross", func() bool { return r.Sides[b].Status().Bodies.Bytes > streamedMessages*streamedSize/2 })
		sent, taken := r.Sides[a].Status().Backlog, r.Sides[b].Status().Backlog
		for _, left := range []int64{sent.Messages, sent.Bytes / streamedSize, taken.Lacking} {
			if left < streamedMessages/4 || left > streamedMessages*3/4 {
				t.Errorf("half of %d messages have crossed, and the sides say %+v and %+v", streamedMessages, sent, taken)
			}
		}
	})
}

func TestARebuildsStreamGoesOnFromWhereItBrokeOff(t *testing.T) {
	t.Parallel()
	rig.Long(t)
	const bodies, size = 12_000, 1000 // twice as many as are on offer at once
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		for i := range bodies {
			r.Must(r.Send(a, streamedAccount(i), fmt.Sprint("kept ", i), size))
		}
		r.Rejoin()
		r.Settle()
		r.Wire.Limit(bodies * size / 10)
		r.Restart(b, vfs.NewCrashableMem())
		r.Await("most of the bodies", func() bool { return r.Sides[b].Status().Bodies.Bytes > bodies*size*9/10 })
		losePower(a)(r)
		losePower(b)(r)

		had, before := r.Sides[b].Status().Bodies.Bytes, r.Wire.Carried[a].Load()
		r.Rejoin()
		r.Settle()
		const perOffer, perRecord = 32, 45 // its id; that again, and the framing
		stored := r.Sides[b].Status().Bodies.Bytes - had
		offered := (r.Wire.Carried[a].Load() - before - stored - stored/size*perRecord) / perOffer
		if stored == 0 || stored/size > bodies*3/4 || offered > bodies*3/4 {
			t.Errorf("of %d bodies, some %d were offered again and %d sent", bodies, offered, stored/size)
		}
		r.ConvergeApart()
	})
}
