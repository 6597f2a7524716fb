package directory

import (
	"log/slog"
	"testing"
	"time"
)

// Otherwise the pair would note the removal as newly seen, over and over, until that time came.
func TestBugL8AClockThatRanFastHasKeepRemovedBeginAgainOnlyOnce(t *testing.T) {
	for _, key := range []string{"ann", anyKey} {
		s := new(Client).Share("p", "", slog.New(slog.DiscardHandler))
		s.copy.lost = map[string]int64{key: time.Now().AddDate(1, 0, 0).UnixNano()}
		if !s.liveSince("ann", time.Now().Add(-time.Hour).UnixNano()) {
			t.Errorf("%s: the loss is forgotten", key)
		}
		if s.liveSince("ann", time.Now().UnixNano()) {
			t.Errorf("%s: a removal that was seen afterwards begins again", key)
		}
	}
}
