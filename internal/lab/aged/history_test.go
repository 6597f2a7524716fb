package aged

import "testing"

func TestUnevenAccountsHoldTheMailAskedFor(t *testing.T) {
	h := History{Accounts: 5000, Messages: 10_000_000, Large: 100_000, Uneven: true}
	total := 0
	for account := range h.Accounts {
		total += h.Holds(account)
	}
	if total > h.Messages || total < h.Messages-h.Accounts {
		t.Errorf("they hold %d messages, and not about %d", total, h.Messages)
	}
	second, last := h.Holds(1), h.Holds(h.Accounts-1)
	if second > h.Large || second < 10*last {
		t.Errorf("the second largest holds %d, and the smallest %d", second, last)
	}
}
