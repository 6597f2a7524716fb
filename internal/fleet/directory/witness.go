package directory

import (
	"context"
	"fmt"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
)

func testimonyKey(pair string, side mailbox.Side) string {
	return witnessKey + pair + "/" + side.String()
}

// Testimony returns what a side last said of its disk; the zero value if it has said nothing.
func (c *Client) Testimony(ctx context.Context, pair string, side mailbox.Side) (t protocol.Testimony, err error) {
	r, err := c.get(ctx, testimonyKey(pair, side))
	if err != nil || len(r.Kvs) == 0 {
		return t, err
	}
	if err := codec.Decode(r.Kvs[0].Value, &t); err != nil {
		return protocol.Testimony{}, fmt.Errorf("the directory's witness of side %v of pair %s: %w", side, pair, err)
	}
	return t, nil
}

// obeysMark follows the key of a testimony. A side that knows auth.Rules writes both at once, and one with 1.0.0 only the testimony.
const obeysMark = "-obeys-rules"

// checkRulesObeyed fails if any side last ran 1.0.0. It may have the account, or a shared mailbox of its user, or be given either.
func (c *Client) checkRulesObeyed(ctx context.Context) error {
	pairs, err := c.names(ctx, pairKey)
	if err != nil {
		return err
	}
	var looks []etcd.Op
	for _, pair := range pairs {
		for side := range mailbox.Side(2) {
			looks = append(looks, etcd.OpGet(testimonyKey(pair, side)), etcd.OpGet(testimonyKey(pair, side)+obeysMark))
		}
	}
	for some := range slices.Chunk(looks, maxOps/2*2) {
		r, err := c.txn(ctx, nil, some)
		if err != nil {
			return err
		}
		for both := range slices.Chunk(r.Responses, 2) {
			testimony, mark := both[0].GetResponseRange().Kvs, both[1].GetResponseRange().Kvs
			if len(testimony) > 0 && (len(mark) == 0 || mark[0].ModRevision != testimony[0].ModRevision) {
				return fmt.Errorf("nothing was changed, as the server %s %w", testimony[0].Key[len(witnessKey):], auth.ErrRulesIgnored)
			}
		}
	}
	return nil
}

// Testify records how far a side's disk has durably got, if the directory knows the pair.
func (c *Client) Testify(ctx context.Context, pair string, side mailbox.Side, t protocol.Testimony) error {
	r, err := c.txn(ctx, []etcd.Cmp{present(pairKey + pair)}, []etcd.Op{
		etcd.OpPut(testimonyKey(pair, side), string(codec.Append(nil, &t))), etcd.OpPut(testimonyKey(pair, side)+obeysMark, ""),
	})
	if err == nil && !r.Succeeded {
		return fmt.Errorf("%s: %w", pair, ErrNoPair)
	}
	return err
}
