package fairness

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// More logins than this in a second, for each core, are a rush.
	calmLoginsPerCore = 100
	rushPlacesPerCore = 32
	// firstCommands is about how many a client sends to find its folders as it left them.
	firstCommands = 8
	// A session is a newcomer for the lease and so much longer, however few commands it has sent.
	settlingTime = 3 * time.Second
	// A place outlasts the lease by placeGrace. Nobody waits for one for more than the lease and waitGrace, and that only once.
	// So those who wait for a catch-up hold up the others for little longer than a silent peer would.
	placeGrace, waitGrace = 400 * time.Millisecond, 500 * time.Millisecond
)

// A Rush bounds how many of a crowd that has just logged in are at work. No one account of theirs is busy, so turns don't hold them back.
// Without it, all who waited for a dead peer's lease start at once, and each step of a delivery queues behind thousands (journal/the-rush.md).
type Rush struct {
	// CatchingUp, if set, suspends it. Commands then wait for their own accounts, and would hold places that others could use.
	CatchingUp func() bool

	cores    *cores
	lease    time.Duration
	calm     *rate.Limiter
	places   chan struct{}
	file     sync.Mutex
	accounts sync.Map // those that have a place, or wait for one
}

// NewRush returns one that suits the pool's cores.
func (p *Pool) NewRush() *Rush {
	calm := calmLoginsPerCore * p.limits.Cores
	return &Rush{cores: &p.cores, lease: p.limits.Lease, calm: rate.NewLimiter(rate.Limit(calm), calm), places: make(chan struct{}, rushPlacesPerCore*p.limits.Cores)}
}

// giveWay lets newcomers in one at a time, each behind all the work that is ready to run. So they get the cores that are idle, however slow the disk.
func (r *Rush) giveWay() {
	r.file.Lock()
	defer r.file.Unlock()
	runtime.Gosched()
}

// A Newcomer is one session's part in a rush. It is for one goroutine. The zero Newcomer never waits.
type Newcomer struct {
	rush     *Rush
	account  string
	commands int // that will still need a place
	until    time.Time
	leave    func()
}

// Join counts a login. In a rush the strangers are evidently users, so their handshakes get more cores.
func (r *Rush) Join(account string) Newcomer {
	if r.calm.Allow() {
		return Newcomer{}
	}
	r.cores.noteRush()
	return Newcomer{rush: r, account: account, commands: firstCommands, until: time.Now().Add(r.lease + settlingTime)}
}

// Begin waits for a place for one command, or until ctx ends. An account takes only one, as its other sessions have its turns.
func (n *Newcomer) Begin(ctx context.Context, turn *Turn) {
	if n.commands == 0 || time.Now().After(n.until) {
		return
	}
	n.commands--
	r, account := n.rush, n.account
	if r.CatchingUp != nil && r.CatchingUp() {
		return
	}
	if _, has := r.accounts.LoadOrStore(account, nil); has {
		return
	}
	turn.Rest()
	ctx, cancel := context.WithTimeout(ctx, r.lease+waitGrace)
	defer cancel()
	select {
	case r.places <- struct{}{}:
	case <-ctx.Done():
		r.accounts.Delete(account)
		n.commands = 0
		return
	}
	r.giveWay()
	vacate := func() {
		r.accounts.Delete(account)
		<-r.places
	}
	lapse := time.AfterFunc(r.lease+placeGrace, vacate)
	n.leave = func() {
		if lapse.Stop() {
			vacate()
		}
	}
}

// End gives the place up, if there is one.
func (n *Newcomer) End() {
	if n.leave != nil {
		n.leave()
		n.leave = nil
	}
}
