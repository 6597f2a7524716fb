package imap_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// statusStore counts the calls that describe folders, and those folders.
type statusStore struct {
	backend.Store
	calls, folders atomic.Int64
}

type statusAccount struct {
	backend.Account
	store *statusStore
}

func (s *statusStore) Open(name string) backend.Account { return statusAccount{s.Store.Open(name), s} }

func (a statusAccount) Status(ctx context.Context, name string) (backend.Status, error) {
	a.store.calls.Add(1)
	a.store.folders.Add(1)
	return a.Account.Status(ctx, name)
}

func (a statusAccount) Statuses(ctx context.Context, names []string) (map[string]backend.Status, error) {
	a.store.calls.Add(1)
	a.store.folders.Add(int64(len(names)))
	return a.Account.Statuses(ctx, names)
}

// Bug CK2. On a side that is alone each call waits for a sync, and each folder that it shows may be promoted.
func TestAListingShowsItsFoldersTogetherAndNoOthers(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Pair(t)
	store := &statusStore{Store: a}
	c := serve(t, imap.Limits{}, store, b).sides[0].login(t)
	const folders = 150
	for i := range folders {
		c.do(fmt.Sprint("CREATE F", i), "OK")
	}
	store.calls.Store(0)
	store.folders.Store(0)
	c.says(`LIST "" F* RETURN (STATUS (MESSAGES))`, "(MESSAGES 0)", folders)
	if calls, shown := store.calls.Load(), store.folders.Load(); calls > 2 || shown != folders {
		t.Errorf("it showed %d folders in %d calls", shown, calls)
	}
}
