package damage_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
)

const ringFiles = "/data/*" + rig.Ring

// The power fails while the last mail is only in the ring, which is then damaged too. The peer has it all.
func TestDamageToTheRingLosesNothingThatThePeerHas(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, how := range rig.Harms {
		for _, percentKept := range []int{0, 50, 100} {
			t.Run(fmt.Sprint(name, " ", percentKept), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					makeBacklog(r, false)
					image := kill(r, percentKept)
					r.Spoil(image, slices.Max(r.Files(image, ringFiles)), how)
					r.Restart(b, image)
					findDamage(r)
					r.Settle()
					must.Get(r.Sides[b].Verify(r.T.Context()))(r.T)
					r.Converge()
				})
			})
		}
	}
}

func TestABodyThatRotsInTheRingIsFetchedAtOnce(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		r.Settle()
		for _, name := range []string{"before", "rots", "after"} {
			r.Must(r.Send(b, account, name, 20_000))
		}
		image, text := kill(r, 100), r.Fates[rig.Subject{Account: account, Name: "rots"}].Text
		r.Spoil(image, slices.Max(r.Files(image, ringFiles)), func(data []byte) []byte {
			clear(data[bytes.Index(data, []byte(text[len(text)-32:]))-15_000:][:15_000]) // too much for its parity
			return data
		})
		r.Restart(b, image)
		r.Await("the repair", func() bool { return r.Sides[b].Status().RepairedBodies == 1 })
		r.ConvergeWithin(0)
	})
}

// The ring makes up for some of that damage, and must hide none of the rest.
func TestDamageToALogThatIsBehindTheRingLosesNothing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, how := range rig.Harms {
		for _, apart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " apart=", apart), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					makeBacklog(r, apart)
					image := kill(r, 0)
					r.Spoil(image, slices.Max(r.Files(image, "/data/meta/*.log")), how)
					r.Restart(b, image)
					findDamage(r)
					r.Wire.Repair()
					r.Converge()
				})
			})
		}
	}
}

// Bug D71. Whoever an answer rested on knows of its frame, so damage to that never passes for a torn write.
func TestADamagedLastFrameIsNotDroppedQuietly(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name          string
		taker         int
		apart, inBody bool
	}{
		{"its own mail's body", b, false, true}, {"its own mail's records", b, false, false},
		{"the peer's mail's body", a, false, true}, {"the peer's mail's records", a, false, false},
		{"alone, the body", b, true, true}, {"alone, the records", b, true, false},
	} {
		rig.AtEachHome(t, c.name, func(r *rig.Rig, account string) {
			r.Must(r.Send(c.taker, account, "first", 5000))
			if r.Settle(); c.apart {
				r.Part()
				r.Must(r.Send(b, account, "second", 5000)) // which waits out the lease
			}
			time.Sleep(time.Minute)
			r.Must(r.Send(c.taker, account, "last", 5000))
			f := findLastFrame(r, kill(r, 0), account)
			f.ruin(r, map[bool]int{true: f.body, false: f.commits}[c.inBody])
			r.Restart(b, f.image)
			if c.apart && !r.Sides[b].Recovering() {
				r.T.Error("the outbox has not shown the damage")
			}
			r.Wire.Repair()
			if c.apart && c.inBody { // it was the only copy
				r.AwaitLosses(b, 0, 1, account)
				return
			}
			r.Converge()
		})
	}
}
