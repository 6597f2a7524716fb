// Package fairness keeps one account's clients from taking the machine: its cores, its memory or its disk.
//
// An account that asks for little is never delayed. One that asks for more waits for its
// turn, or for its own earlier commands. Replication doesn't pass through here, and of deliveries only scripts and large messages do.
package fairness

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	longCommands   = 8
	inputAhead     = 64 << 20
	parsersPerCore = 4 // more than one, as they wait for the disk too
	// forgetAfter is how long an account's debts outlive its last session, or connecting again would clear them.
	forgetAfter = time.Minute
)

// Limits says how a server is shared. A zero field takes its default.
type Limits struct {
	Cores      int   // for all busy accounts together; three quarters of the machine's
	Memory     int64 // for one account's commands; 64 MiB
	Upload     int64 // bytes that one account may be uploading at a time; 512 MiB
	LoginRate  int   // a second for one account, once it has had as many; 1,000
	UploadRate int64 // bytes a second for one account, once it has sent as much as Upload; 64 MiB

	Lease time.Duration // for which commands wait for a silent peer; 2 s
}

// Pool is a server's resources. It is safe for concurrent use.
type Pool struct {
	limits       Limits
	cores        cores
	overruns     *rate.Limiter // see work.go
	door         door
	scriptMemory scriptMemory
	// All strangers together get no more cores than one account, which leaves some to accept the next connections.
	// The same goes for all scripts and large messages, as anybody can send mail.
	strangersRunning int // under the lock of the cores, which count the latter

	mu       sync.Mutex
	accounts map[string]*Account
}

// NewPool returns a pool that nobody uses yet.
func NewPool(l Limits) *Pool {
	p := &Pool{accounts: map[string]*Account{}, scriptMemory: newScriptMemory(), overruns: newOverruns(), limits: Limits{
		Cores:      cmp.Or(l.Cores, max(2, runtime.GOMAXPROCS(0)*3/4)),
		Memory:     cmp.Or(l.Memory, 64<<20),
		Upload:     cmp.Or(l.Upload, 512<<20),
		LoginRate:  cmp.Or(l.LoginRate, 1000),
		UploadRate: cmp.Or(l.UploadRate, 64<<20),
		Lease:      cmp.Or(l.Lease, 2*time.Second),
	}}
	p.cores.free, p.cores.each = p.limits.Cores, max(1, p.limits.Cores*2/3)
	p.cores.inRush = max(p.cores.each, runtime.GOMAXPROCS(0)*3/4)
	p.door = door{places: placesPerCore * p.limits.Cores, taken: map[netip.Addr]int{}, familiar: map[netip.Addr]bool{}}
	return p
}

// Account is what one account's sessions have in common.
type Account struct {
	pool  *Pool
	key   string
	users int // under the pool's lock

	memory, long, parsing, compiling, scripts, uploads, input *semaphore.Weighted
	uploadRate, scriptRate, logins                            *rate.Limiter

	// slowScripts is the work of scripts beyond quickScript each, and slowScript the one place for them while that is heavy.
	slowScripts work
	slowScript  *semaphore.Weighted

	work  work
	queue queue // under the lock of the cores
}

// Open returns an account, which the caller closes.
func (p *Pool) Open(key string) *Account {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.accounts[key]
	if a == nil {
		a = &Account{pool: p, key: key, memory: semaphore.NewWeighted(p.limits.Memory),
			long: semaphore.NewWeighted(longCommands), parsing: semaphore.NewWeighted(int64(parsersPerCore * p.cores.each)),
			scripts:    semaphore.NewWeighted(int64(p.cores.each)),
			input:      semaphore.NewWeighted(inputAhead),
			compiling:  semaphore.NewWeighted(1),
			slowScript: semaphore.NewWeighted(1),
			uploads:    semaphore.NewWeighted(p.limits.Upload),
			logins:     rate.NewLimiter(rate.Limit(p.limits.LoginRate), p.limits.LoginRate),
			scriptRate: rate.NewLimiter(leastRate, scriptBurst),
			uploadRate: rate.NewLimiter(rate.Limit(p.limits.UploadRate), int(p.limits.Upload))}
		a.work.allowed, a.slowScripts.allowed, a.queue.running = allowance, slowScriptAllowance, p.running(key)
		p.accounts[key] = a
	}
	a.users++
	return a
}

// running returns the count of cores that an account's turns go on.
func (p *Pool) running(key string) *int {
	switch {
	case key == strangers, key == familiarStrangers, key == wordyStrangers:
		return &p.strangersRunning
	case key == largeMail, strings.HasPrefix(key, scriptsOf):
		return &p.cores.mailRunning
	}
	return new(int)
}

// Close undoes Open.
func (a *Account) Close() {
	p := a.pool
	inDebt := max(a.work.add(0), a.slowScripts.add(0)) > allowance/2 || halfSpent(a.uploadRate) || halfSpent(a.scriptRate) || halfSpent(a.logins)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case a.users > 1:
		a.users--
	case inDebt:
		time.AfterFunc(forgetAfter, a.Close)
	default:
		delete(p.accounts, a.key)
	}
}

func halfSpent(l *rate.Limiter) bool { return l.Tokens() < float64(l.Burst()/2) }

// AwaitLogin delays an account that logs in without pause. Making a connection is work that no turn covers.
func (p *Pool) AwaitLogin(ctx context.Context, key string) error {
	a := p.Open(key)
	defer a.Close()
	return a.logins.Wait(ctx)
}

// Claim is one session's part of something that its account has a limited amount of.
// It is for one goroutine. The zero Claim has no limit.
type Claim struct {
	of         *semaphore.Weighted
	most, held int64
}

// Memory returns an empty claim on the bytes that the account's commands may hold.
func (a *Account) Memory() Claim { return Claim{of: a.memory, most: a.pool.limits.Memory} }

// Input returns an empty claim on the bytes that may be read ahead of their commands. Those may have to wait for Memory, so it is apart.
func (a *Account) Input() Claim { return Claim{of: a.input, most: math.MaxInt64} }

// LongCommand returns an empty claim on the few places for commands that are long in themselves.
func (a *Account) LongCommand() Claim { return Claim{of: a.long, most: 1} }

// Parsing returns an empty claim on the few places for parsing messages.
func (a *Account) Parsing() Claim { return Claim{of: a.parsing, most: 1} }

// Compiling returns an empty claim on the one place for checking a script that is being uploaded.
func (a *Account) Compiling() Claim { return Claim{of: a.compiling, most: 1} }

// Try raises the claim to n, if that needs no wait. More than there is counts as all of it.
func (c *Claim) Try(n int64) bool {
	if n = min(n, c.most); n > c.held && !c.of.TryAcquire(n-c.held) {
		return false
	}
	c.held = max(c.held, n)
	return true
}

// Await is Try that waits. It holds nothing meanwhile, or two sessions might wait for each other.
func (c *Claim) Await(ctx context.Context, n int64) error {
	if c.Try(n) {
		return nil
	}
	c.Release()
	err := c.of.Acquire(ctx, min(n, c.most))
	if err == nil {
		c.held = min(n, c.most)
	}
	return err
}

// Release empties the claim.
func (c *Claim) Release() {
	if c.held > 0 {
		c.of.Release(c.held)
		c.held = 0
	}
}
