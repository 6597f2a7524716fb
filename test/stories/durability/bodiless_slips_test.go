package durability_test

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// The lines are merged first, so the slip has nothing to file. It must still not take the body with it.
func TestMailWhoseLinesOvertookItsBodyIsOnThePeerAtItsAnswer(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rig.Rig){"a cut": func(r *rig.Rig) { r.Wire.Cut() }, "a crash": func(r *rig.Rig) { crashAfter(r, nil) }} {
		for _, size := range []int{100 << 10, 1100 << 10} {
			rig.AtEachHome(t, fmt.Sprint(name, " after ", size, " bytes"), func(r *rig.Rig, account string) {
				slowMetadata(r)
				r.Wire.Limit(size * 20)
				r.Must(r.Send(a, account, "new", size))
				fault(r)
				r.Wire.Limit(0)
				r.Part()
				if !shows(r.ReadWhatIsLeft(b, account), "new") {
					r.T.Error("b doesn't show it")
				}
				loseDisk(r)
				r.ConvergeApart()
			})
		}
	}
}
