package auth

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	hashMemory  = 256 << 20 // bytes that all running hashes may use
	maxHashing  = 8
	maxHashWait = 20 * time.Second
	maxPassword = 1024 // the cost of SHA-crypt grows with the square of the length
)

// verifier checks passwords. It lets a storm of logins use at most half of the cores and
// hashMemory, so that deliveries go on. Those that the throttle doubts least go first.
type verifier struct {
	share int64 // the least that a hash is charged, which bounds how many run

	mu      sync.Mutex
	free    int64      // of hashMemory
	waiting []*hashing // by doubt, and then oldest first
}

type hashing struct {
	memory int64
	doubt  int
	begun  chan struct{}
}

func newVerifier() *verifier {
	return &verifier{free: hashMemory, share: hashMemory / int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxHashing))}
}

// verify returns nil, ErrDenied or ErrBusy.
func (v *verifier) verify(ctx context.Context, doubt int, stored, password string) error {
	if password == "" || len(password) > maxPassword {
		return ErrDenied
	}
	h, err := parseHash(stored)
	if err != nil {
		return ErrDenied
	}
	if h.slow {
		job := &hashing{memory: min(max(h.memory, v.share), hashMemory), doubt: doubt, begun: make(chan struct{})}
		defer v.end(job)
		if !v.begin(ctx, job) {
			return ErrBusy
		}
	}
	if !h.match(password) {
		return ErrDenied
	}
	return nil
}

func (v *verifier) begin(ctx context.Context, job *hashing) bool {
	v.mu.Lock()
	i, _ := slices.BinarySearchFunc(v.waiting, job.doubt+1, func(h *hashing, doubt int) int { return h.doubt - doubt })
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
