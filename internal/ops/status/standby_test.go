package status

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Bug D90.
func TestASpareThatIsShownStandingByTakesNoMail(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		snapshot := r.Image(rig.B, 100)
		r.Must(r.Send(rig.B, "u0", "after the snapshot", 100))
		r.Wire.Cut()
		r.Restart(rig.B, snapshot)
		r.Must(r.Read(rig.B, "u0"))
		r.Inject(func(side int, op errorfs.Op) error {
			if side == rig.B && rig.IsSync(op) {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		})
		spare := r.Sides[rig.B].Node
		monitor := NewMonitor(spare, "")
		r.Wire.Repair()
		r.Await("status to say that it stands by", func() bool { return monitor.Side(false).StandingBy })
		err := rig.Deliver(r.T.Context(), spare, "u0", "stranded\n")
		if !errors.Is(err, backend.ErrOutOfService) {
			r.T.Errorf("a delivery ends with %v, want it deferred", err)
		}
	})
}
