package auth

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// All running hashes may use hashMemory bytes, or coreMemory for each core that hashes if that is more.
	hashMemory, coreMemory = 256 << 20, 32 << 20

	maxHashWait = 20 * time.Second
	// doubtCost is how far back in the queue each degree of doubt puts a login. All get their turn.
	doubtCost   = 25 * time.Millisecond
	maxPassword = 1024 // the cost of SHA-crypt grows with the square of the length
	// secondTryDoubt puts a connection's later passwords behind all first ones, for which others are waiting to be let in.
	secondTryDoubt = int(maxHashWait / doubtCost)
)

// A Ticket is a connection's place among those who are logging in, as share.Ticket is.
type Ticket interface {
	BeginHash(context.Context) (again bool, _ error)
	EndHash()
}

type ticketKey struct{}

// WithTicket returns the context for a Login whose slow hashes are to count on a ticket.
func WithTicket(ctx context.Context, t Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

// verifier checks passwords. It keeps a storm of logins from an eighth of the cores,
// so that deliveries go on. Those that the throttle doubts least go first.
type verifier struct {
	share  int64 // the least that a hash is charged, which bounds how many run
	memory int64 // for all
	recent *recentLogins

	mu      sync.Mutex
	free    int64      // of memory
	waiting []*hashing // by due
}

type hashing struct {
	memory int64
	due    time.Time
	begun  chan struct{}
}

func newHashing(memory int64, doubt int) *hashing {
	return &hashing{memory, time.Now().Add(time.Duration(doubt) * doubtCost), make(chan struct{})}
}

func newVerifier() *verifier { return verifierFor(runtime.GOMAXPROCS(0)) }

func verifierFor(cores int) *verifier {
	hashing := int64(max(1, cores*7/8))
	memory := max(hashMemory, hashing*coreMemory)
	return &verifier{recent: newRecentLogins(), memory: memory, free: memory, share: memory / hashing}
}

// verify returns nil, ErrDenied or ErrBusy.
func (v *verifier) verify(ctx context.Context, try *attempt, stored, user, password string) error {
	if password == "" || len(password) > maxPassword {
		return ErrDenied
	}
	h, err := parseHash(stored)
	if err != nil {
		return ErrDenied
	}
	if h.slow {
		return v.verifySlowly(ctx, try, h, v.recent.proof(try.both, stored, password), user, password)
	}
	if !h.match(user, password) {
		return ErrDenied
	}
	return nil
}

func (v *verifier) verifySlowly(ctx context.Context, try *attempt, h storedHash, proof []byte, user, password string) error {
	if v.recent.has(try.both, proof) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxHashWait)
	defer cancel()
	doubt, share := try.doubt, v.share
	if ticket, has := ctx.Value(ticketKey{}).(Ticket); has {
		again, err := ticket.BeginHash(ctx)
		if err != nil {
			return ErrBusy
		}
		defer ticket.EndHash()
		if again { // as a guesser does, so all such get only half as many cores
			doubt, share = doubt+secondTryDoubt, 2*share
		}
	}
	job := newHashing(min(max(h.memory, share), v.memory), doubt)
	defer v.end(job)
	if !v.begin(ctx, job) {
		return ErrBusy
	}
	if !h.match(user, password) {
		return ErrDenied
	}
	v.recent.add(try.both, proof)
	return nil
}

func (v *verifier) begin(ctx context.Context, job *hashing) bool {
	v.mu.Lock()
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
	default:
		v.waiting = slices.DeleteFunc(v.waiting, func(h *hashing) bool { return h == job })
	}
	v.startNext()
}

func (v *verifier) startNext() {
	for len(v.waiting) > 0 && v.waiting[0].memory <= v.free {
		v.free -= v.waiting[0].memory
		close(v.waiting[0].begun)
		v.waiting = v.waiting[1:]
	}
}
