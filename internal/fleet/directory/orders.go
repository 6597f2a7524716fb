package directory

import (
	"context"
	"fmt"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// storedOrder is the value at orderKey.
type storedOrder struct {
	healing.Order
	WithRecord bool `json:"with_record,omitempty"` // the same transaction wrote the pair's record
}

// Carry writes a healer's step, or fails with ErrConflict if the pair's order or record is no longer as the view has it.
func (v View) Carry(ctx context.Context, step healing.Step) error {
	guards, ops := v.transaction(step)
	_, err := guarded(ctx, v.client, guards, ops...)
	return err
}

func (v View) transaction(step healing.Step) ([]Guard, []etcd.Op) {
	seats, r := Seats{Pair: step.Pair}, v.records[step.Pair]
	r.now = v.now
	ops := []etcd.Op{etcd.OpPut(orderKey+step.Pair, encode(storedOrder{step.Order, step.Duty != seating.None}))}
	if step.Duty != seating.None {
		ops = append(ops, seats.put(r.successor(step.Duty, step.Record)))
	}
	return []Guard{seats.guard(r), {unchanged(orderKey+step.Pair, v.orders[step.Pair])}}, ops
}

// Overrule is Seats.Overrule for one side, on the record that the view has.
func (v View) Overrule(ctx context.Context, pair string, side mailbox.Side) error {
	next, err := v.records[pair].Overrule(map[mailbox.Side]string{side: ""}, uint64(v.now))
	if err != nil {
		return err
	}
	return v.Carry(ctx, healing.Step{Pair: pair, Order: v.Pairs[pair].Order, Duty: seating.ToBegin, Record: next})
}

// FoundPair adds a pair that is to run on hosts, with the step that healing.Fleet.Found has returned.
// It fails with ErrConflict if any order has been written since the view, as the choice of hosts rests on them all.
func (v View) FoundPair(ctx context.Context, step healing.Step) error {
	if !config.IsHostName(step.Pair) { // it names folders
		return fmt.Errorf("%q: a pair's name %s or \".\"", step.Pair, config.PairNameRule)
	}
	ran, err := v.client.txn(ctx, nil, []etcd.Op{etcd.OpGet(pairKey+step.Pair, etcd.WithCountOnly()), etcd.OpGet(publicKey+step.Pair+"/", etcd.WithPrefix(), etcd.WithCountOnly())})
	switch {
	case err != nil:
		return err
	case ran.Responses[0].GetResponseRange().Count > 0:
		return fmt.Errorf("pair %s exists already", step.Pair)
	case ran.Responses[1].GetResponseRange().Count > 0:
		return fmt.Errorf("servers have run as pair %s already: name their hosts, or choose another name", step.Pair)
	}
	if err := (Root{v.client}).RevokePair(ctx, step.Pair, ""); err != nil { // an earlier pair of that name must not open this one
		return err
	}
	guards, ops := v.transaction(step)
	guards = append(guards, Guard{absent(pairKey + step.Pair)}, noneSince(orderKey, v.ordersAt))
	_, err = guarded(ctx, v.client, guards, append(ops, etcd.OpPut(pairKey+step.Pair, encode(Pair{Name: step.Pair})))...)
	return err
}

func noneSince(prefix string, revision int64) Guard {
	return Guard{etcd.Compare(etcd.ModRevision(prefix), "<", revision+1).WithPrefix()}
}

// Wish stores what the operator wants of some hosts, by name. It fails with ErrConflict if any wish has been written since the view:
// of two operators who would stop the two hosts of a pair, one must hear of the other.
func (v View) Wish(ctx context.Context, wishes map[string]healing.Wish) error {
	var ops []etcd.Op
	for host, w := range wishes {
		w.Run = v.Hosts[host].Report.Run
		ops = append(ops, etcd.OpPut(wishKey+"host/"+host, encode(w)))
	}
	last := v.wishesAt
	for some := range slices.Chunk(ops, maxOps) {
		r, err := guarded(ctx, v.client, []Guard{noneSince(wishKey, last)}, some...)
		if err != nil {
			return err
		}
		last = r.Header.Revision
	}
	return nil
}

// WishMove replaces any earlier one for that pair.
func (v View) WishMove(ctx context.Context, pair string, m healing.Move) error {
	_, err := v.client.txn(ctx, nil, []etcd.Op{etcd.OpPut(wishKey+"pair/"+pair, encode(m))})
	return err
}

// WishDiscard does likewise.
func (v View) WishDiscard(ctx context.Context, pair string, d healing.Discard) error {
	_, err := v.client.txn(ctx, nil, []etcd.Op{etcd.OpPut(wishKey+"discard/"+pair, encode(d))})
	return err
}

// ForgetHost deletes a host's report and wish. It fails with ErrConflict if any order has been written since the view, or the host is back.
func (v View) ForgetHost(ctx context.Context, host string) error {
	_, err := guarded(ctx, v.client, []Guard{noneSince(orderKey, v.ordersAt), {absent(Post{Host: host}.path(aliveLeaf))}},
		etcd.OpDelete(hostKey+host+"/", etcd.WithPrefix()), etcd.OpDelete(wishKey+"host/"+host), etcd.OpDelete(wishKey+termsKind+host))
	return err
}

// endOrders is part of a pair's removal. If that runs on hosts, and has said that it has no mail, its sides are then wiped.
// It must be safe, or one might have mail that the other has not answered for.
func endOrders(ctx context.Context, c *Client, pair string, gone bool) ([]etcd.Op, error) {
	order, err := c.get(ctx, orderKey+pair, etcd.WithCountOnly())
	if err != nil || order.Count == 0 {
		return nil, err
	}
	ops := []etcd.Op{etcd.OpDelete(orderKey + pair), etcd.OpDelete(wishKey + "pair/" + pair), etcd.OpDelete(wishKey + "discard/" + pair),
		etcd.OpDelete(settingsKey + settingsOf(pair)), etcd.OpDelete(rotationKey + pair)}
	if gone {
		return ops, nil
	}
	v, err := c.ReadFleet(ctx)
	if err != nil {
		return nil, err
	}
	p := v.Pairs[pair]
	if state := v.Plan(time.Now()).Pairs[pair]; state != healing.Whole {
		return nil, fmt.Errorf("pair %s is %s: wait until `twinbox fleet plan` leaves it out", pair, state)
	}
	if why := v.AgainstRemoval(pair); why != "" {
		return nil, fmt.Errorf("pair %s: %s", pair, why)
	}
	for name, h := range v.Hosts {
		if _, has := h.Report.Copies[pair]; has && !p.Order.Entrusts(name) && !h.Wish.Lost {
			return nil, fmt.Errorf("%s has a seed or a former machine of pair %s: wait until that is wiped, or run `twinbox host lost %[1]s`", name, pair)
		}
	}
	return append(ops, etcd.OpPut(wishKey+"ended/"+pair, encode([2]uint64{p.Entry.Seats[mailbox.A].Machine, p.Entry.Seats[mailbox.B].Machine}))), nil
}
