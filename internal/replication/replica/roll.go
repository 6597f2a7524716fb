package replica

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Pages of a roll cross one at a time, and grow while the link takes them promptly. So on a narrow one they hold up no heartbeat.
const (
	firstRollPage   = 2 << 10 // hashes, of about two bytes
	largestRollPage = 32 << 10
	promptRollPage  = 50 * time.Millisecond // beyond two round trips
)

// readQueue comes before the catch-up's other reads. Until it ends, the peer's clients wait for our disk even in accounts that haven't changed.
func (l *link) readQueue(d *protocol.Disk) error {
	queue := new(protocol.Queue)
	err := Each(l.ctx, l.r.store.Dirty, func(q store.Queued) error {
		queue.Add(q.Account)
		return nil
	})
	if err == nil {
		roll := l.r.side.KnowQueue(l.id, l.r.now(), d, queue)
		l.workers.Go(func() { l.callRoll(roll) })
	}
	return err
}

func (l *link) callRoll(roll *protocol.RollCall) {
	for size := firstRollPage; ; {
		page, began := roll.Next(size), time.Now()
		if page == nil {
			return
		}
		if _, err := l.Calls.Call(l.ctx, codec.Append([]byte{callRoll}, page)); err != nil {
			return // the rest of the accounts have the usual election
		}
		if time.Since(began) < 2*l.roundTrip+promptRollPage {
			size = min(4*size, largestRollPage)
		}
	}
}

// hearRoll waits for what the peer's last disk had lodged, as any election would.
func (l *link) hearRoll(ctx context.Context, request []byte) error {
	var page protocol.RollPage
	if err := codec.Decode(request, &page); err != nil {
		return err
	}
	if err := await(ctx, l.lodged.held); err != nil {
		return err
	}
	err := l.r.side.HearRoll(l.id, l.r.now(), new(l.r.store.Disk()), &page)
	if page.Last() {
		select {
		case l.rollHeard <- struct{}{}:
		default:
		}
	}
	return err
}

// awaitRoll comes before the catch-up's first bids, as only those that follow the peer's roll can take the lead.
func (l *link) awaitRoll(d *protocol.Disk) {
	if !d.PeerProtocol15 || !d.Refilled() || d.SelfSufficient() && l.r.store.Queue().Accounts == 0 {
		return
	}
	late := time.NewTimer(l.r.timing.Wait)
	defer late.Stop()
	select {
	case <-l.rollHeard:
	case <-late.C:
	case <-l.Done():
	}
}
