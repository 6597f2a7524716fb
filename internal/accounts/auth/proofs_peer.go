package auth

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	fewestAtOnce, mostAtOnce = 32, 16384 // proofs in an answer
	longestQueue             = 40 * time.Millisecond
)

// A Bookmark says how far a side has read its peer's proofs. The zero Bookmark is before them all.
type Bookmark struct{ Run, Serial uint64 }

func newRun() uint64 { return rand.Uint64() | 1 }

// ProofQuestion asks for the proofs that have been made or prolonged since a bookmark.
type ProofQuestion struct {
	Asker uint64 // its run, so that it is not told what it has said itself
	After Bookmark
	Most  int
}

// ProofNews answers it.
type ProofNews struct {
	Proofs []SharedProof
	Next   Bookmark
	More   bool
}

// SharedProof is a proof as it crosses the link.
type SharedProof struct {
	User    string     `json:"u"`
	Account string     `json:"a,omitempty"`
	Origin  netip.Addr `json:"o"`
	Seal    []byte     `json:"s"` // the stored hash's digest, the salt and the MAC
	Left    int64      `json:"l"` // in milliseconds, as the sides' clocks may differ
}

// TellProofs answers the peer. If that has read them all, it waits for the next.
func (a *Accounts) TellProofs(ctx context.Context, q ProofQuestion) (ProofNews, error) {
	ps := a.verifier.proofs
	if q.After.Run != ps.run {
		q.After = Bookmark{Run: ps.run}
	} else if err := ps.awaitNews(ctx, q.After.Serial); err != nil {
		return ProofNews{}, err
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	news := ProofNews{Next: Bookmark{ps.run, ps.serial}}
	first, _ := slices.BinarySearchFunc(ps.order, q.After.Serial+1, func(p *proof, serial uint64) int { return cmp.Compare(p.serial, serial) })
	for _, p := range ps.order[first:] {
		if p.private || p.heard == q.Asker || ps.outdated(p) {
			continue
		}
		if len(news.Proofs) >= min(q.Most, mostAtOnce) {
			news.Next.Serial, news.More = p.serial-1, true
			break
		}
		seal := slices.Concat(p.stored[:], p.salt[:], p.mac[:])
		news.Proofs = append(news.Proofs, SharedProof{p.user, p.account, p.origin, seal, time.Until(p.ends).Milliseconds()})
	}
	return news, nil
}

func (ps *proofs) awaitNews(ctx context.Context, read uint64) error {
	ps.mu.Lock()
	if ps.news == nil {
		ps.news = make(chan struct{})
	}
	news, latest := ps.news, ps.serial
	ps.mu.Unlock()
	if read == latest {
		select {
		case <-news:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// A ProofReader takes the peer's proofs. It is for one goroutine.
type ProofReader struct {
	proofs   *proofs
	ask      func(context.Context, ProofQuestion) (ProofNews, error)
	next     ProofQuestion
	quickest time.Duration // of the answers, which is about the link's round trip
}

// ReadProofs takes the way to the peer's TellProofs.
func (a *Accounts) ReadProofs(ask func(context.Context, ProofQuestion) (ProofNews, error)) *ProofReader {
	ps := a.verifier.proofs
	return &ProofReader{proofs: ps, ask: ask, next: ProofQuestion{Asker: ps.run, Most: fewestAtOnce}, quickest: math.MaxInt64}
}

// Read asks once, and reports whether the peer has more. The bookmark outlasts a link, so one that flaps repeats nothing.
func (r *ProofReader) Read(ctx context.Context) (more bool, _ error) {
	began := time.Now()
	news, err := r.ask(ctx, r.next)
	if err != nil {
		return false, err
	}
	// No window paces the link's calls, so an answer grows only while it builds no long queue ahead of mail and heartbeats.
	took := time.Since(began)
	r.quickest = min(r.quickest, took)
	if news.More && took < r.quickest+longestQueue {
		r.next.Most = min(2*r.next.Most, mostAtOnce)
	} else {
		r.next.Most = max(r.next.Most/2, fewestAtOnce)
	}
	r.next.After = news.Next
	r.proofs.learn(news)
	return news.More, nil
}

// learn keeps none for longer than this side keeps its own.
func (ps *proofs) learn(news ProofNews) {
	now := time.Now()
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, shared := range news.Proofs {
		if len(shared.Seal) != digestSize+saltSize+macSize {
			continue
		}
		p := &proof{
			whose: whose{shared.User, shared.Origin, [digestSize]byte(shared.Seal)}, account: shared.Account,
			salt: [saltSize]byte(shared.Seal[digestSize:]), mac: [macSize]byte(shared.Seal[digestSize+saltSize:]),
			ends: now.Add(min(time.Duration(shared.Left)*time.Millisecond, ps.keep)), heard: news.Next.Run,
		}
		if ours := ps.current[p.whose]; ours == nil || ours.ends.Before(p.ends) {
			ps.put(p)
		}
	}
}
