package directory

import (
	"context"
	"fmt"

	etcd "go.etcd.io/etcd/client/v3"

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

// obeysMark follows the key of a testimony. Only the commands of 1.2.0 read it, and they change no rule without it.
const obeysMark = "-obeys-rules"

// Testify records how far a side's disk has durably got, if the directory knows the pair.
func (c *Client) Testify(ctx context.Context, pair string, side mailbox.Side, t protocol.Testimony, guards ...Guard) error {
	r, err := guarded(ctx, c, guards, etcd.OpTxn([]etcd.Cmp{present(pairKey + pair)}, []etcd.Op{
		etcd.OpPut(testimonyKey(pair, side), string(codec.Append(nil, &t))), etcd.OpPut(testimonyKey(pair, side)+obeysMark, ""),
	}, nil))
	if err == nil && !r.Responses[0].GetResponseTxn().Succeeded {
		return fmt.Errorf("%s: %w", pair, ErrNoPair)
	}
	return err
}
