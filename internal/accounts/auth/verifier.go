package auth

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// All running hashes may use hashMemory bytes, or coreMemory for each core that hashes if that is more.
	hashMemory, coreMemory = 256 << 20, 32 << 20
	maxUsualHashing        = 8
	// So many right passwords prove a crowd, and a wrong one undoes half as many.
	crowdProof = 8

	maxHashWait = 20 * time.Second
	// doubtCost is how far back in the queue each degree of doubt puts a login, at least. All get their turn.
	doubtCost   = 25 * time.Millisecond
	maxPassword = 1024 // the cost of SHA-crypt grows with the square of the length
	// secondTryDoubt puts a connection's later passwords behind all first ones, for which others are waiting to be let in.
	secondTryDoubt = int(maxHashWait / doubtCost)
)

// A Ticket is a connection's place among those who are logging in, as fairness.Ticket is.
type Ticket interface {
	BeginHash(context.Context) (again bool, _ error)
	EndHash()
}

type ticketKey struct{}

// WithTicket returns the context for a Login whose slow hashes are to count on a ticket.
func WithTicket(ctx context.Context, t Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

// verifier checks passwords. It hashes on at most half of the cores, so that guessers slow nothing else, but on all of them
// for a crowd whose passwords prove right (journal/hashing-on-more-cores.md). Those that the throttle doubts least go first.
type verifier struct {
	usual, forCrowd int   // how many may run
	memory          int64 // for all of them
	proofs          *proofs
	hashes          atomic.Int64 // slow ones, so far

	mu      sync.Mutex
	free    int64      // of memory
	waiting []*hashing // by due
	running int
	threads int           // added to GOMAXPROCS, from when a crowd takes every core until it is idle
	proven  int           // right passwords since it was last idle, less some for each wrong one
	took    time.Duration // by the last hash
}

type hashing struct {
	memory int64
	doubt  int
	due    time.Time
	began  time.Time
	begun  chan struct{}
	right  bool // set before its end
}

func newHashing(memory int64, doubt int) *hashing {
	return &hashing{memory: memory, doubt: doubt, begun: make(chan struct{})}
}

func newVerifier() *verifier { return verifierFor(runtime.GOMAXPROCS(0)) }

func verifierFor(cores int) *verifier {
	memory := max(hashMemory, int64(cores)*coreMemory)
	return &verifier{proofs: newProofs(), memory: memory, free: memory, usual: min(max(1, cores/2), maxUsualHashing), forCrowd: cores}
}

// Hashes returns how many passwords have been checked against a slow hash.
func (a *Accounts) Hashes() int64 { return a.verifier.hashes.Load() }

// verify returns nil, ErrDenied or ErrBusy.
func (v *verifier) verify(ctx context.Context, try *attempt, c claim) error {
	if c.password == "" || len(c.password) > maxPassword {
		return ErrDenied
	}
	h, err := parseHash(c.hash)
	if err != nil {
		return ErrDenied
	}
	if h.slow {
		return v.verifySlowly(ctx, try, h, c)
	}
	if !h.match(c.user, c.password) {
		return ErrDenied
	}
	return nil
}

func (v *verifier) verifySlowly(ctx context.Context, try *attempt, h storedHash, c claim) error {
	known, same := v.proofs.judge(c)
	if same {
		v.proofs.prolong(c.whose)
		return nil
	}
	// That no answer comes at once tells a guesser enough, so this counts even if he hangs up before his hash.
	try.missed = try.missed || known
	ctx, cancel := context.WithTimeout(ctx, maxHashWait)
	defer cancel()
	doubt := try.doubt
	if ticket, has := ctx.Value(ticketKey{}).(Ticket); has {
		again, err := ticket.BeginHash(ctx)
		if err != nil {
			return ErrBusy
		}
		defer ticket.EndHash()
		if again {
			doubt += secondTryDoubt
		}
	}
	job := newHashing(min(h.memory, v.memory), doubt)
	defer v.end(job)
	if !v.begin(ctx, job) {
		return ErrBusy
	}
	v.hashes.Add(1)
	job.right = h.match(c.user, c.password)
	if !job.right {
		return ErrDenied
	}
	v.proofs.add(c)
	return nil
}

func (v *verifier) begin(ctx context.Context, job *hashing) bool {
	v.mu.Lock()
	// If guesses fell due faster than they are hashed, they would soon all be ahead of any newcomer.
	job.due = time.Now().Add(time.Duration(job.doubt) * max(doubtCost, 2*v.took))
	i, _ := slices.BinarySearchFunc(v.waiting, job.due, func(h *hashing, due time.Time) int { return h.due.Compare(due) })
	v.waiting = slices.Insert(v.waiting, i, job)
	v.startNext()
	v.mu.Unlock()
	select {
	case <-job.begun:
		return true
	case <-ctx.Done():
	case <-time.After(maxHashWait):
	}
	return false
}

func (v *verifier) end(job *hashing) {
	v.mu.Lock()
	defer v.mu.Unlock()
	select {
	case <-job.begun:
		v.free += job.memory
		v.running--
		v.took = time.Since(job.began)
		v.weigh(job)
	default:
		v.waiting = slices.DeleteFunc(v.waiting, func(h *hashing) bool { return h == job })
	}
	v.startNext()
}

func (v *verifier) weigh(done *hashing) {
	switch {
	case len(v.waiting) == 0 && v.running == 0:
		v.proven = 0
		v.addThreads(0)
	case done.right:
		v.proven = min(v.proven+1, 4*crowdProof)
	default:
		v.proven = max(v.proven-crowdProof/2, 0)
	}
}

// most is how many may run with a job. Guessers also bring a storm of connections, which may take half of the cores. Some must stay free.
func (v *verifier) most(job *hashing) int {
	switch {
	case v.proven >= crowdProof:
		return v.forCrowd
	case job.doubt > 1:
		return max(1, v.usual/2)
	}
	return v.usual
}

func (v *verifier) startNext() {
	for len(v.waiting) > 0 && v.running < v.most(v.waiting[0]) && v.waiting[0].memory <= v.free {
		v.running++
		if v.running > v.usual {
			v.addThreads(1 + v.forCrowd/4)
		}
		v.free -= v.waiting[0].memory
		v.waiting[0].began = time.Now()
		close(v.waiting[0].begun)
		v.waiting = v.waiting[1:]
	}
}

// addThreads has Go run so many threads more than it would. Its own scheduler would have each step of a delivery wait
// for a hash's time slice to end, where the kernel's prefers a thread that has been asleep.
func (v *verifier) addThreads(n int) {
	if n != v.threads {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n - v.threads)
		v.threads = n
	}
}
