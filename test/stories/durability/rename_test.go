package durability_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug TA2. A folder that the peer has yet to hear of is made again under its new name, and all its mail moves.
func TestARenameThatBreaksOffHasDoneAllOrNothing(t *testing.T) {
	t.Parallel()
	const doublings, syncTime = 11, 10 * time.Millisecond
	for _, crash := range []bool{false, true} {
		t.Run(fmt.Sprint("crash ", crash), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Part()
				r.Must(r.Send(a, "ann", "original", 100))
				r.Multiply("ann", doublings)
				rig.RunCommands(r, a, "ann", "CREATE New", "SELECT Trash", "MOVE 1:* New", "LOGOUT")
				r.Inject(func(_ int, op errorfs.Op) error {
					if rig.IsSync(op) {
						time.Sleep(syncTime)
					}
					return nil
				})
				ctx, hangUp := context.WithCancel(r.T.Context())
				var client sync.WaitGroup
				client.Go(func() {
					h := r.Sides[a].Open("ann")
					defer h.Close()
					_ = h.Rename(ctx, "New", "Old") // its client hears no answer
				})
				time.Sleep(syncTime * 3 / 2)
				left := r.Image(a, 0)
				hangUp()
				client.Wait()
				if r.Fault.Store(nil); crash {
					r.Restart(a, left)
				}
				h, holds := r.Sides[a].Open("ann"), map[string]int{}
				defer h.Close()
				for _, name := range []string{"New", "Old"} {
					if status, err := h.Status(r.T.Context(), name); !errors.Is(err, mailbox.ErrNoFolder) {
						r.Must(err)
						holds[name] = int(status.Messages)
					}
				}
				if len(holds) != 1 || holds["New"]+holds["Old"] != 1<<doublings {
					t.Errorf("the folders hold %v", holds)
				}
			})
		})
	}
}
