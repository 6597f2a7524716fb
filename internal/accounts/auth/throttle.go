package auth

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// Guessing is throttled before the verdict. An attempt passes three gates: one for its name from its address,
// one for its address, and one for its name. While a gate has seen too many failures it lets only a few attempts
// through at a time, and each takes suspectDelay, right or wrong. So neither many connections nor hanging up helps.
//
// Nothing is ever locked. An address from which a name has logged in skips the wider gates, and of those
// who wait the newest goes first, so that an owner who comes in the middle of an attack isn't behind it.
const (
	// FailureDelay is how long a wrong password or an unknown name takes.
	FailureDelay = time.Second
	suspectDelay = 2 * time.Second
	maxGateWait  = 45 * time.Second

	maxGates = 1 << 17
	maxKnown = 1 << 17
)

// FailureLimits says how many recent failures make logins slow. A zero field takes its default.
type FailureLimits struct {
	NameAndAddress int // 5
	Address        int // 100
	Name           int // 20
}

// rule is how one kind of gate behaves.
type rule struct {
	allowed      int           // failures
	forgiveEvery time.Duration // one of them
	lanes        int           // attempts at a time, once there have been too many
}

type gateKind int

const (
	byBoth gateKind = iota
	byAddress
	byName
	gateKinds
)

type gateKey struct {
	kind gateKind
	hash uint64 // names are the client's, and may be long, or passwords
}

type gate struct {
	rule     *rule
	failures float64 // as of updated
	updated  time.Time
	running  int
	waiting  list.List // of *attempt, newest last
}

func (g *gate) recentFailures() float64 {
	return max(0, g.failures-float64(time.Since(g.updated))/float64(g.rule.forgiveEvery))
}

// left is how many more failures are allowed. Attempts under way may all turn out to be such.
func (g *gate) left() int { return int(float64(g.rule.allowed) - g.recentFailures()) }

func (g *gate) full() bool { return g.running >= max(g.rule.lanes, g.left()) }

func (g *gate) idle() bool { return g.running == 0 && g.waiting.Len() == 0 }

// attempt is one login's way through the gates.
type attempt struct {
	both     uint64
	keys     []gateKey
	admitted chan struct{}
	at       *gate // where it waits, with its place there
	place    *list.Element

	// Set once it is admitted.
	suspect bool
	doubt   int // the other attempts under way at its gates, and the failures there

	newPassword bool // LDAP has accepted one that was not remembered
	missed      bool // the password was not a master's, an app's, or the one of a proof
}

type throttle struct {
	seed  maphash.Seed
	rules [gateKinds]rule

	mu      sync.Mutex
	gates   map[gateKey]*gate
	sweepAt int
	known   map[uint64]bool // names and addresses that have logged in: whether their last attempt did
}

func newThrottle(l FailureLimits) *throttle {
	return &throttle{seed: maphash.MakeSeed(), gates: map[gateKey]*gate{}, known: map[uint64]bool{},
		// The wider gates forgive faster than the first lets anybody fail, so guessing at
		// one name from one address slows neither the name's owner nor the address's other users.
		rules: [gateKinds]rule{
			byBoth:    {cmp.Or(l.NameAndAddress, 5), 10 * time.Second, 2},
			byAddress: {cmp.Or(l.Address, 100), 250 * time.Millisecond, 16},
			byName:    {cmp.Or(l.Name, 20), 500 * time.Millisecond, 8},
		}}
}

// Origin is a client's address or, for IPv6, the /64 in which it can pick any.
func Origin(remote net.Addr) netip.Addr { return originOf(addressOf(remote)) }

func originOf(ip netip.Addr) netip.Addr {
	if ip.Is6() {
		return netip.PrefixFrom(ip, 64).Masked().Addr()
	}
	return ip
}

// run takes a login through the gates, and fails as Accounts.Login does.
func (t *throttle) run(ctx context.Context, remote net.Addr, user string, login func(try *attempt) error) error {
	try := t.enter(ctx, Origin(remote), user)
	if try == nil {
		return ErrBusy
	}
	// Counting the delays from here hides whether there was a hash to check.
	start := time.Now()
	err := login(try)
	denied := errors.Is(err, ErrDenied) || errors.Is(err, ErrUnknown)
	if denied || err == nil || try.missed {
		t.judge(try, err == nil)
	}
	if try.suspect && !sleep.For(ctx, suspectDelay-time.Since(start)) {
		time.AfterFunc(suspectDelay-time.Since(start), func() { t.leave(try) }) // hanging up frees no place
		return ErrBusy
	}
	// Before the answer, or a guesser's next attempt would be the newest, and pass those who wait.
	t.leave(try)
	if denied {
		sleep.For(ctx, FailureDelay-time.Since(start))
		return ErrDenied
	}
	return err
}

// enter waits until an attempt may go on. Unless it returns nil, call leave.
func (t *throttle) enter(ctx context.Context, from netip.Addr, user string) *attempt {
	name, address := maphash.String(t.seed, user), maphash.Comparable(t.seed, from)
	a := &attempt{both: maphash.Comparable(t.seed, [...]uint64{name, address}), admitted: make(chan struct{})}
	a.keys = []gateKey{{byBoth, a.both}}

	t.mu.Lock()
	// A guesser behind a webmail server has an address that is known for every name, so a failure ends that excuse.
	lastWasGood, known := t.known[a.both]
	if !lastWasGood {
		a.keys = append(a.keys, gateKey{byAddress, address})
	}
	if !known {
		a.keys = append(a.keys, gateKey{byName, name})
	}
	t.advance(a)
	waits := a.at != nil
	t.mu.Unlock()
	if !waits {
		return a
	}

	select {
	case <-a.admitted:
	case <-ctx.Done():
	case <-time.After(maxGateWait):
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if a.at != nil {
		a.at.waiting.Remove(a.place)
		return nil
	}
	return a
}

// advance admits an attempt, or has it wait at a gate that is full. One that waits holds no other gate.
func (t *throttle) advance(a *attempt) {
	for _, key := range a.keys {
		if g := t.gates[key]; g != nil && g.full() {
			a.at, a.place = g, g.waiting.PushBack(a)
			return
		}
	}
	for _, key := range a.keys {
		g := t.gates[key]
		if g == nil {
			g = &gate{rule: &t.rules[key.kind], updated: time.Now()}
			t.gates[key] = g
		}
		g.running++
		a.suspect = a.suspect || g.left() <= 0
		a.doubt += g.running - 1 + int(g.recentFailures())
	}
	a.at = nil
	close(a.admitted)
}

// judge records an attempt's verdict.
func (t *throttle) judge(a *attempt, right bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.known[a.both]; known || right {
		t.known[a.both] = right
		forgetBeyond(t.known, maxKnown)
	}
	if right {
		return
	}
	for _, key := range a.keys {
		g := t.gates[key]
		g.failures, g.updated = min(g.recentFailures()+1, 2*float64(g.rule.allowed)), time.Now()
	}
}

// forgetBeyond deletes an entry at random, if there are too many.
func forgetBeyond[V any](m map[uint64]V, most int) {
	for key := range m {
		if len(m) <= most {
			return
		}
		delete(m, key)
	}
}

// leave lets the next attempts in.
func (t *throttle) leave(a *attempt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range a.keys {
		t.gates[key].running--
	}
	for _, key := range a.keys {
		g := t.gates[key]
		for g.waiting.Len() > 0 && !g.full() {
			t.advance(g.waiting.Remove(g.waiting.Back()).(*attempt))
		}
		if g.idle() && g.recentFailures() == 0 {
			delete(t.gates, key)
		}
	}
	if len(t.gates) > t.sweepAt {
		t.sweep()
	}
}

// sweep drops the gates that have nothing left to remember, and others if there are too many.
func (t *throttle) sweep() {
	maps.DeleteFunc(t.gates, func(_ gateKey, g *gate) bool { return g.idle() && g.recentFailures() == 0 })
	maps.DeleteFunc(t.gates, func(_ gateKey, g *gate) bool { return g.idle() && len(t.gates) > maxGates/2 })
	t.sweepAt = 2*len(t.gates) + 64
}
