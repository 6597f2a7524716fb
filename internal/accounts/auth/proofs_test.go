package auth

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
)

func claimOf(stored, user, password string) claim {
	return newClaim(Grant{user: user, password: stored}, password)
}

// records is a Source that a test can change.
type records map[string]Record

func (rs records) Find(name string) (Record, error) { return rs.Current(name) }

func (rs records) Current(name string) (Record, error) {
	r, found := rs[name]
	if !found {
		return r, ErrUnknown
	}
	r.Name = name
	return r, nil
}

// A prover is one side of a pair.
type prover struct {
	*Accounts
	t       *testing.T
	records records
}

// provers returns two sides that know ann, whose password is "right".
func provers(t *testing.T) (a, b prover) {
	stored := must.Get(Hash("SHA256-CRYPT", "right"))(t)
	for _, side := range []*prover{&a, &b} {
		rs := records{"ann": {Password: stored}}
		*side = prover{New(rs), t, rs}
		side.RememberLogins(time.Hour)
	}
	return a, b
}

// hear reads all the other's proofs, over a link on which an answer takes as long as crossing says.
func (p prover) hear(other prover, crossing func(bytes int)) {
	reader := p.ReadProofs(func(ctx context.Context, q ProofQuestion) (news ProofNews, _ error) {
		text := must.Value(json.Marshal(must.Get(other.TellProofs(ctx, q))(p.t)))
		crossing(len(text))
		err := json.Unmarshal(text, &news)
		return news, err
	})
	for must.Get(reader.Read(p.t.Context()))(p.t) {
	}
}

func atOnce(int) {}

func (p prover) want(from net.Addr, user, password string, answer error, hashes int64) Grant {
	p.t.Helper()
	before := p.Hashes()
	grant, err := p.Login(p.t.Context(), from, user, "", password)
	if cost := p.Hashes() - before; err != answer || cost != hashes {
		p.t.Errorf("%s with %q from %v: got %v for %d hashes, want %v for %d", user, password, from, err, cost, answer, hashes)
	}
	return grant
}

func TestOnlyARepeatOfAGoodLoginIsSparedItsHash(t *testing.T) {
	for _, onThePeer := range []bool{false, true} {
		fakeclock.Test(t, func(t *testing.T) {
			side, peer := provers(t)
			side.want(host(1), "ann", "right", nil, 1)
			if onThePeer {
				peer.hear(side, atOnce)
				side = peer
			}
			side.want(host(1), "ann", "right", nil, 0)
			side.want(host(1), "ann", "wrong", ErrDenied, 1)
			side.want(host(2), "ann", "right", nil, 1)
			side.records["bob"] = side.records["ann"]
			side.want(host(1), "bob", "right", nil, 1)
			time.Sleep(time.Hour)
			side.want(host(1), "ann", "right", nil, 1)
		})
	}
}

// Side a has not heard of the change, and goes on telling of its proof.
func TestAProofIsVoidOnceItsAccountHasChanged(t *testing.T) {
	for name, c := range map[string]struct {
		line   string // %s is the old hash
		hashes int64
		kept   int
	}{
		"a new password": {line: "ann:" + must.Get(Hash("SHA256-CRYPT", "new"))(t) + "%.0s", hashes: 1},
		"a lock":         {line: "ann:!%s"},
		"nologin":        {line: "ann:%s::::::nologin"},
		"a removal":      {line: "bob:%s"},
		"allow_nets":     {line: "ann:%s::::::allow_nets=203.0.113.0/24", kept: 1},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				a, b := provers(t)
				a.want(host(1), "ann", "right", nil, 1)
				changed, _, err := ParseLine(fmt.Sprintf(c.line, b.records["ann"].Password))
				must.Succeed(t, err)
				clear(b.records)
				b.records[changed.Name] = changed
				b.hear(a, atOnce)
				b.want(host(1), "ann", "right", ErrDenied, c.hashes)
				b.DropVoidProofs()
				if b.Proofs() != c.kept || len(b.verifier.proofs.order) != c.kept {
					t.Errorf("%d proofs are left", b.Proofs())
				}
			})
		})
	}
}

func TestTheProofOfAMemberOnAnotherPairFollowsTheSharedAccount(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		a, b := provers(t)
		for _, side := range []prover{a, b} {
			side.records["team"] = Record{Members: []string{"ann"}, MemberPasswords: map[string]string{"ann": side.records["ann"].Password}}
			delete(side.records, "ann")
		}
		a.want(host(1), "team*ann", "right", nil, 1)
		b.hear(a, atOnce)
		b.DropVoidProofs()
		b.want(host(1), "team*ann", "right", nil, 0)
		b.records["team"] = Record{}
		b.want(host(1), "team*ann", "right", ErrDenied, 0)
	})
}

func TestAProofLastsOnBothSidesForAsLongAsItsSession(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		a, b := provers(t)
		session := a.want(host(1), "ann", "right", nil, 1)
		a.want(host(2), "ann", "right", nil, 1)
		for range 100 {
			time.Sleep(5 * time.Minute)
			a.Prolong(session)
			a.DropVoidProofs()
			b.hear(a, atOnce)
			a.hear(b, atOnce)
		}
		b.want(host(1), "ann", "right", nil, 0)
		b.want(host(2), "ann", "right", nil, 1)
	})
}

// Bug L47. With every core hashing, a wrong guess was told by its delay, and never counted if the guesser hung up.
func TestGuessesAgainstAProofAreThrottledThoughTheyAreNeverHashed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		a, _ := provers(t)
		a.want(host(1), "ann", "right", nil, 1)
		a.verifier.usual = 0
		guess := func(password string) error {
			ctx, hangUp := context.WithTimeout(t.Context(), time.Millisecond)
			defer hangUp()
			_, err := a.Login(ctx, host(1), "ann", "", password)
			return err
		}
		for i := range 100 {
			_ = guess(fmt.Sprint(i))
		}
		if guess("right") == nil {
			t.Error("a hundred and one guesses were answered in a tenth of a second")
		}
	})
}

func (p prover) fill(users int) {
	for i := range users {
		p.verifier.proofs.add(claimOf("stored", fmt.Sprintf("user%d@example.org", i), "right"))
	}
}

func TestTheOldestProofsMakeRoom(t *testing.T) {
	a, _ := provers(t)
	ps := a.verifier.proofs
	ps.most = 10
	for range 100 {
		a.fill(5)
	}
	a.fill(11)
	first, _ := ps.judge(claimOf("stored", "user0@example.org", "right"))
	if first || a.Proofs() != ps.most || len(ps.order) > 2*ps.most {
		t.Errorf("%d proofs, %d in their order; the oldest is there: %v", a.Proofs(), len(ps.order), first)
	}
}

func TestProofsCrossQuicklyAndFloodNoLink(t *testing.T) {
	for _, link := range []struct {
		users, bytesPerSecond int
		roundTrip, within     time.Duration
	}{
		{100_000, 125e6, 80 * time.Millisecond, 2 * time.Second},
		{5_000, 256 << 10, 20 * time.Millisecond, 5 * time.Second},
	} {
		fakeclock.Test(t, func(t *testing.T) {
			a, b := provers(t)
			a.fill(link.users)
			began, longest := time.Now(), time.Duration(0)
			b.hear(a, func(bytes int) {
				queue := time.Duration(bytes) * time.Second / time.Duration(link.bytesPerSecond)
				longest = max(longest, queue)
				time.Sleep(link.roundTrip + queue)
			})
			if b.Proofs() != link.users || time.Since(began) > link.within || longest > 150*time.Millisecond {
				t.Errorf("%+v: %d crossed in %v, with a queue of %v", link, b.Proofs(), time.Since(began), longest)
			}
		})
	}
}
