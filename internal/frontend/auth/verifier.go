package auth

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	hashMemory  = 256 << 20 // bytes that all running hashes may use
	maxHashing  = 8
	maxWaiting  = 4096
	maxHashWait = 20 * time.Second
	maxPassword = 1024 // the cost of SHA-crypt grows with the square of the length
)

// verifier checks passwords. It lets a storm of logins use at most half of the
// cores and hashMemory, so that deliveries go on.
type verifier struct {
	waiting *semaphore.Weighted
	memory  *semaphore.Weighted
	share   int64 // the least that a hash is charged, which bounds how many run
}

func newVerifier() *verifier {
	return &verifier{
		waiting: semaphore.NewWeighted(maxWaiting),
		memory:  semaphore.NewWeighted(hashMemory),
		share:   hashMemory / int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxHashing)),
	}
}

// verify returns nil, ErrDenied or ErrBusy.
func (v *verifier) verify(ctx context.Context, stored, password string) error {
	if password == "" || len(password) > maxPassword {
		return ErrDenied
	}
	h, err := parseHash(stored)
	if err != nil {
		return ErrDenied
	}
	if h.slow {
		weight := min(max(h.memory, v.share), hashMemory)
		if !v.admit(ctx, weight) {
			return ErrBusy
		}
		defer v.memory.Release(weight)
	}
	if !h.match(password) {
		return ErrDenied
	}
	return nil
}

func (v *verifier) admit(ctx context.Context, weight int64) bool {
	if !v.waiting.TryAcquire(1) {
		return false
	}
	defer v.waiting.Release(1)
	ctx, cancel := context.WithTimeout(ctx, maxHashWait)
	defer cancel()
	return v.memory.Acquire(ctx, weight) == nil
}
