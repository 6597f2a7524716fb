package machines

import (
	"cmp"
	"context"
	"sync"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A visitor deals with hundreds of accounts at once, each on a branch of its visit. So they share round trips, and the host's syncs.

// readsAtOnce is how many bodies those read at once.
const readsAtOnce = 16

// visit is the visitor's end. What is about no account goes on the Visit, while no account is being dealt with.
type visit struct {
	*peer.Visit
	free chan *peer.Visit
}

// fork leaves a visit to 1.2.0 with one branch. Call end when it is over.
func fork(v *peer.Visit, told *dismissal) (_ visit, end func(), _ error) {
	branches, wait := []*peer.Visit{v}, func() {}
	if told.forks {
		if err := v.Send(codec.Append(nil, &handOver{forks: true})); err != nil {
			return visit{}, nil, err
		}
		branches, wait = v.Fork()
	}
	free := make(chan *peer.Visit, len(branches))
	for _, b := range branches {
		free <- b
	}
	return visit{branches[0], free}, func() {
		branches[0].Close()
		wait()
	}, nil
}

// sideBySide does something for each account that list names, on a branch that it has to itself. It begins no more after an error.
func (v visit) sideBySide(list func(begin func(store.Queued) error) error, do func(*peer.Visit, store.Queued) error) error {
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	var all sync.WaitGroup
	err := list(func(q store.Queued) error {
		branch := <-v.free
		all.Go(func() {
			defer func() { v.free <- branch }()
			if failed.Err() != nil {
				return
			}
			if err := do(branch, q); err != nil {
				fail(err)
				branch.Close() // the others may be waiting for the host
			}
		})
		return context.Cause(failed)
	})
	all.Wait()
	return cmp.Or(context.Cause(failed), err)
}

// eachListed is sideBySide for a list of the store's.
func (v visit) eachListed(ctx context.Context, list func(string) ([]store.Queued, error), do func(*peer.Visit, store.Queued) error) error {
	return v.sideBySide(func(begin func(store.Queued) error) error { return replica.Each(ctx, list, begin) }, do)
}

// eachNamed is the same for some names.
func (v visit) eachNamed(names []string, do func(*peer.Visit, string) error) error {
	return v.sideBySide(func(begin func(store.Queued) error) error {
		for _, name := range names {
			if err := begin(store.Queued{Account: name}); err != nil {
				return err
			}
		}
		return nil
	}, func(branch *peer.Visit, q store.Queued) error { return do(branch, q.Account) })
}

// takeBranches is the host's end.
func takeBranches(v *peer.Visit, take func(*peer.Visit)) {
	branches, wait := v.Fork()
	defer wait()
	var all sync.WaitGroup
	for _, b := range branches {
		all.Go(func() {
			defer b.Close()
			take(b)
		})
	}
	all.Wait()
}
