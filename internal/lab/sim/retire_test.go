package sim

import "testing"

func TestRetirements(t *testing.T) {
	t.Parallel()
	stats := Stats{}
	for seed := range uint64(*seeds) {
		if err := runRetirement(seed+1, nil, stats); err != nil {
			t.Error(err)
		}
	}
	if stats["retirements"] == stats["unheard_retirements"] {
		t.Errorf("no peer has heard of one: %v", stats)
	}
}
