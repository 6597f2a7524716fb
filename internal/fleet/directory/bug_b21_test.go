package directory

import (
	"log/slog"
	"testing"
)

// Ann left this pair as anne, and got her first name back on another. A restore there left her record with no key of its own.
func TestBugB21AnAccountThatReturnsIsKnownByItsPresentName(t *testing.T) {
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
