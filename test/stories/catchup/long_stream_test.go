package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/replica"
)

const lateMessages = 160 // which take 40 s to cross

// passOneAccount returns in the middle of a stream, with an account whose bodies all crossed ten seconds ago.
func passOneAccount(r *rig.Rig) (early string) {
	const lateSize = 32 << 10
	early = rig.AccountAt(a)
	r.Pair()
	r.Part()
	for i := range 20 {
		r.Must(r.Send(a, early, fmt.Sprint("early ", i), 4<<10))
	}
	for i := range lateMessages {
		r.Must(r.Send(a, "late", fmt.Sprint("late ", i), lateSize))
	}
	r.Wire.Limit(4 * lateSize)
	r.Rejoin()
	r.Must(r.Read(b, early)) // as the parts of one offer cross in any order
	time.Sleep(10 * time.Second)
	if r.Sides[a].Status().CaughtUp {
		r.T.Fatal("the stream is over")
	}
	return early
}

// Bug C30.
func TestAnAccountWhoseBodiesHaveCrossedKeepsItsUIDsWhenADiskIsLostInMidStream(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		early := passOneAccount(r)
		r.Must(r.Send(a, early, "live", 100))
		r.Must(r.Read(a, early))
		time.Sleep(time.Second)
		r.Part()
		r.Restart(b, vfs.NewCrashableMem())
		r.RejoinAtFullSpeed()
		r.ConvergeWithin(0)
	})
}

// Bug C31.
func TestAnOperatorWaitsForNoOtherAccountsBodies(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		early := passOneAccount(r)
		r.Promptly("a change that must reach both disks", func() error {
			return r.Sides[a].Amend(r.T.Context(), early, func(e replica.Editor) error {
				e.SetLegalHold(true)
				return nil
			})
		})
	})
}

// Bug C32.
func TestBodiesOfEverySizeAreCountedDownOnBothSides(t *testing.T) {
	t.Parallel()
	const messages = 12
	for _, size := range []int64{32 << 10, 300 << 10, 3 << 20} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.Part()
			for i := range messages {
				r.Must(r.Send(a, "late", fmt.Sprint("late ", i), int(size)))
			}
			r.Wire.Limit(int(size))
			r.Rejoin()
			r.Await("half to cross", func() bool {
				s := r.Sides[b].Status()
				return s.Current && s.Backlog.Lacking <= messages/2
			})
			s := r.Sides[a].Status()
			for _, left := range []int64{s.Backlog.Messages, s.Backlog.Bytes / size, s.Uncrossed / size} {
				if left > messages*3/4 {
					t.Errorf("half of %d bodies of %d bytes have crossed, and their sender says %+v, with %d bytes to go", messages, size, s.Backlog, s.Uncrossed)
				}
			}
		})
	}
}

// Bug C33.
func TestASideThatIsCutOffInMidStreamCountsOnlyTheBodiesThatItLacks(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		passOneAccount(r)
		r.Part()
		lacking := int64(lateMessages - len(r.ReadWhatIsLeft(b, "late").Listed))
		r.Await("the true count", func() bool { return r.Sides[b].Status().Backlog.Lacking == lacking })
	})
}
