package store

import "testing"

func TestTheOutboxIsNotRenewedWhileABacklogDrains(t *testing.T) {
	for name, c := range map[string]struct {
		unconfirmed, before int64
		want                bool
	}{
		"apart":            {1_000_000, 990_000, false},
		"catching up":      {100_000, 150_000, false},
		"on a narrow link": {100_000, 100_200, true},
		"caught up":        {20, 300, true},
	} {
		if worthRenewing(1_000_000, c.unconfirmed, c.before) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
