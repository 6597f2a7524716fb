package quota

import (
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

type holding struct {
	backend.Store
	bytes int64
}

func (h holding) Usage(string) (mailbox.Usage, error) { return mailbox.Usage{Bytes: h.bytes}, nil }

// Bug AC17.
func TestMailThatPassesALevelTogetherWithThePeersIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		before, after, later int64
		warnings             int
	}{
		"both sides' mail":              {70, 77, 84, 1},
		"not enough":                    {70, 74, 78, 0},
		"ours was enough":               {75, 82, 84, 1},
		"the peer's was enough":         {70, 72, 90, 0},
		"a rebuild brings back the old": {0, 2, 87, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := NewWarnings([]int{80}, "", holding{bytes: c.later}, nil)
			backend.Weighed(w.Watch(t.Context(), auth.Account{Name: "ann", Quota: 100}), "ann", c.before, c.after)
			for range 3 {
				w.recheck()
				time.Sleep(recheckAfter)
			}
			if len(w.waiting) != c.warnings {
				t.Errorf("%s: there are %d warnings, want %d", name, len(w.waiting), c.warnings)
			}
		})
	}
}

// Bug ED2.
func TestALevelThatThePeersMailPassesBetweenTwoOfOursIsWarnedOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWarnings([]int{80}, "", holding{bytes: 83}, nil)
		ctx := w.Watch(t.Context(), auth.Account{Name: "ann", Quota: 100})
		backend.Weighed(ctx, "ann", 77, 79)
		backend.Weighed(ctx, "ann", 81, 83)
		time.Sleep(recheckAfter)
		w.recheck()
		if len(w.waiting) != 1 {
			t.Errorf("there are %d warnings", len(w.waiting))
		}
	})
}
