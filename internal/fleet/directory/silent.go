package directory

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// A member that is paused, or whose disk hangs, keeps its connections. It then holds up its share of the requests, and its watches
// say nothing. So a request that takes long has each member asked by itself, and one that is silent beside another is left out until it answers.
// A directory that is merely overloaded must lose nothing by that: see journal/a-crowd-at-the-directory.md.

const (
	// slowAfter is when a request casts doubt on the members, and how far one may always be behind the first to answer.
	slowAfter = time.Second
	// lagFactor times the first answer's time is how far it may be behind, if that is more. The members then get as long a rest.
	lagFactor = 8
	// calmAfter is how long a slow request counts, and how long the probes keep their connections.
	calmAfter = 30 * time.Second
	// pulseEvery is how often a server or router asks each member something, even if it has no other cause.
	pulseEvery = 3 * time.Second
)

// members chooses those of etcd's members that a client uses.
type members struct {
	options etcd.Config // with all of them
	doubt   chan struct{}
	cluster cluster

	slowAt atomic.Pointer[time.Time]
	uses   sync.Map // of *use
}

// use is a read or a watch that is under way.
type use struct {
	cancel  context.CancelFunc
	address atomic.Value // its member's, once it has been sent
}

type useKey struct{}

// addressing is a stats.Handler that tells each use where it has gone.
type addressing struct{}

func (addressing) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (addressing) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (addressing) HandleConn(context.Context, stats.ConnStats)                       {}

func (addressing) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if sent, ok := event.(*stats.OutHeader); ok {
		if u, ok := ctx.Value(useKey{}).(*use); ok {
			u.address.Store(sent.RemoteAddr.String())
		}
	}
}

func newMembers(options etcd.Config) *members {
	return &members{options: options, doubt: make(chan struct{}, 1)}
}

// whileTrusted returns a context for one call, which also ends when the member that has the call is left out.
func (m *members) whileTrusted(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	u := &use{cancel: cancel}
	m.uses.Store(u, nil)
	return context.WithValue(ctx, useKey{}, u), func() {
		m.uses.Delete(u)
		cancel()
	}
}

func (m *members) endUsesExceptAt(addresses []string) {
	for key := range m.uses.Range {
		u := key.(*use)
		if at, _ := u.address.Load().(string); !slices.Contains(addresses, at) {
			u.cancel()
		}
	}
}

func (m *members) slowLately() bool {
	at := m.slowAt.Load()
	return at != nil && time.Since(*at) < calmAfter
}

func onlyReads(request any) bool {
	if txn, ok := request.(*etcdserverpb.TxnRequest); ok {
		return !slices.ContainsFunc(slices.Concat(txn.Success, txn.Failure), func(op *etcdserverpb.RequestOp) bool { return op.GetRequestRange() == nil })
	}
	_, reads := request.(*etcdserverpb.RangeRequest)
	return reads
}

// call repeats a read that a silent member may have. A write must wait, as it may be made all the same.
func (m *members) call(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	slow := time.AfterFunc(slowAfter, func() {
		m.slowAt.Store(new(time.Now()))
		ring(m.doubt)
	})
	defer slow.Stop()
	if !onlyReads(request) {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	for {
		try, cancel := m.whileTrusted(ctx)
		err := invoke(try, method, request, reply, conn, options...)
		again := err != nil && try.Err() != nil && ctx.Err() == nil
		if cancel(); !again {
			return err
		}
	}
}

// choose runs until the client is closed.
func (m *members) choose(client *etcd.Client) {
	for len(m.options.Endpoints) > 1 {
		select {
		case <-client.Ctx().Done():
			return
		case <-m.doubt:
			m.leaveOutSilent(client)
		}
	}
}

// leaveOutSilent returns once no member has been silent, and no request slow, for a while. While none answers, the client uses them all.
func (m *members) leaveOutSilent(client *etcd.Client) {
	all, probes := m.options.Endpoints, map[string]etcdserverpb.KVClient{}
	for _, endpoint := range all {
		one := m.options
		one.Endpoints = []string{endpoint}
		probe, err := etcd.New(one)
		if err != nil {
			return
		}
		defer probe.Close()
		probes[endpoint] = etcdserverpb.NewKVClient(probe.ActiveConnection())
	}
	var before []string
	for ctx := client.Ctx(); ; {
		call := rollCallOf(ctx, probes, &m.cluster)
		silent := call.silent
		if len(call.answered) == 0 {
			silent = nil
		}
		if !slices.Equal(silent, before) {
			client.SetEndpoints(without(slices.Clone(all), silent...)...)
		}
		if len(without(slices.Clone(silent), before...)) > 0 {
			m.endUsesExceptAt(call.answered)
		}
		before = silent
		if !sleep.About(ctx, call.lag) {
			return
		}
		if len(call.silent) == 0 {
			select {
			case <-m.doubt:
			case <-ctx.Done():
				return
			case <-time.After(calmAfter):
				return
			}
		}
	}
}

// rollCall is how the members have answered one question. One that refuses isn't silent, as the client passes over it anyway.
type rollCall struct {
	silent   []string      // endpoints, and those of another cluster
	answered []string      // addresses
	lag      time.Duration // how long the others were waited for, at most, after the first answer
}

func rollCallOf(ctx context.Context, probes map[string]etcdserverpb.KVClient, home *cluster) rollCall {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, began, limit := rollCall{lag: slowAfter}, time.Now(), time.AfterFunc(silenceLimit, cancel)
	defer limit.Stop()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for endpoint, probe := range probes {
		asking.Go(func() {
			var member peer.Peer
			r, err := probe.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(idKey)}, grpc.Peer(&member))
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil && home.isForeign(r.Header):
				call.silent = append(call.silent, endpoint)
			case err == nil:
				if call.answered = append(call.answered, member.Addr.String()); len(call.answered) == 1 {
					call.lag = min(max(slowAfter, lagFactor*time.Since(began)), patience)
					limit.Reset(call.lag)
				}
			case ctx.Err() != nil:
				call.silent = append(call.silent, endpoint)
			}
		})
	}
	asking.Wait()
	slices.Sort(call.silent)
	return call
}

// feelPulse returns when the directory has refused a request, or ctx has ended. While it is only silent the copy doesn't count as following,
// but keeps its watch, which is then asked for a word. One that gives it still leads to the same directory, so nothing need be compared.
func (m *mirror) feelPulse(ctx context.Context, watch etcdserverpb.Watch_WatchClient) {
	for sleep.For(ctx, pulseEvery/time.Duration(len(m.client.members.options.Endpoints))) { // the client asks them in turn
		_, err := m.client.get(ctx, idKey)
		switch following := m.isFollowing(); {
		case ctx.Err() != nil, err != nil && !errors.Is(err, context.DeadlineExceeded):
			return
		case err != nil && following:
			m.noteBreak(err)
			m.log.Warn(fromTheCopy, "error", err)
		case err == nil && !following:
			if watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{
				ProgressRequest: &etcdserverpb.WatchProgressRequest{}}}) != nil {
				return
			}
		}
	}
}

// ring leaves a token in a channel that has room for one.
func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}
