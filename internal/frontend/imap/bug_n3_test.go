package imap_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/node/nodetest"
)

// A COPY was staged until it met the quota, and then dropped. So refusals wrote without end, and the store had that to compact.
func TestBugN3ACopyThatCannotFitLeavesTheStoreNoWork(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store := &partStore{Store: a}
	const plenty = 1000
	store.copiesLeft.Store(plenty)
	c := serve(t, testLimits(), store, b).sides[0].selected(t, "few")
	c.fill(heavy, "x", 7)
	store.copiesLeft.Store(plenty)
	c.do("COPY 1:* INBOX", "NO [OVERQUOTA]")
	c.do("COPY 1:73 Trash", "NO [OVERQUOTA]")
	if staged := plenty - store.copiesLeft.Load(); staged != 0 {
		t.Errorf("%d copies were staged", staged)
	}
	c.do("COPY 1:* Nowhere", "NO [TRYCREATE]")
	c.do("COPY 1:72 Trash", "OK")
}
