package replica

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/memory"
)

// The peer holds a snapshot in memory until it has installed it. So the sound side bounds the messages of those that are under way,
// whatever has started their accounts' joins. Each degree of haste has room of its own, so none queues behind a lower one.
var snapshotRoom = [protocol.Hastes]int64{protocol.InTurn: 256 << 10, protocol.InUse: 64 << 10, protocol.Awaited: 128 << 10}

// A large account takes far more than its share of that room, so the receiver bounds the bytes too. Each takes
// installCost in memory by the time that it is installed. An account that doesn't fit goes through the log.
const (
	installCost  = 10
	memoryShare  = 4 // all may take a quarter of the machine's
	mostGathered = 256 << 20
	// An account may have this part of the bytes whatever the others hold, so that a large one pushes out no small ones.
	sureShare = 16
)

// snapshots is a server's share in rebuilds.
type snapshots struct {
	room     [protocol.Hastes]*semaphore.Weighted
	size     [protocol.Hastes]int64               // of the room
	large    [protocol.Hastes]*semaphore.Weighted // one at a time
	crossed  atomic.Int64                         // extracts, either way
	gathered atomic.Int64                         // bytes, by all accounts
	budget   int64                                // for those
}

func newSnapshots(total int64) *snapshots {
	s := new(snapshots)
	s.budget = min(total/memoryShare/installCost, mostGathered)
	for haste, messages := range snapshotRoom {
		s.size[haste] = memory.Fit(messages)
		s.room[haste], s.large[haste] = semaphore.NewWeighted(s.size[haste]), semaphore.NewWeighted(1)
	}
	return s
}

// maxGathered is protocol.Setting's, for an account that holds so many bytes.
func (s *snapshots) maxGathered(own int64) int64 {
	return max(s.budget-s.gathered.Load()+own, s.budget/sureShare)
}

// supply is what an account holds for its snapshot. Its lock guards that.
type supply struct {
	request  *roomRequest
	frozen   *ledger.Ledger
	thaw     func()
	gathered int64 // its share of snapshots.gathered
}

// roomRequest waits for room, and holds it until it is cancelled.
type roomRequest struct {
	haste   protocol.Haste
	granted atomic.Bool
	cancel  context.CancelFunc
}

func (s *supply) hasRoom() bool { return s.request != nil && s.request.granted.Load() }

func (s *supply) giveUpRoom() {
	if s.request != nil {
		s.request.cancel()
		s.request = nil
	}
}

func (s *supply) unfreeze() {
	if s.frozen != nil {
		s.thaw()
		s.frozen, s.thaw = nil, nil
	}
}

// endSnapshot is for an account that will have no further step, or has forgotten its session.
func (a *account) endSnapshot() {
	a.supply.giveUpRoom()
	a.supply.unfreeze()
	a.noteGathered(0)
}

func (a *account) noteGathered(bytes int64) {
	if bytes != a.supply.gathered {
		a.r.snapshots.gathered.Add(bytes - a.supply.gathered)
		a.supply.gathered = bytes
	}
}

// tendSnapshot follows the commit of each step.
func (a *account) tendSnapshot() {
	a.noteGathered(a.rounds.Gathered())
	s := &a.supply
	switch messages, haste, needs := a.rounds.NeedsRoom(); {
	case !needs:
		s.giveUpRoom()
	case s.request == nil, haste > s.request.haste && !s.hasRoom():
		s.giveUpRoom()
		s.request = a.requestRoom(messages, haste)
	}
	switch {
	case !a.rounds.SendsSnapshot():
		s.unfreeze()
	case s.frozen == nil:
		kv, release := a.kv.Snapshot()
		s.frozen, s.thaw = ledger.Open(kv, 0), release
	}
}

func (a *account) reportRefusal(e protocol.Events) {
	a.r.log.Warn("can't take an account's records in bulk: rebuilding it message by message, which takes longer", "account", a.name, "err", e.Refusal)
}

func (a *account) requestRoom(messages int64, haste protocol.Haste) *roomRequest {
	ctx, cancel := context.WithCancel(a.r.ctx)
	request := &roomRequest{haste: haste, cancel: cancel}
	a.retain()
	a.r.workers.Go(func() {
		defer a.release()
		a.r.snapshots.holdRoom(ctx, messages, haste, func() {
			request.granted.Store(true)
			_ = a.longStep() // the server is stopping, or the account is set aside
		})
	})
	return request
}

// holdRoom waits for some, calls granted, and keeps the room until ctx ends.
func (s *snapshots) holdRoom(ctx context.Context, messages int64, haste protocol.Haste, granted func()) {
	room, share := s.room[haste], min(messages, s.size[haste]*3/4)
	// Large ones queue apart, and leave some room, so that the others can pass.
	if share > s.size[haste]/4 {
		if s.large[haste].Acquire(ctx, 1) != nil {
			return
		}
		defer s.large[haste].Release(1)
	}
	if room.Acquire(ctx, share) != nil {
		return
	}
	defer room.Release(share)
	granted()
	<-ctx.Done()
}

// longStep is a step of an account's long work. That of a rebuild takes its turn with the catch-up, even if a delivery has set it off.
func (a *account) longStep() error {
	a.mu.Lock()
	background := a.rounds != nil && a.rounds.ResuppliesUnwatched()
	a.mu.Unlock()
	if l := a.r.state.Load().link; background && l != nil {
		defer l.takeTurn(a, nil)()
	}
	_, err := a.step(func(*state) { a.rounds.Brief = false })
	return err
}

// endSnapshots comes after the last step, and before the store is closed.
func (r *Replica) endSnapshots() {
	r.eachInUse(func(a *account) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.endSnapshot()
	})
}

// allAccounts lists them for a rebuild, each with the changes that it will send. A snapshot has none, as its room bounds it instead.
func (l *link) allAccounts(after string) ([]store.Queued, error) {
	page, err := l.r.store.Accounts(after)
	if !l.r.state.Load().self.Fill.Unfilled() {
		for i := range page {
			page[i].Changes = 0
		}
	}
	return page, err
}

// backlogRank lets the rest of the backlog pass a long snapshot.
func backlogRank(m *protocol.Message) int {
	if m.Extract != nil && (m.Closing == nil || m.Closing.Messages > protocol.SmallSnapshot) {
		return 1
	}
	return 0
}
