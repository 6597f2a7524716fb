package imap_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// treeStore counts how often all of an account's folders are read.
type treeStore struct {
	backend.Store
	trees *atomic.Int64
}

type treeAccount struct {
	backend.Account
	trees *atomic.Int64
}

func (s treeStore) Open(name string) backend.Account {
	return treeAccount{s.Store.Open(name), s.trees}
}

func (a treeAccount) Tree(ctx context.Context) (backend.Tree, error) {
	a.trees.Add(1)
	return a.Account.Tree(ctx)
}

// Bug I43.
func TestSubscribingToAFolderReadsNoOthers(t *testing.T) {
	t.Parallel()
	const many = 10
	a, b := nodetest.Pair(t)
	var trees atomic.Int64
	c := serve(t, testLimits(), treeStore{a, &trees}, b).sides[0].login(t)
	for i := range many {
		c.do(fmt.Sprint("CREATE Work/", i), "OK")
		c.do(fmt.Sprint("SUBSCRIBE Work/", i), "OK")
	}
	if trees.Load() >= many {
		t.Errorf("all folders were read %d times", trees.Load())
	}
	c.do("SUBSCRIBE Work", "OK")
	c.do("SUBSCRIBE Workshop", "NO")
	got := c.do(`LSUB "" Work*`, "OK")
	if strings.Count(got, "* LSUB") != many+1 {
		t.Error(got)
	}
}
