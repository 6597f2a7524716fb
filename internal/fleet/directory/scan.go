package directory

import (
	"context"
	"iter"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

const pageSize = 50_000

// scan visits what lies under a prefix at one revision, in order, and returns that revision.
//
// For each page etcd counts all the keys that are left, which for millions of them is most of the work. So the rest of
// a long scan is streamed. If the stream fails, as it does at once before etcd 3.7, the next page is asked for instead.
func (c *Client) scan(ctx context.Context, prefix string, visit func(name string, value []byte, revision int64) error) (int64, error) {
	return c.scanAt(ctx, prefix, 0, visit)
}

// scanAt is scan for an earlier revision, or with 0 for the present one.
func (c *Client) scanAt(ctx context.Context, prefix string, revision int64, visit func(name string, value []byte, revision int64) error) (int64, error) {
	from, end := prefix, etcd.GetPrefixRangeEnd(prefix)
	take := func(page []*mvccpb.KeyValue) error {
		for _, kv := range page {
			if err := visit(string(kv.Key[len(prefix):]), kv.Value, kv.ModRevision); err != nil {
				return err
			}
		}
		if len(page) > 0 {
			from = string(page[len(page)-1].Key) + "\x00"
		}
		return nil
	}
	for {
		page, err := c.get(ctx, from, etcd.WithRange(end), etcd.WithRev(revision), etcd.WithLimit(c.pageSize))
		if err != nil {
			return 0, err
		}
		if revision == 0 {
			revision = page.Header.Revision
		}
		if err := take(page.Kvs); err != nil || !page.More {
			return revision, err
		}
		for page := range c.stream(ctx, &etcdserverpb.RangeRequest{Key: []byte(from), RangeEnd: []byte(end), Revision: revision}) {
			if err := take(page); err != nil {
				return 0, err
			}
		}
	}
}

// stream yields a range for as long as etcd sends it. Only a page that follows can say whether that was all.
func (c *Client) stream(ctx context.Context, request *etcdserverpb.RangeRequest) iter.Seq[[]*mvccpb.KeyValue] {
	return func(yield func([]*mvccpb.KeyValue) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, err := etcdserverpb.NewKVClient(c.etcd.ActiveConnection()).RangeStream(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
		for err == nil {
			var page *etcdserverpb.RangeStreamResponse
			silence := time.AfterFunc(patience, cancel)
			page, err = pages.Recv()
			if silence.Stop(); err == nil && !yield(page.GetRangeResponse().GetKvs()) {
				return
			}
		}
	}
}
