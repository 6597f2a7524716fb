package machines

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/waits"
)

// A side that has no link may be a machine that was replaced, or a spare, while the other side is linked to somebody else.
// So it visits the other side, and sends its disk's record. The answer is empty, or a dismissal. What follows
// that is in replaced.go and standby.go.

// dismissal tells a machine that it is out of service, and what the pair wants of it.
type dismissal struct {
	host      protocol.Disk
	reception protocol.Reception
	linked    bool      // the host is
	admission admission // of one that is to stand by
	changes   Changes   // likewise
	bodiless  []string  // the accounts in which the host lacks bodies, however long ago it confirmed them
	held      []string  // those that it has under a legal hold
	wantsBins bool      // only 1.2.0 reads it
	forks     bool      // the host takes a visit in branches
	// weighsAgreed asks a spare for its records too, as it has met a peer other than the host, and what they agreed is in no log.
	weighsAgreed bool
}

func (d *dismissal) Code(c *codec.Coder) {
	codec.Nested(c, 1, &d.host)
	codec.Strings(c, 2, &d.bodiless)
	codec.Int(c, 3, &d.reception)
	codec.Bool(c, 4, &d.linked)
	codec.Int(c, 5, &d.admission)
	codec.Strings(c, 20, &d.held)
	codec.Bool(c, 21, &d.wantsBins)
	codec.Int(c, 203, &d.changes)
	codec.Bool(c, 204, &d.forks)
	codec.Bool(c, 205, &d.weighsAgreed)
}

func say(v *peer.Visit, yes bool) error {
	if yes {
		return v.Send([]byte{1})
	}
	return v.Send(nil)
}

func hear(v *peer.Visit) (yes bool, err error) {
	frame, err := v.Receive()
	return len(frame) > 0, err
}

// keepVisiting begins at once and is frequent, so that a machine is told within the lease that it waits before it serves alone.
func (r *Machines) keepVisiting() {
	var visited time.Time // as a replaced machine. It asks again now and then, as the pair may have lost mail since.
	for ok := true; ok; ok = sleep.For(r.ctx, r.opts.Lease/2) {
		s, q := r.engine.Standing(), r.store.Queue()
		rest := 2 * r.opts.Lease
		if r.handedOver.Load() {
			rest = askLeases * r.opts.Lease
		}
		idle := s.Replaced && s.Late == 0 && q.Changes+q.Messages == 0
		if r.engine.WithPeer() || idle && time.Since(visited) < rest {
			continue
		}
		if err := r.visit(); err != nil {
			r.log.Debug("visiting the other side", "error", err) // the search for a link reports the same trouble
		} else if r.engine.Standing().Replaced {
			visited = time.Now()
		}
	}
}

func (r *Machines) visit() error {
	defer r.receipt.CompareAndSwap(r.receipt.Load(), nil) // unless this visit brings another
	v, err := r.opts.Peer.Visit(r.ctx)
	if err != nil {
		return err
	}
	defer v.Close()
	r.engine.FileSlips() // or the lists that follow would lack their mail
	asked := r.introduce()
	if err := v.Send(codec.Append(nil, &asked)); err != nil {
		return err
	}
	answer, err := v.Receive()
	if err != nil {
		return err
	}
	if len(answer) == 0 {
		return nil
	}
	var told dismissal
	if codec.Decode(answer, &told) != nil || len(told.host.Epochs) == 0 {
		return codec.ErrMalformed
	}
	forked, end, err := fork(v, &told)
	if err != nil {
		return err
	}
	defer end()
	if told.reception == protocol.StandBy {
		return r.visitAsSpare(forked, &asked, &told)
	}
	return r.visitAsReplaced(forked, &asked, &told)
}

// host answers a visit.
func (r *Machines) host(v *peer.Visit) {
	if !r.engine.Enlist() {
		return
	}
	defer r.engine.Done()
	defer context.AfterFunc(r.ctx, v.Close)()
	var visitor protocol.Disk
	frame, err := v.Receive()
	if err != nil || codec.Decode(frame, &visitor) != nil || len(visitor.Epochs) == 0 {
		return
	}
	began := r.engine.Standing()
	told, err := r.receiveVisitor(&visitor, v.Remote())
	switch {
	case err != nil:
	case told.reception == protocol.NoObjection:
		_ = say(v, false) // it will ask again
	case v.Send(codec.Append(nil, &told)) != nil:
	case told.reception == protocol.Dismissed:
		if visitor.Service != protocol.Replaced {
			r.log.Warn("a machine that has been replaced is running again: told it so, and taking over the mail that only it has")
		}
		r.takeHandOvers(v, func(v *peer.Visit, b handOver) (bool, error) { return r.takeFromReplaced(v, b, &visitor, &told, began) })
	case told.admission != notAdmitted:
		var count reckoning
		counting := waits.NewLock()
		r.takeHandOvers(v, func(v *peer.Visit, b handOver) (bool, error) {
			r.turnAway(&visitor, v.Remote()) // it is still there, however long this takes
			if len(b.weighed) > 0 || b.asksLeave {
				counting.Lock()
				defer counting.Unlock()
				return r.reckon(&count, b, &visitor, told.changes), nil
			}
			return r.takeFromSpare(v, b, told.admission, began)
		})
	}
}

func (r *Machines) receiveVisitor(visitor *protocol.Disk, from peer.Remote) (told dismissal, err error) {
	if err := r.takeWord(visitor); err != nil {
		return told, err
	}
	told.host = r.store.Disk()
	if told.host.Receive(visitor, false) != protocol.Dismissed && !told.host.HasMet(visitor) {
		told.linked = r.engine.PeerAnswersAgain()
		told.host = r.store.Disk()
	}
	told.reception = told.host.Receive(visitor, told.linked)
	if told.reception != protocol.StandBy {
		r.StopTurningAway(from)
	} else {
		told.admission = r.turnAway(visitor, from)
		if told.admission != notAdmitted {
			r.stateTerms(visitor, &told)
		}
		if told.linked && !told.host.HasKnocked(visitor) && !told.host.HasMet(visitor) {
			err = r.engine.UpdateDisk(func(d *protocol.Disk) { d.NoteKnock(visitor) })
		}
	}
	if err == nil && (told.reception == protocol.Dismissed || told.admission != notAdmitted) {
		told.forks = true
		told.bodiless, err = r.bodiless()
	}
	if err == nil && told.reception == protocol.Dismissed {
		told.wantsBins = true
		told.held, err = r.opts.Bins.HeldAccounts()
	}
	return told, err
}

// takeHandOvers answers each with whether it was taken, until the visit ends.
func (r *Machines) takeHandOvers(v *peer.Visit, take func(*peer.Visit, handOver) (bool, error)) {
	var told atomic.Bool // of the first failure, which ends all branches
	serve := func(v *peer.Visit) (forks bool) {
		forks, err := takeInTurn(v, take)
		if err != nil && !errors.Is(err, context.Canceled) && !told.Swap(true) {
			r.log.Warn("can't take over another machine's mail now; it will try again", "error", err)
		}
		return forks
	}
	if serve(v) {
		takeBranches(v, func(branch *peer.Visit) { serve(branch) })
	}
}

// takeInTurn returns when the visit ends or forks. Its error is that of a hand-over.
func takeInTurn(v *peer.Visit, take func(*peer.Visit, handOver) (bool, error)) (forks bool, _ error) {
	for {
		frame, err := v.Receive()
		if err != nil {
			return false, nil
		}
		var b handOver
		if codec.Decode(frame, &b) != nil || strings.ContainsRune(b.account, 0) {
			return false, codec.ErrMalformed
		}
		if b.forks {
			return true, nil
		}
		taken, err := take(v, b)
		if err != nil || say(v, taken) != nil {
			return false, err
		}
	}
}
