package directory_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// A turnstile stands before a directory as two members. It counts what they are asked, and can slow them or end their watches.
type turnstile struct {
	where                                config.Directory
	delays                               atomic.Pointer[[2]time.Duration]
	pulses, lookups, reads, bytes, begun atomic.Int64 // reads are all but pulses, and bytes are theirs
	shut                                 atomic.Bool
	watches                              sync.Map // a stream -> what ends it
}

type gateway struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedWatchServer
	*turnstile
	member int
	behind *grpc.ClientConn
}

func newTurnstile(t *testing.T, d *directorytest.Directory) *turnstile {
	s := &turnstile{}
	s.delays.Store(&[2]time.Duration{})
	for member := range 2 {
		l, server := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t), grpc.NewServer()
		g := &gateway{turnstile: s, member: member, behind: rawClient(t, d).ActiveConnection()}
		etcdserverpb.RegisterKVServer(server, g)
		etcdserverpb.RegisterWatchServer(server, g)
		go func() { _ = server.Serve(l) }() // until Stop
		t.Cleanup(server.Stop)
		s.where.Endpoints = append(s.where.Endpoints, "http://"+l.Addr().String())
	}
	return s
}

func (s *turnstile) open(t *testing.T) *directory.Client {
	c := must.Get(directory.Open(s.where))(t)
	t.Cleanup(c.Close)
	return c
}

// cut ends every watch, and lets none begin until meanwhile has returned.
func (s *turnstile) cut(meanwhile func()) {
	s.shut.Store(true)
	for _, end := range s.watches.Range {
		end.(context.CancelFunc)()
	}
	meanwhile()
	s.shut.Store(false)
}

func (g *gateway) Range(ctx context.Context, r *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	if strings.Contains(string(r.Key), "/share/") && r.RangeEnd == nil {
		g.lookups.Add(1)
	}
	if !sleep.For(ctx, g.delays.Load()[g.member]) {
		return nil, ctx.Err()
	}
	answer, err := etcdserverpb.NewKVClient(g.behind).Range(ctx, r)
	if strings.HasSuffix(string(r.Key), "/id") {
		g.pulses.Add(1)
	} else {
		g.count(answer)
	}
	return answer, err
}

func (g *gateway) Txn(ctx context.Context, r *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	answer, err := etcdserverpb.NewKVClient(g.behind).Txn(ctx, r)
	g.count(answer)
	return answer, err
}

func (s *turnstile) count(answer proto.Message) {
	s.reads.Add(1)
	s.bytes.Add(int64(proto.Size(answer)))
}

func (g *gateway) Watch(near etcdserverpb.Watch_WatchServer) error {
	ctx, end := context.WithCancel(near.Context())
	defer end()
	g.watches.Store(near, end)
	defer g.watches.Delete(near)
	far, err := etcdserverpb.NewWatchClient(g.behind).Watch(ctx)
	if err != nil || g.shut.Load() {
		return context.Canceled
	}
	go func() {
		for r, err := near.Recv(); err == nil && far.Send(r) == nil; {
			r, err = near.Recv()
		}
	}()
	for {
		r, err := far.Recv()
		if err != nil {
			return err
		}
		if err := near.Send(r); err != nil {
			return err
		}
		if r.Created {
			g.begun.Add(1)
		}
	}
}

const (
	crowdSize   = 6
	watchesEach = 3 // the portion, the keys and the pairs
)

func announce(t *testing.T, d *directorytest.Directory, pair, key string) {
	must.Succeed(t, d.Announce(t.Context(), pair, mailbox.A, []trust.PublicKey{trust.PublicKey(key)}))
}

type server struct {
	*directory.Portion
	keys *directory.Keyring
}

// startCrowd returns servers that follow a fleet whose public keys take 160 KB. The counts of reads and bytes begin then.
func startCrowd(t *testing.T) (d *directorytest.Directory, s *turnstile, crowd []server) {
	d = start(t)
	for i := range 100 {
		announce(t, d, fmt.Sprint("p", i), strings.Repeat("k", []int{2000, 40}[i/80]))
	}
	s = newTurnstile(t, d)
	for range crowdSize {
		c, quiet := s.open(t), slog.New(slog.DiscardHandler)
		one := server{c.Portion("p", "", quiet), c.Keyring("", nil, quiet)}
		inBackground(t, one.Portion.Run)
		inBackground(t, one.keys.Run)
		crowd = append(crowd, one)
	}
	s.awaitWatches(t, crowd, 1)
	s.reads.Store(0)
	s.bytes.Store(0)
	return d, s, crowd
}

func (s *turnstile) awaitWatches(t *testing.T, crowd []server, rounds int64) {
	must.Await(t, "the watches", func() bool { return s.begun.Load() >= rounds*crowdSize*watchesEach })
	for _, one := range crowd {
		must.Await(t, "the news", func() bool { return !one.CatchingUp() })
	}
}

func awaitKey(t *testing.T, crowd []server, pair, key string) {
	for _, one := range crowd {
		must.Await(t, "the key "+key, func() bool {
			return fmt.Sprint(one.keys.OfPair(pair)) == fmt.Sprint([]trust.PublicKey{trust.PublicKey(key)})
		})
	}
}

func TestACrowdThatComesBackDoesNotReadTheFleetAgain(t *testing.T) {
	d, s, crowd := startCrowd(t)
	awaitKey(t, crowd, "p99", strings.Repeat("k", 40))
	announce(t, d, "q", "before")
	awaitKey(t, crowd, "q", "before")
	s.cut(func() { announce(t, d, "q", "meanwhile") })
	awaitKey(t, crowd, "q", "meanwhile")
	s.awaitWatches(t, crowd, 2)
	reads, bytes := s.reads.Load()/crowdSize, s.bytes.Load()/crowdSize
	if t.Logf("each has cost %d reads and %d bytes", reads, bytes); reads > 8 || bytes > 10_000 {
		t.Fail()
	}
}

func TestSlowAnswersCostNoWatchAndNoRead(t *testing.T) {
	d, s, crowd := startCrowd(t)
	s.delays.Store(&[2]time.Duration{1200 * time.Millisecond, 2600 * time.Millisecond})
	before := s.pulses.Load()
	must.Await(t, "some slow answers", func() bool { return s.pulses.Load() >= before+5*crowdSize })
	announce(t, d, "q", "afterwards")
	awaitKey(t, crowd, "q", "afterwards")
	again := s.begun.Load() - crowdSize*watchesEach
	if t.Logf("%d new watches, %d reads and %d bytes", again, s.reads.Load(), s.bytes.Load()); again > 0 || s.reads.Load() > 0 {
		t.Fail()
	}
}

func TestAWatchOutlastsADirectoryThatAnswersNothing(t *testing.T) {
	d, s, crowd := startCrowd(t)
	answers := func(want error) {
		for _, one := range crowd {
			(&follower{Portion: one.Portion}).awaitAnswer(t, "nobody", want)
		}
	}
	answers(auth.ErrUnknown)
	s.delays.Store(&[2]time.Duration{time.Hour, time.Hour})
	answers(auth.ErrBusy)
	add(t, d, "ann", "p")
	s.delays.Store(&[2]time.Duration{})
	answers(auth.ErrUnknown)
	for _, one := range crowd {
		(&follower{Portion: one.Portion}).awaitAnswer(t, "ann", nil)
	}
	// One may have asked its members just as they came back, and so found one silent beside the other.
	if again := s.begun.Load() - crowdSize*watchesEach; again >= crowdSize {
		t.Errorf("%d watches have begun again", again)
	}
}

func TestASlowDirectoryIsAskedAboutOneAccountAtATime(t *testing.T) {
	d, path := start(t), filepath.Join(t.TempDir(), "share")
	add(t, d, "ann", "p")
	f := follow(t, d, path)
	f.awaitAnswer(t, "ann", nil)
	f.stop()
	s := newTurnstile(t, d)
	s.delays.Store(&[2]time.Duration{2 * time.Second, 2 * time.Second})
	c := s.open(t)
	must.Get(c.Testimony(t.Context(), "p", mailbox.A))(t)
	portion := c.Portion("p", path, slog.New(slog.DiscardHandler))
	portion.NoteStart()
	var logins sync.WaitGroup
	for range 100 {
		logins.Go(func() { _ = portion.AwaitNews("ann") }) // most are told to try later
	}
	logins.Wait()
	if n := s.lookups.Load(); n == 0 || n > 50 {
		t.Errorf("100 logins have asked %d times", n)
	}
}

func TestAKeyringTakesAnotherHistoryThatHasOvertakenIt(t *testing.T) {
	d := start(t)
	for i := range 30 {
		announce(t, d, fmt.Sprint("p", i), "old")
	}
	restore := snapshot(t, d)
	s := newTurnstile(t, d)
	crowd := []server{{keys: s.open(t).Keyring("", nil, slog.New(slog.DiscardHandler))}}
	inBackground(t, crowd[0].keys.Run)
	announce(t, d, "p1", "lost")
	awaitKey(t, crowd, "p1", "lost")
	s.cut(func() {
		restore(0)
		announce(t, d, "p2", "new")
		addPairs(t, d, "r", "s")
	})
	awaitKey(t, crowd, "p2", "new")
	awaitKey(t, crowd, "p1", "old")
}
