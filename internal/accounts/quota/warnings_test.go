package quota

import (
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Bug AC17.
func TestALevelThatThePeersMailHasPassedIsWarnedOfOnThatDay(t *testing.T) {
	for later, want := range map[time.Duration]int{time.Minute: 1, 24 * time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			w := NewWarnings([]int{80}, "", nil, nil)
			ctx := w.Watch(t.Context(), auth.Account{Name: "ann", Quota: 100})
			backend.Weighed(ctx, "ann", 77, 79)
			time.Sleep(later)
			backend.Weighed(ctx, "ann", 81, 83)
			backend.Weighed(ctx, "ann", 83, 85)
			if len(w.waiting) != want {
				t.Errorf("%v later there are %d warnings, want %d", later, len(w.waiting), want)
			}
		})
	}
}
