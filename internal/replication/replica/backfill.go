package replica

import (
	"cmp"
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	// maxRipe bounds the accounts that wait to join. Any more are found when the backfill is over.
	maxRipe = 1 << 18
	// The peer is asked about so many at once.
	maxAsked = 1 << 14
	// A long link takes more offers at once: each lasts two round trips, and clients may have pulled most of its bodies already.
	minOffers    = 6
	timePerOffer = 8 * time.Millisecond
)

// backfill sends the bodies that arrived while the peer was away, in the order in which they lie on disk:
// account by account, each would cost a read of its own. An account is ripe once its last has gone,
// and joins once it is ripe on both sides. All of this is only a short cut, and no promise rests on it.
type backfill struct {
	*link
	planned, over chan struct{}
	riper         chan struct{} // closed once all has been offered

	bytes atomic.Int64 // of the backlog, when the backfill began; zero until that is known

	mu   sync.Mutex
	owed map[uint64]owed // by a hash of the account's name
	ripe []turn
}

// owed is an account's backlog when the backfill began, and how much of it has gone.
type owed struct {
	messages, changes, gone int32
	ripe                    bool
}

var nameSeed = maphash.MakeSeed()

func hashOf(account string) uint64 { return maphash.String(nameSeed, account) }

func newBackfill(l *link) *backfill {
	return &backfill{link: l, planned: make(chan struct{}), over: make(chan struct{}), riper: make(chan struct{}, 1)}
}

// run returns when the peer's backfill is over too. Until then a join could pull its bodies out of order,
// or start more than the window allows: only the side that has a backlog knows how large that is.
func (s *backfill) run(j *joins) error {
	if err := s.plan(); err != nil {
		return err
	}
	if s.peerFull {
		if err := s.startDeletions(j); err != nil {
			return err
		}
	}
	both, ctx := errgroup.WithContext(s.ctx)
	both.Go(func() error { return s.harvest(ctx, j) })
	both.Go(func() error {
		defer close(s.riper)
		return s.offerAll(ctx)
	})
	if err := both.Wait(); err != nil {
		return err
	}
	s.mu.Lock()
	s.owed = nil
	s.mu.Unlock()
	close(s.over)
	_, err := s.Calls.Call(s.ctx, []byte{callBackfillOver})
	return err
}

func (s *backfill) plan() error {
	defer close(s.planned)
	s.owed = map[uint64]owed{}
	var bytes int64
	defer func() { s.bytes.Store(bytes) }()
	return each(s.ctx, s.r.store.Dirty, func(q store.Queued) error {
		if bytes += q.Bytes; q.Messages > 0 {
			s.owed[hashOf(q.Account)] = owed{messages: int32(q.Messages), changes: int32(q.Changes)}
		}
		return nil
	})
}

// startDeletions joins the accounts that may make room on a full peer. Those with new mail too
// keep their place in the window until the link ends, so each link tries another order.
func (s *backfill) startDeletions(j *joins) error {
	var turns []turn
	err := each(s.ctx, s.r.store.Dirty, func(q store.Queued) error {
		if q.Changes > q.Messages && len(turns) < maxRipe {
			turns = append(turns, turn{q.Account, q.Changes})
		}
		return nil
	})
	rand.Shuffle(len(turns), func(a, b int) { turns[a], turns[b] = turns[b], turns[a] })
	for i := 0; err == nil && i < len(turns); i++ {
		err = j.start(turns[i])
	}
	return err
}

func (s *backfill) offerAll(ctx context.Context) error {
	offers, ctx := errgroup.WithContext(ctx)
	offers.SetLimit(min(minOffers+int(s.roundTrip/timePerOffer), bodysync.MaxOffers))
	for last := (store.Unsent{}); ctx.Err() == nil; {
		page, err := s.r.store.Unsent(last)
		if err != nil || len(page) == 0 {
			return cmp.Or(offers.Wait(), err)
		}
		offers.Go(func() error {
			if err := s.offer(ctx, page); err != nil {
				return err
			}
			for _, account := range s.noteGone(page) {
				s.follow(account)
			}
			return s.r.store.Sent(page)
		})
		last = page[len(page)-1]
	}
	return cmp.Or(offers.Wait(), s.ctx.Err())
}

func (s *backfill) offer(ctx context.Context, page []store.Unsent) error {
	var ids, doubtful []mailbox.ContentID
	where := make(map[mailbox.ContentID]segment.Location, len(page))
	s.mu.Lock()
	for _, u := range page {
		switch owed := s.owed[hashOf(u.Account)]; {
		case owed.messages == 0: // it has joined on an earlier link
		case owed.changes > owed.messages: // one of the other changes may have deleted it
			doubtful = append(doubtful, u.Content)
		default:
			ids = append(ids, u.Content)
		}
		where[u.Content] = u.At
	}
	s.mu.Unlock()
	used, err := s.r.opts.Bodies.InUse(doubtful)
	if ids = append(ids, used...); err != nil || len(ids) == 0 {
		return err
	}
	at := make([]segment.Location, len(ids))
	for i, id := range ids {
		at[i] = where[id]
	}
	return s.carrier.Offer(ctx, ids, at)
}

// noteGone ripens accounts, and returns those of which another chunk has gone.
func (s *backfill) noteGone(page []store.Unsent) (chunks []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range page {
		hash := hashOf(u.Account)
		owed := s.owed[hash]
		if owed.messages == 0 || owed.ripe {
			continue
		}
		owed.gone++
		if owed.ripe = u.Nth >= int64(owed.messages); owed.ripe && len(s.ripe) < maxRipe {
			s.ripe = append(s.ripe, turn{u.Account, int64(owed.changes)})
		} else if owed.gone%protocol.ChunkChanges == 0 {
			chunks = append(chunks, u.Account)
		}
		s.owed[hash] = owed
	}
	select {
	case s.riper <- struct{}{}:
	default:
	}
	return chunks
}

// follow sends a chunk of an account's changes. They travel in order, so the largest account would finish long after the backfill.
func (s *backfill) follow(name string) {
	a := s.r.acquire(name)
	defer a.release()
	_, _ = a.step(func(now *state) { // fails only if the server is stopping
		if now.link == s.link {
			a.Allow()
		}
	})
}

// harvest joins the ripe accounts: the large first, and the rest in order of name, which is the order of their records.
// The backfill doesn't wait for it. The further it falls behind, the more neighbours it finds, and the faster it goes.
func (s *backfill) harvest(ctx context.Context, j *joins) error {
	size := func(t turn) int64 { return max(t.changes, protocol.ChunkChanges) }
	for range s.riper {
		s.mu.Lock()
		all := s.ripe
		s.ripe = nil
		s.mu.Unlock()
		slices.SortFunc(all, func(a, b turn) int {
			return cmp.Or(cmp.Compare(size(b), size(a)), strings.Compare(a.account, b.account))
		})
		for some := range slices.Chunk(all, maxAsked) {
			if err := s.startIfRipe(ctx, j, some); err != nil {
				return err
			}
		}
	}
	return nil
}

// startIfRipe starts those of the accounts that are ripe on the peer too. The peer will start the others.
func (s *backfill) startIfRipe(ctx context.Context, j *joins, turns []turn) error {
	request := []byte{callRipe}
	for _, t := range turns {
		request = append(append(request, t.account...), 0)
	}
	ripe, err := s.Calls.Call(ctx, request)
	for i := 0; err == nil && i < min(len(ripe), len(turns)); i++ {
		if ripe[i] != 0 {
			err = j.start(turns[i])
		}
	}
	return err
}

// answerRipe returns a byte for each name, which is 1 unless we still have bodies of that account to send.
func (s *backfill) answerRipe(ctx context.Context, names []byte) (ripe []byte, err error) {
	if err := await(ctx, s.planned); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for name := range strings.FieldsFuncSeq(string(names), func(r rune) bool { return r == 0 }) {
		if owed := s.owed[hashOf(name)]; owed.messages == 0 || owed.ripe {
			ripe = append(ripe, 1)
		} else {
			ripe = append(ripe, 0)
		}
	}
	return ripe, nil
}

func await(ctx context.Context, closed <-chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
