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

// The clock has gone back a year, as after a power cut. When it is right again, keep_removed has long run out.
func TestBugL8AClockThatIsBehindForgetsNoLiveAccount(t *testing.T) {
	seen := time.Now().AddDate(0, 10, 0).UnixNano()
	for _, key := range []string{"ann", anyKey} {
		s := new(Client).Share("p", "", slog.New(slog.DiscardHandler))
		s.copy.lost = map[string]int64{key: time.Now().AddDate(1, 0, 0).UnixNano()}
		if !s.liveSince("ann", seen) || s.copy.lost[key] <= seen {
			t.Errorf("%s: it is forgotten that the account was live after its removal", key)
		}
	}
}
