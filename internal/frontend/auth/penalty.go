package auth

import (
	"hash/maphash"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	firstPenalty = time.Second
	maxPenalty   = 4 * time.Second
	forgiveAfter = time.Minute
)

// penalties decides how long a failed login waits for its answer. Only failures wait,
// as one address may be a proxy or a NAT with many honest users behind it.
type penalties struct {
	seed  maphash.Seed
	mu    sync.Mutex
	slots [4096]penalty // by hash; addresses that collide share a penalty
}

type penalty struct {
	delay time.Duration
	last  time.Time
}

func newPenalties() *penalties { return &penalties{seed: maphash.MakeSeed()} }

// charge records a failure, and returns its delay, which doubles as failures go on.
func (p *penalties) charge(remote net.Addr) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	slot := &p.slots[maphash.Comparable(p.seed, origin(remote))%uint64(len(p.slots))]
	if time.Since(slot.last) > forgiveAfter {
		slot.delay = 0
	}
	*slot = penalty{delay: min(max(2*slot.delay, firstPenalty), maxPenalty), last: time.Now()}
	return slot.delay
}

// origin is a client's address or, for IPv6, the /64 in which it can pick any.
func origin(remote net.Addr) netip.Addr {
	tcp, _ := remote.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	if ip.Is6() {
		return netip.PrefixFrom(ip, 64).Masked().Addr()
	}
	return ip
}
