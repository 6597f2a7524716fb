package replica

import (
	"context"
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Whether this machine is in service. A meeting decides that too, so it is here. What one that isn't hands over is in package machines.

const replacedAdvice = "this machine has been replaced by another: deferring deliveries, answering no IMAP, and handing over the mail that only it has. " +
	"Switch it off when `twinbox status` says so, or see `twinbox reinstate`"

const standByAdvice = "the other side does not take this machine for its peer: deferring deliveries, and answering no IMAP. " +
	"Switch it off, or see `twinbox admit` on the other side"

// Accounts is what a meeting needs of a lone pair's account files.
type Accounts interface {
	// Unshared reports whether an account command has been run here since the last link.
	Unshared() bool
	// Compared reports whether this machine has ever had a link. That is known without the witness.
	Compared() bool
}

// MachineName is how operators know a running machine. It changes at each start, as a clone shares all else with its original.
func MachineName(d *protocol.Disk) string { return fmt.Sprintf("%08x", d.Position().Epoch>>32) }

// nextLink waits for a connection to the peer. A replaced machine looks for none, or it might get in before its successor.
func (r *Replica) nextLink() (*peer.Link, error) {
	for {
		if err := r.awaitRetired(r.ctx, false); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(r.ctx)
		go func() {
			_ = r.awaitRetired(ctx, true) // either way the search is over
			cancel()
		}()
		conn, err := r.opts.Peer.Next(ctx)
		if cancel(); !errors.Is(err, context.Canceled) {
			return conn, err
		}
	}
}

func (r *Replica) awaitRetired(ctx context.Context, retired bool) error {
	for s := r.state.Load(); s.retired() != retired; s = r.state.Load() {
		if err := await(ctx, s.replaced); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Replaced reports whether this machine has been told that it has a successor.
func (r *Replica) Replaced() bool { return r.state.Load().retired() }

func (s *state) retired() bool { return s.service.Former() }

// retire needs diskMu.
func (r *Replica) retire(other *protocol.Disk) error {
	was := r.store.Disk()
	now := was
	now.Retire(other)
	if was.Service == protocol.Replaced && now.Late == was.Late {
		return nil
	}
	r.log.Error(replacedAdvice)
	return r.amendDisk(func(d *protocol.Disk) { d.Retire(other) })
}

// OutOfService reports whether this machine stands by, or has been replaced.
func (r *Replica) OutOfService() bool { return !r.state.Load().service.Active() }

// introduction returns the disk's record as the other side is to see it.
func (r *Replica) introduction() protocol.Disk {
	d := r.store.Introduced()
	d.Commanded = r.opts.Accounts != nil && r.opts.Accounts.Unshared()
	d.OnceLinked = d.Commanded && r.opts.Accounts.Compared()
	return d
}

// noteUse is called in the step that serves a client, so that the note is as durable as what the client did.
func (r *Replica) noteUse(need protocol.Need) {
	if need != protocol.ToLearn && !r.withPeer() {
		r.store.NoteUse()
	}
}

// standBy needs diskMu.
func (r *Replica) standBy(host *protocol.Disk, hostIsLinked bool) error {
	r.lastRebuff.Store(&rebuff{r.now(), protocol.ErrRefused})
	d := r.introduction()
	if !d.MustStandBy(host, hostIsLinked) {
		return nil
	}
	r.log.Error(standByAdvice, "machine", MachineName(&d))
	return r.amendDisk((*protocol.Disk).StandBy)
}

// rebuff is a time that the other side has turned this machine away.
type rebuff struct {
	at  protocol.Moment
	why error
}

// rebuffed returns why the other side gives this machine no link, if it is there and has just said so.
func (r *Replica) rebuffed() error {
	if last := r.lastRebuff.Load(); last != nil && r.now()-last.at < 2*r.timing.Lease {
		return last.why
	}
	return nil
}

// Introduction returns the disk's record as the other side is to see it.
func (r Inside) Introduction() protocol.Disk { return r.introduction() }

// WithPeer reports whether the link of the last meeting is still there.
func (r Inside) WithPeer() bool { return r.withPeer() }

// MayMeet is Options.MayMeet. Status gives a refusal as the reason that there is no link.
func (r Inside) MayMeet() error {
	err := r.mayMeet(r.ctx)
	if err != nil {
		r.lastRebuff.Store(&rebuff{r.now(), err})
	}
	return err
}

// UpdateDisk changes the disk's record.
func (r Inside) UpdateDisk(change func(*protocol.Disk)) error {
	r.diskMu.Lock()
	defer r.diskMu.Unlock()
	return r.amendDisk(change)
}

// PassFence returns once no step is still working from an earlier Standing.
func (r Inside) PassFence() { r.passFence() }

// UnlessChanged runs heed, if what the other side was asked about still holds.
func (r Inside) UnlessChanged(asked *protocol.Disk, heed func(LockedDisk) error) (stands bool, _ error) {
	r.diskMu.Lock()
	defer r.diskMu.Unlock()
	now := r.store.Disk()
	if now.Machine != asked.Machine || now.Birth != asked.Birth || r.withPeer() {
		return false, nil
	}
	return true, heed(LockedDisk{r.Replica})
}

// LockedDisk is the disk's record for the length of a call in which no meeting, and no operator, can change it.
type LockedDisk struct{ r *Replica }

// Amend changes it.
func (d LockedDisk) Amend(change func(*protocol.Disk)) error { return d.r.amendDisk(change) }

// Retire takes this machine out of service, as it has been replaced.
func (d LockedDisk) Retire(host *protocol.Disk) error { return d.r.retire(host) }

// StandBy takes it out of service, if it must obey a host that has turned it away.
func (d LockedDisk) StandBy(host *protocol.Disk, hostIsLinked bool) error {
	return d.r.standBy(host, hostIsLinked)
}

// PeerAnswersAgain waits until the peer has answered a heartbeat that has yet to be sent, or there is no link.
func (r Inside) PeerAnswersAgain() bool {
	l, since := r.state.Load().link, r.now()
	for l != nil && sleep.For(l.ctx, r.timing.Glance()) {
		if protocol.Moment(l.answered.Load()) > since {
			return true
		}
	}
	return false
}
