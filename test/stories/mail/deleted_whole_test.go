package mail_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Bug K171. Each side has deleted the same mail, and the peer's records are the later.
func TestAllOfThisSidesDeletedMailIsReadWheneverTheLinkEnds(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const roundTrip, messages = 100 * time.Millisecond, 3
		r.Pair()
		for i := range messages {
			r.Must(r.Send(a, "u0", fmt.Sprint("letter ", i), 100))
		}
		r.Settle()
		r.Part()
		r.DeleteUnread(a, "u0", "letter")
		time.Sleep(time.Second)
		r.DeleteUnread(b, "u0", "letter")
		r.Wire.SetRoundTrip(roundTrip)
		var broken int
		for after := roundTrip / 2; after < 5*roundTrip; after += roundTrip {
			r.Rejoin()
			r.Settle()
			cut := time.AfterFunc(after, r.Wire.Cut)
			all, err := r.Sides[a].Bins().ReadAll(r.T.Context(), "u0")
			if cut.Stop(); errors.Is(err, replica.ErrApart) {
				broken++
			} else {
				r.Must(err)
			}
			if len(all) != messages {
				t.Errorf("with a cut after %v it read %d (%v)", after, len(all), err)
			}
		}
		if broken < 2 {
			t.Errorf("only %d cuts came in time", broken)
		}
	})
}

// Bug K184.
func TestVerifyRepairsDeletedMailOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	rot := func(r *rig.Rig, side int) { r.DamageBody(side, "u0", "contract 0") }
	remove := func(r *rig.Rig, side int) { r.HarmSegments(side, vfs.FS.Remove) }
	for name, harm := range map[string]func(*rig.Rig, int){"rot": rot, "a missing file": remove} {
		for _, sides := range [][]int{{a}, {a, b}} {
			t.Run(fmt.Sprint(name, sides), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					r.Pair()
					r.SendAndDelete(a, "u0", "contract", 1, 50<<10)
					r.Settle()
					for _, side := range sides {
						r.AwaitEmptyRing(side)
						harm(r, side)
					}
					r.RestartBoth()
					found := must.Get(r.Sides[a].Verify(r.T.Context()))(r.T)
					if !slices.Contains(sides, b) {
						if r.WantBinsReadable("u0"); found.RepairedBodies != 1 || found.DamagedDeleted != 0 {
							t.Errorf("with a sound copy on the peer it finds %+v", found)
						}
					} else if found.DamagedDeleted != 1 {
						t.Errorf("with no sound copy it finds %+v", found)
					}
				})
			})
		}
	}
}
