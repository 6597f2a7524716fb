package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// A proof says that one password matches one stored hash. It spares that slow hash to a login which repeats a good one from the same
// address, on either side. It can only give the answer that the hash would, so one that is stale lets nobody in: whether the account is there,
// with that hash, for that network, is asked at each login, and the throttle comes before it (journal/sharing-proofs.md).
type proof struct {
	whose
	account string // that the user has opened, if it is another's: in a fleet, that record carries a member's password
	salt    [saltSize]byte
	mac     [macSize]byte
	ends    time.Time
	private bool // it is of a hash that only this side has

	serial uint64 // by which the peer asks for news
	heard  uint64 // from this run of the peer's; 0 if it was made or prolonged here
}

// whose is what a proof is found by.
type whose struct {
	user   string
	origin netip.Addr
	stored [digestSize]byte // of the password in the user's record
}

const (
	saltSize, macSize, digestSize = 12, 16, 8

	// maxProofs gives each of 100,000 accounts five addresses.
	maxProofs = 500_000
)

func digestOf(stored string) [digestSize]byte {
	sum := sha256.Sum256([]byte(stored))
	return [digestSize]byte(sum[:])
}

// A claim is a password that a client has given, with the hash that it must match.
type claim struct {
	whose
	account        string
	private        bool
	hash, password string
}

func newClaim(g Grant, password string) claim {
	c := claim{whose: g.whose(), hash: g.password, password: password}
	if g.Name != g.user {
		c.account = g.Name
	}
	return c
}

func (g Grant) whose() whose { return whose{g.user, originOf(g.from), digestOf(g.password)} }

func (c claim) mac(salt [saltSize]byte) [macSize]byte {
	mac := hmac.New(sha256.New, salt[:])
	fmt.Fprintf(mac, "%q %q %q %q", c.user, c.origin, c.hash, c.password)
	return [macSize]byte(mac.Sum(nil))
}

// proofs are only ever in memory. One that has been put is never changed.
type proofs struct {
	keep time.Duration // after a login, or its session
	most int
	run  uint64 // tells this process's serials from another's

	mu      sync.Mutex
	current map[whose]*proof
	order   []*proof // by serial, with some that are no longer current
	serial  uint64
	news    chan struct{} // closed at the next put; nil if nobody waits
}

func newProofs() *proofs {
	return &proofs{most: maxProofs, run: newRun(), current: map[whose]*proof{}}
}

// judge reports whether there is a proof for the claim's user and address, and whether it is of the same password.
func (ps *proofs) judge(c claim) (known, same bool) {
	ps.mu.Lock()
	p := ps.current[c.whose]
	ps.mu.Unlock()
	if p == nil || time.Until(p.ends) <= 0 {
		return false, false
	}
	mac := c.mac(p.salt)
	return true, hmac.Equal(mac[:], p.mac[:])
}

// add is for a claim that has matched its hash.
func (ps *proofs) add(c claim) {
	p := &proof{whose: c.whose, account: strings.Clone(c.account), private: c.private, ends: time.Now().Add(ps.keep)}
	p.user = strings.Clone(p.user) // it may be part of the text that has the password
	rand.Read(p.salt[:])
	p.mac = c.mac(p.salt)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.put(p)
}

// put drops the oldest if there are too many. The caller holds mu.
func (ps *proofs) put(p *proof) {
	if ps.keep <= 0 {
		return
	}
	ps.serial++
	p.serial = ps.serial
	ps.current[p.whose], ps.order = p, append(ps.order, p)
	for len(ps.current) > ps.most {
		ps.drop(ps.order[0])
		ps.order[0], ps.order = nil, ps.order[1:]
	}
	if len(ps.order) > 2*len(ps.current) {
		ps.compact()
	}
	if ps.news != nil {
		close(ps.news)
		ps.news = nil
	}
}

func (ps *proofs) outdated(p *proof) bool { return ps.current[p.whose] != p }

func (ps *proofs) compact() { ps.order = slices.DeleteFunc(ps.order, ps.outdated) }

func (ps *proofs) drop(p *proof) {
	if !ps.outdated(p) {
		delete(ps.current, p.whose)
	}
}

// Proofs returns how many logins are remembered.
func (a *Accounts) Proofs() int {
	ps := a.verifier.proofs
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return len(ps.current)
}

// Prolong keeps the proof of a session that is still open.
func (a *Accounts) Prolong(g Grant) { a.verifier.proofs.prolong(g.whose()) }

// prolong does nothing until an eighth of the proof's time has gone, to spare the link.
func (ps *proofs) prolong(whose whose) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.current[whose]; p != nil && time.Until(p.ends) < ps.keep-ps.keep/8 {
		longer := *p
		longer.ends, longer.heard = time.Now().Add(ps.keep), 0
		ps.put(&longer)
	}
}

// DropVoidProofs forgets those that have run out, or whose password is no longer the user's, so that no quick hash of it stays in memory.
func (a *Accounts) DropVoidProofs() {
	ps := a.verifier.proofs
	ps.mu.Lock()
	all := slices.Collect(maps.Values(ps.current))
	ps.mu.Unlock()
	void := slices.DeleteFunc(all, func(p *proof) bool { return time.Until(p.ends) > 0 && a.stillStored(p) })
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range void {
		ps.drop(p)
	}
	ps.compact()
}

// stillStored looks wherever a login may have found the user's password. A record that is missing or has a lock has none.
func (a *Accounts) stillStored(p *proof) bool {
	source, follows := a.source.(Follower)
	if !follows {
		return true
	}
	own, _ := source.Current(p.user)
	var passwords []string
	if !own.Rules.Lock {
		passwords = append(passwords, own.Password)
	}
	if p.account != "" {
		shared, _ := source.Current(p.account)
		passwords = append(passwords, shared.MemberPasswords[p.user])
	}
	if a.masters.File != nil {
		master, _ := a.masters.File.state.Load().present(p.user)
		passwords = append(passwords, master.Password)
	}
	return slices.ContainsFunc(passwords, func(stored string) bool { return digestOf(stored) == p.stored })
}
