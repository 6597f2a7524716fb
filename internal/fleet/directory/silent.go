package directory

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// A member that is paused, or whose disk hangs, keeps its connections. It then holds up its share of the requests, and its watches
// say nothing. So a request that takes long has each member asked by itself, and one that is silent beside another is left out until it answers.

const (
	// slowAfter is when a request casts doubt on the members, and how far one may be behind the first to answer.
	slowAfter = time.Second
	// pulseEvery is how often a server or router asks each member something, even if it has no other cause.
	pulseEvery = 3 * time.Second
)

// members chooses those of etcd's members that a client uses.
type members struct {
	options etcd.Config // with all of them
	doubt   chan struct{}

	mu      sync.Mutex
	term    context.Context // ends when a member is left out
	endTerm context.CancelFunc
}

func newMembers(options etcd.Config) *members {
	m := &members{options: options, doubt: make(chan struct{}, 1)}
	m.term, m.endTerm = context.WithCancel(context.Background())
	return m
}

// whileTrusted returns a context that also ends when a member is left out, as what uses it may be waiting for that one.
func (m *members) whileTrusted(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	stop := context.AfterFunc(m.term, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// call repeats a read that a silent member may have. A write must wait, as it may be made all the same.
func (m *members) call(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	slow := time.AfterFunc(slowAfter, func() { ring(m.doubt) })
	defer slow.Stop()
	if _, reads := request.(*etcdserverpb.RangeRequest); !reads {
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

// leaveOutSilent returns once no member is silent. While none answers, the client uses them all.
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
	for again := true; again; again = again && sleep.For(client.Ctx(), slowAfter) {
		silent, anyAnswers := silentAmong(client.Ctx(), probes)
		again = len(silent) > 0
		if !anyAnswers {
			silent = nil
		}
		if !slices.Equal(silent, before) {
			client.SetEndpoints(without(slices.Clone(all), silent...)...)
		}
		if len(without(slices.Clone(silent), before...)) > 0 {
			m.mu.Lock()
			m.endTerm()
			m.term, m.endTerm = context.WithCancel(context.Background())
			m.mu.Unlock()
		}
		before = silent
	}
}

// silentAmong asks each member. One that refuses isn't silent, as the client passes over it anyway.
func silentAmong(ctx context.Context, probes map[string]etcdserverpb.KVClient) (silent []string, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for endpoint, probe := range probes {
		asking.Go(func() {
			_, err := probe.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(idKey)})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answered = true
				time.AfterFunc(slowAfter, cancel)
			} else if ctx.Err() != nil {
				silent = append(silent, endpoint)
			}
		})
	}
	asking.Wait()
	slices.Sort(silent)
	return silent, answered
}

// awaitSilence returns when the directory has failed a request, or ctx has ended.
func (c *Client) awaitSilence(ctx context.Context) {
	for sleep.For(ctx, pulseEvery/time.Duration(len(c.members.options.Endpoints))) { // the client asks them in turn
		if _, err := c.get(ctx, idKey); err != nil {
			return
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
