package directory

import (
	"context"
	"fmt"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// Registrar is the directory as one pair's registrar.
type Registrar struct {
	Client *Client
	Pair   string
}

// registerPath lies among the witness's keys, which a pair's role may write.
func registerPath(pair string, id uint64) string {
	return fmt.Sprintf("%s%s/register/%x", witnessKey, pair, id)
}

// Ask implements registrar.Registrar.
func (r Registrar) Ask(ctx context.Context, p protocol.Petition) (protocol.Reply, error) {
	path := registerPath(r.Pair, p.Pair)
	for {
		stored, err := r.Client.get(ctx, path)
		if err != nil {
			return protocol.Reply{}, err
		}
		var register protocol.Register
		var revision int64
		for _, kv := range stored.Kvs {
			// One from before a restore may lack raises, and one that is damaged is as good as none.
			if revision = kv.ModRevision; stored.Header.Revision-revision >= restoreJump || codec.Decode(kv.Value, &register) != nil {
				register = protocol.Register{}
			}
		}
		reply, changed := register.Serve(p)
		if !changed {
			return reply, nil
		}
		done, err := r.Client.txn(ctx, []etcd.Cmp{present(pairKey + r.Pair), unchanged(path, revision)},
			[]etcd.Op{etcd.OpPut(path, string(codec.Append(nil, &register)))}, etcd.OpGet(pairKey+r.Pair, etcd.WithCountOnly()))
		switch {
		case err != nil:
			return protocol.Reply{}, err
		case done.Succeeded:
			return reply, nil
		case done.Responses[0].GetResponseRange().Count == 0:
			return protocol.Reply{}, fmt.Errorf("%s: %w", r.Pair, ErrNoPair)
		}
	}
}
