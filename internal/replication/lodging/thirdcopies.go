package lodging

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/standin"
)

// A COPY or a MOVE may lodge a body that is on both disks already, in case the peer deletes that mail meanwhile and doesn't keep it.
// New mail has no other second copy, and comes first. So such third copies get only a share of the room that the keeper has left.

// Third copies take up to so small a part of that, for all accounts and for one.
const partForAll, partForOne = 3, 8

// passedLasts is too short for the peer to hear of a deletion, and collect its body.
const passedLasts = time.Second

// thirdCopies rations those of one stream. Only its packer uses it.
type thirdCopies struct {
	spent     int64
	byAccount map[string]*accountsCopies
	// passed has those that were lately left out, as a body may have a million copies.
	passed      map[mailbox.ContentID]bool
	passedSince time.Time
}

type accountsCopies struct {
	spent   int64
	deleted merge.UnheardDeletions
}

// leavesOut reports whether a body that an account's lines use is a third copy for which there is no room.
func (t *thirdCopies) leavesOut(w *writer, account string, id mailbox.ContentID) bool {
	if time.Since(t.passedSince) > passedLasts {
		t.passed, t.passedSince = map[mailbox.ContentID]bool{}, time.Now()
	}
	if t.passed[id] {
		return true
	}
	if t.byAccount[account] == nil {
		t.byAccount[account] = &accountsCopies{}
	}
	its := t.byAccount[account]
	pin, isHere := w.l.opts.Bodies.Pin(id)
	defer pin.Release()
	if !isHere || !w.l.side.PeerKeeps(account, id, &its.deleted) {
		return false
	}
	size, room := pin.Size(), w.room.Load()
	if t.spent+size > room/partForAll || its.spent+size > room/partForOne {
		t.passed[id] = true
		return true
	}
	t.spent, its.spent = t.spent+size, its.spent+size
	return false
}

// gauge notes how much room the keeper has left.
func (w *writer) gauge() error {
	ctx, cancel := context.WithTimeout(w.l.ctx, callPatience)
	defer cancel()
	room, err := standin.RoomOf(ctx, w.Keeper)
	if err == nil {
		w.room.Store(room)
	}
	return err
}
