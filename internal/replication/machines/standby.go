package machines

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A spare that has been turned away stands by, and goes on visiting. Once it is admitted, one visit does all the rest:
//
//  1. It hands over its log, if the operator says so (admission.go). It lists its restrictions and its mail, and sends what the host picks. That changes nothing here.
//  2. It asks whether that is safe: on both disks, if the pair is linked.
//  3. It drops all else that it would tell at a rebuild, and takes the host's accounts.
//
// A visit that breaks off begins again.

var errNotNow = errors.New("the other side can't take it now")

func (r *Machines) visitAsSpare(v visit, asked *protocol.Disk, told *dismissal) error {
	// Its mail might go to the wrong person. The operator needs it in service to take that out.
	if err := r.engine.MayMeet(); err != nil {
		return err
	}
	stands, err := r.engine.UnlessChanged(asked, func(disk replica.LockedDisk) error { return disk.StandBy(&told.host, told.linked) })
	if err != nil || !stands || told.admission == notAdmitted {
		return err
	}
	err = r.handOverAsSpare(v, asked, told)
	if err != nil && !errors.Is(err, errNotNow) {
		r.log.Warn("this machine is admitted, and can't finish its hand-over: trying again", "error", err)
	}
	return err
}

func (r *Machines) handOverAsSpare(v visit, asked *protocol.Disk, told *dismissal) error {
	if err := r.askLeave(v, told); err != nil {
		return err
	}
	keep := told.changes == KeepChanges
	// Even a machine that would not obey the host obeys the operator.
	_, err := r.engine.UnlessChanged(asked, func(disk replica.LockedDisk) error { return disk.Amend((*protocol.Disk).StandBy) })
	if err == nil && r.opts.Accounts != nil {
		err = r.opts.Accounts.WarnPeer(r.ctx, keep)
	}
	if err != nil {
		return err
	}
	r.engine.PassFence()        // no mail may be stored behind the lists that follow
	if asked.Service.Active() { // it has served since it asked
		err = r.askLeave(v, told)
	}
	if err == nil && keep {
		err = r.eachAccount(v, r.store.Dirty, func(v *peer.Visit, a *account) error {
			if err := a.offerRestrictions(v); err != nil {
				return err
			}
			return a.handOverLog(v)
		})
	}
	if err != nil {
		return err
	}
	accounts, offer := r.store.Dirty, (*account).offerLoggedMail
	switch {
	case !asked.MayHaveMoreThan(&told.host):
	case asked.MayOnlyLagBehind(&told.host):
		accounts, offer = r.store.Accounts, (*account).offerDoubtfulMail
	default:
		accounts, offer = r.store.Accounts, (*account).offerAllMail
	}
	err = r.eachAccount(v, accounts, func(v *peer.Visit, a *account) error {
		if err := a.offerRestrictions(v); err != nil { // first, so that no guest who was shut out sees the mail
			return err
		}
		return offer(a, v)
	})
	if err == nil {
		err = v.eachNamed(told.bodiless, r.offerBodies)
	}
	if err != nil {
		return err
	}
	if err := v.Send(codec.Append(nil, &handOver{ends: true})); err != nil {
		return err
	}
	if err := hearYes(v.Visit); err != nil {
		return err
	}
	_, err = r.engine.UnlessChanged(asked, func(disk replica.LockedDisk) error { return r.yield(disk, v, told, accounts) })
	return err
}

// yield has the disk locked, which keeps a meeting from finding it half done.
func (r *Machines) yield(disk replica.LockedDisk, v visit, told *dismissal, accounts func(string) ([]store.Queued, error)) error {
	if err := disk.Amend((*protocol.Disk).FindOld); err != nil {
		return err
	}
	if err := r.eachAccount(v, accounts, func(v *peer.Visit, a *account) error { return a.disown(v, told.changes) }); err != nil {
		return err
	}
	if r.opts.Accounts != nil {
		if err := r.opts.Accounts.TakePeers(r.ctx); err != nil {
			return fmt.Errorf("taking the other side's accounts: %w", err)
		}
	}
	next := protocol.Replaced
	if told.admission == toTakePlace {
		next = protocol.Admitted
	}
	r.log.Warn("the operator has admitted this machine, and it has handed over its mail, locks, legal holds and revocations", "other_changes_dropped", told.changes == DropChanges)
	r.StopTurningAway(v.Remote())
	return disk.Amend(func(d *protocol.Disk) { d.Yield(&told.host, rand.Uint64()|1, next) })
}

func (r *Machines) eachAccount(v visit, list func(string) ([]store.Queued, error), do func(*peer.Visit, *account) error) error {
	return v.eachListed(r.ctx, list, func(v *peer.Visit, q store.Queued) error {
		a := r.acquire(q.Account)
		defer a.release()
		return do(v, a)
	})
}

func hearYes(v *peer.Visit) error {
	if yes, err := hear(v); !yes {
		return cmp.Or(err, errNotNow)
	}
	return nil
}

// enquire sends a hand-over that is answered with a frame, ahead of its yes or no.
func enquire(v *peer.Visit, b handOver) ([]byte, error) {
	if err := v.Send(codec.Append(nil, &b)); err != nil {
		return nil, err
	}
	answer, err := v.Receive()
	if err != nil {
		return nil, err
	}
	return answer, hearYes(v)
}

func (a *account) offerRestrictions(v *peer.Visit) error {
	var left []merge.Change
	return a.offerMail(v, func(in replica.Account) (notes []merge.Change, more bool) {
		if left == nil {
			left = in.Rules.Restrictions()
		}
		n := min(len(left), changesAtOnce)
		notes, left = left[:n], left[n:]
		return notes, len(left) > 0
	})
}

func (a *account) offerLoggedMail(v *peer.Visit) error {
	var through uint64
	return a.offerMail(v, func(in replica.Account) (mail []merge.Change, more bool) {
		mail, through = in.Rules.LoggedMail(max(through, in.Ledger.Stored), changesAtOnce)
		return mail, through < in.Ledger.Own
	})
}

func (a *account) offerAllMail(v *peer.Visit) error { return a.offerStoredMail(v, false) }

// offerDoubtfulMail begins with the log, as a line that the host has not heard of needs no quarantine.
func (a *account) offerDoubtfulMail(v *peer.Visit) error {
	if err := a.offerLoggedMail(v); err != nil {
		return err
	}
	return a.offerStoredMail(v, true)
}

func (a *account) offerStoredMail(v *peer.Visit, doubtful bool) error {
	var next mailbox.ID
	return a.offerMail(v, func(in replica.Account) (mail []merge.Change, more bool) {
		mail, next, more = in.Rules.MailFrom(next, changesAtOnce, doubtful)
		return mail, more
	})
}

// offerMail runs next in step after step, and sends the messages that the host wants of each part.
func (a *account) offerMail(v *peer.Visit, next func(replica.Account) ([]merge.Change, bool)) error {
	for more := true; more; {
		var mail []merge.Change
		if _, err := a.step(func(in replica.Account) { mail, more = next(in) }); err != nil {
			return err
		}
		if len(mail) == 0 {
			continue
		}
		picks, err := enquire(v, handOver{account: a.name, listed: mail})
		if err != nil || len(picks) != len(mail) {
			return cmp.Or(err, codec.ErrMalformed)
		}
		if !slices.Contains(picks, 1) {
			continue
		}
		b := handOver{account: a.name, clock: a.r.engine.ReadClock().Record}
		for i, ch := range mail {
			if picks[i] == 1 {
				b.changes = append(b.changes, ch)
			}
		}
		if err := a.r.sendHandOver(v, b); err != nil {
			return err
		}
		if err := hearYes(v); err != nil {
			return err
		}
	}
	return nil
}

func (a *account) disown(v *peer.Visit, changes Changes) error {
	answer, err := enquire(v, handOver{account: a.name, wantsTree: true})
	if err != nil {
		return err
	}
	var tree handOver
	if err := errors.Join(codec.Decode(answer, &tree), a.r.store.Admit()); err != nil {
		return err
	}
	_, err = a.step(func(in replica.Account) {
		if d := in.Rules.WouldDrop(); changes == DropChanges && d != (merge.Dropped{}) {
			a.r.log.Warn("dropping changes that were made without the pair", "account", a.name,
				"deletions", d.Deletions, "moves", d.Moves, "flags", d.Flags, "folders", d.Folders, "scripts", d.Scripts)
		}
		in.Rules.Disown(tree.changes)
		in.Ledger.ForgetPeerMisses()
	})
	return err
}

// takeFromSpare is the host's end.
func (r *Machines) takeFromSpare(v *peer.Visit, b handOver, admitted admission, began replica.Standing) (sound bool, err error) {
	switch {
	case b.ends && admitted == toTakePlace:
		return !r.engine.WithPeer(), nil
	case b.ends:
		return r.engine.AwaitBothDisks(began) == nil, nil
	case b.isLog:
		return r.inherit(v, b, (*merge.Account).KeepChanges)
	case len(b.changes) > 0:
		return r.inherit(v, b, (*merge.Account).Adopt)
	case len(b.offer) > 0:
		return true, r.takeOffer(v, b.offer)
	}
	answer := make([]byte, len(b.listed))
	r.engine.Nudge(b.account, func(in replica.Account) {
		sound = in.Rules.Health() == merge.Sound
		answer = in.Rules.Picks(b.listed)
		if b.wantsTree {
			answer = codec.Append(nil, &handOver{changes: in.Rules.TreeFacts()})
		}
	})
	return sound, v.Send(answer)
}
