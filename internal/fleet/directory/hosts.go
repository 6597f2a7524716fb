package directory

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// The keys of hosts. Package healing has their meaning.
//
//	            reads                                            writes
//	a host      idKey, hostKey, orderKey, wishKey, publicKey     hostKey + its name + "/"
//	the healer  the same                                         orderKey, and each pair's recordName
//	a pair      none of these
const (
	hostKey  = root + "host/"  // host, "/", one of the leaves below
	orderKey = root + "order/" // pair -> healing.Order. Only a pair that runs on hosts has one
	wishKey  = root + "wish/"  // "host/", host -> healing.Wish; "pair/", pair -> healing.Move; "discard/", pair -> healing.Discard; "ended/", pair -> two machines; "terms/", host -> healing.Terms

	reportLeaf = "report" // -> healing.Report
	aliveLeaf  = "alive"  // -> nothing, under a short lease
	heardLeaf  = "heard"  // -> nothing, under a lease as long as the grace
	backLeaf   = "back"   // -> nothing, for a grace after heardLeaf was found to have run out
)

// The short lease is half the grace, within these bounds. So all hosts of a site that goes are away before the first is silent.
const leastAlive, mostAlive = 2 * time.Second, 10 * time.Second

// Post is the directory as one host's agent writes to it.
type Post struct {
	Client *Client
	Host   string
}

func (p Post) path(leaf string) string { return hostKey + p.Host + "/" + leaf }

// Report stores the host's. Every healer hears of each, so leave out those that differ only by a few bytes.
func (p Post) Report(ctx context.Context, r healing.Report) error {
	text, err := json.Marshal(r)
	if err == nil {
		_, err = p.Client.txn(ctx, nil, []etcd.Op{etcd.OpPut(p.path(reportLeaf), string(text))})
	}
	return err
}

// Pulse tells the directory that the host is there, and that its last Report still holds, until ctx ends.
// It calls renewed each time that it has had to begin anew: the directory may have been restored, so Report again, whether changed or not.
func (p Post) Pulse(ctx context.Context, grace time.Duration, renewed func(), failed func(error)) {
	short := min(max(leastAlive, grace/2), mostAlive, grace)
	for ctx.Err() == nil {
		leases, err := p.beginPulse(ctx, short, grace)
		if err == nil {
			renewed()
		}
		for began, back := time.Now(), true; err == nil && sleep.For(ctx, short/5); {
			if err = p.beat(ctx, leases, short); err == nil && back && time.Since(began) > grace {
				back = p.endBack(ctx, short/5) != nil
			}
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			failed(err)
			sleep.For(ctx, short/5)
		}
	}
}

func (p Post) beginPulse(ctx context.Context, short, grace time.Duration) (leases [2]etcd.LeaseID, _ error) {
	ctx, cancel := context.WithTimeout(ctx, short)
	defer cancel()
	var granted [3]etcd.LeaseID
	for i, life := range []time.Duration{short, grace, grace} {
		lease, err := p.Client.etcd.Grant(ctx, int64((life+time.Second-1)/time.Second))
		if err != nil {
			return leases, p.Client.explain(err)
		}
		granted[i] = lease.ID
	}
	put := func(leaf string, lease int) etcd.Op {
		return etcd.OpPut(p.path(leaf), "", etcd.WithLease(granted[lease]))
	}
	// A host that has only just joined has written one report.
	wasSilent := []etcd.Cmp{absent(p.path(heardLeaf)), etcd.Compare(etcd.Version(p.path(reportLeaf)), ">", 1)}
	_, err := p.Client.txn(ctx, wasSilent, []etcd.Op{put(aliveLeaf, 0), put(heardLeaf, 1), put(backLeaf, 2)}, put(aliveLeaf, 0), put(heardLeaf, 1))
	return [2]etcd.LeaseID(granted[:2]), err
}

// endBack does what the lease would, but each election in etcd renews that.
func (p Post) endBack(ctx context.Context, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_, err := p.Client.txn(ctx, nil, []etcd.Op{etcd.OpDelete(p.path(backLeaf))})
	return err
}

// beat tries again well within the short lease, and so at another member: one that is frozen holds a renewal for good.
func (p Post) beat(ctx context.Context, leases [2]etcd.LeaseID, short time.Duration) (err error) {
	for _, lease := range leases {
		for within := short / 4; within <= short; within *= 2 {
			try, cancel := context.WithTimeout(ctx, within)
			_, err = p.Client.etcd.KeepAliveOnce(try, lease)
			late := try.Err() != nil
			if cancel(); err == nil || !late {
				break
			}
		}
		if err != nil {
			return p.Client.explain(err)
		}
	}
	return nil
}
