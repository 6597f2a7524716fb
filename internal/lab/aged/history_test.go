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

func TestDeepAccountsAreTheLastAndPartOfTheWhole(t *testing.T) {
	h := History{Accounts: 5, Messages: 1000, Large: 300, Deep: 2, Depth: 250}
	for account, want := range []int{300, 100, 100, 250, 250} {
		if got := h.Holds(account); got != want {
			t.Errorf("account %d holds %d messages, and not %d", account, got, want)
		}
	}
}
