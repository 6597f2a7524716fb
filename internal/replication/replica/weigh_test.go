package replica_test

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/node/nodetest"
)

// Bug G43.
func TestWeighingAllAccountsKeepsNoneInMemory(t *testing.T) {
	a, _ := nodetest.Pair(t)
	for i := range 100 {
		a.Weigh(fmt.Sprintf("u%d@example.org", i))
	}
	if n := a.KeptIdle(); n > 0 {
		t.Errorf("%d accounts have taken the place of those that clients use", n)
	}
}
