package directory

import (
	"log/slog"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Bug L8. Otherwise the pair would note the removal as newly seen, over and over, until that time came.
func TestAClockThatRanFastHasKeepRemovedBeginAgainOnlyOnce(t *testing.T) {
	for _, key := range []string{"ann", anyKey} {
		s := new(Client).Portion("p", "", slog.New(slog.DiscardHandler))
		s.copy.lost = map[string]int64{key: time.Now().AddDate(1, 0, 0).UnixNano()}
		if seen := time.Now().Add(-time.Hour).UnixNano(); !s.liveSince("ann", seen, seen) {
			t.Errorf("%s: the loss is forgotten", key)
		}
		if seen := time.Now().UnixNano(); s.liveSince("ann", seen, seen) {
			t.Errorf("%s: a removal that was seen afterwards begins again", key)
		}
	}
}

// Bug L8. The clock has gone back a year, as after a power cut. When it is right again, keep_removed has long run out.
func TestAClockThatIsBehindForgetsNoLiveAccount(t *testing.T) {
	seen := time.Now().AddDate(0, 10, 0).UnixNano()
	for _, key := range []string{"ann", anyKey} {
		s := new(Client).Portion("p", "", slog.New(slog.DiscardHandler))
		s.copy.lost = map[string]int64{key: time.Now().AddDate(1, 0, 0).UnixNano()}
		if !s.liveSince("ann", seen, seen) || s.copy.lost[key] <= seen {
			t.Errorf("%s: it is forgotten that the account was live after its removal", key)
		}
	}
}

// Bug L8. The clock is behind one removal, and not behind an older one. The time for all keys is theirs in common.
func TestAClockBetweenTwoRemovalsForgetsNoLiveAccount(t *testing.T) {
	s := new(Client).Portion("p", "", slog.New(slog.DiscardHandler))
	s.copy.revision, s.copy.lost = 1, map[string]int64{anyKey: time.Now().AddDate(1, 0, 0).UnixNano()}
	r := s.Removals()
	r.decoded.Store(&removalLists{removed: []auth.Removed{
		{Key: "ann", Notes: auth.Notes{Seen: time.Now().AddDate(0, -1, 0).UnixNano()}},
		{Key: "bob", Notes: auth.Notes{Seen: time.Now().AddDate(0, 10, 0).UnixNano()}},
	}})
	for range 2 {
		if removed := r.Removed(); len(removed) != 2 || removed[0].Seen != 0 || removed[1].Seen != 0 {
			t.Fatalf("both may have been live since, so each must begin again: %+v", removed)
		}
	}
}

// Bug L8. The copy began, and Bob's removal was seen, while the clock was a year ahead. Ann's was seen after it had been put right.
func TestARemovalThatAFastClockSawHasNoOtherBeginAgainForEver(t *testing.T) {
	s := new(Client).Portion("p", "", slog.New(slog.DiscardHandler))
	s.copy.revision, s.copy.lost = 1, map[string]int64{anyKey: time.Now().AddDate(1, 0, 0).UnixNano()}
	r := s.Removals()
	look := func() int64 {
		r.decoded.Store(&removalLists{removed: []auth.Removed{
			{Key: "ann", Notes: auth.Notes{Seen: time.Now().UnixNano()}},
			{Key: "bob", Notes: auth.Notes{Seen: time.Now().AddDate(1, 0, 1).UnixNano()}},
		}})
		return r.Removed()[0].Seen
	}
	if look(); look() == 0 {
		t.Error("Ann's removal is noted anew at each look, and is never due")
	}
}

// Bug B21. Ann left this pair as anne, and got her first name back on another. A restore there left her record with no key of its own.
func TestAnAccountThatReturnsIsKnownByItsPresentName(t *testing.T) {
	s := new(Client).Portion("p", "", slog.New(slog.DiscardHandler))
	only := func(name, record string) {
		s.copy.entries = map[string]string{name: record}
		s.index(name, record)
		if got := s.NameNow("ann"); got != name {
			t.Errorf("%s is known as %s", name, got)
		}
	}
	only("anne", `{"pair":"p","key":"ann"}`)
	only("ann", `{"pair":"p"}`)
}
