package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"
)

// recentLogins spares a slow hash to a login that repeats a good one, from the same address. Most do. Each
// hash takes a core for tens of milliseconds and leaves megabytes of garbage, which every session pays for.
// It comes after the throttle, so it tells a guesser nothing sooner.
type recentLogins struct {
	secret string
	keep   time.Duration

	mu     sync.Mutex
	logins map[uint64]recentLogin // by name and address
}

type recentLogin struct {
	proof []byte
	at    time.Time
}

func newRecentLogins() *recentLogins {
	return &recentLogins{secret: rand.Text(), logins: map[uint64]recentLogin{}}
}

// proof covers the stored hash too, so a new password counts at once.
func (r *recentLogins) proof(who uint64, stored, password string) []byte {
	mac := hmac.New(sha256.New, []byte(r.secret))
	fmt.Fprintf(mac, "%d %q %q", who, stored, password)
	return mac.Sum(nil)
}

func (r *recentLogins) has(who uint64, proof []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	login := r.logins[who]
	return time.Since(login.at) < r.keep && hmac.Equal(login.proof, proof)
}

func (r *recentLogins) add(who uint64, proof []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.keep > 0 {
		r.logins[who] = recentLogin{proof, time.Now()}
		forgetBeyond(r.logins, maxKnown)
	}
}
