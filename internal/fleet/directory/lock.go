package directory

import (
	"context"
	"fmt"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// Lock is how a command holds the fleet's lock on moving accounts.
type Lock string

// Any number of commands may move the accounts that they name. One that makes a plan runs alone, as it gives up moves too.
const (
	ForMove Lock = "move"
	ForPlan Lock = "plan"
)

const (
	lockSeconds = 10 // that it outlasts a command which was killed
	lockPoll    = 250 * time.Millisecond
)

// Lock waits for the commands that came earlier and are in its way. It calls waiting once if there are any.
// etcd's own RWMutex would not do, as nothing can interrupt that.
func (c *Client) Lock(ctx context.Context, how Lock, waiting func()) (unlock func(), _ error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lease, err := c.etcd.Grant(asking, lockSeconds)
	if err != nil {
		return nil, c.explain(err)
	}
	session, err := concurrency.NewSession(c.etcd, concurrency.WithLease(lease.ID), concurrency.WithTTL(lockSeconds))
	if err != nil {
		return nil, c.explain(err)
	}
	unlock = func() { _ = session.Close() } // or else the lease runs out
	if err := c.awaitTurn(ctx, how, lease.ID, waiting); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

func (c *Client) awaitTurn(ctx context.Context, how Lock, lease etcd.LeaseID, waiting func()) error {
	ours, err := c.txn(ctx, nil, []etcd.Op{etcd.OpPut(fmt.Sprintf("%s%s/%x", lockKey, how, lease), "", etcd.WithLease(lease))})
	if err != nil {
		return err
	}
	rivals := lockKey
	if how == ForMove {
		rivals += string(ForPlan)
	}
	for try := 0; ; try++ {
		earlier, err := c.get(ctx, rivals, etcd.WithPrefix(), etcd.WithMaxCreateRev(ours.Header.Revision-1))
		if err != nil || len(earlier.Kvs) == 0 {
			return err
		}
		if try == 0 {
			waiting()
		}
		sleep.For(ctx, lockPoll)
	}
}
