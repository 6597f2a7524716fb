package machines

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/amount"
)

// What becomes of a spare's changes, other than its mail and its restrictions. The rules are in merge's spare_changes.go.

// Changes is the operator's word on them.
type Changes uint8

// The choices.
const (
	DropChanges   Changes = iota // as 1.2.0 does
	KeepChanges                  // its log and its account commands are taken over
	RefuseChanges                // it is admitted only if it has none
)

var (
	errSpareIsOld    = errors.New("that machine runs 1.2.0, which can neither count nor hand over its changes: upgrade it, or add --drop-changes")
	errSpareIsSilent = errors.New("that machine has not said what it has changed, so it is not admitted: see its log, and try again")
)

// terms are those of one admission.
type terms struct {
	changes Changes
	verdict chan error    // has room for the first
	busy    chan struct{} // the count has got further
	counted int           // the most parts that one visit has brought
}

// noteCounted keeps Admit waiting for a long count, but not for one that begins again and again.
func (t *terms) noteCounted(parts int) {
	if parts > t.counted {
		t.counted = parts
		select {
		case t.busy <- struct{}{}:
		default:
		}
	}
}

// Admit is AdmitMachine on some terms. Unless they drop its changes, it waits until the machine has met them.
func (r *Machines) Admit(ctx context.Context, machine string, changes Changes) error {
	t := terms{changes: changes, verdict: make(chan error, 1), busy: make(chan struct{}, 1)}
	var visits bool // or else it has only lodged with a stand-in
	r.withRefusal(machine, func(m *refusal) { m.terms, visits = t, true })
	if !visits && changes == KeepChanges && r.opts.StandIns.Admit(machine, lodging.TrustAll) {
		return nil
	} else if !visits && changes != DropChanges {
		return ErrNotRefused
	}
	if err := r.AdmitMachine(machine); err != nil || changes == DropChanges {
		return err
	}
	for waits := true; waits; {
		select {
		case err := <-t.verdict:
			return err
		case <-t.busy:
		case <-ctx.Done():
			waits = false
		case <-time.After(4 * refusedLeases * r.opts.Lease):
			waits = false
		}
	}
	r.judgeSpare(machine, errSpareIsSilent)
	return errSpareIsSilent
}

func (r *Machines) withRefusal(machine string, do func(*refusal)) {
	all, unlock := r.lockRefusals()
	defer unlock()
	for _, m := range all {
		if m.Machine == machine {
			do(m)
		}
	}
}

// judgeSpare answers Admit. An error ends the admission.
func (r *Machines) judgeSpare(machine string, err error) {
	r.withRefusal(machine, func(m *refusal) {
		if err != nil {
			m.Admitted, m.admission = false, notAdmitted
		}
		select {
		case m.terms.verdict <- err:
		default:
		}
	})
}

// stateTerms completes what an admitted spare is told.
func (r *Machines) stateTerms(spare *protocol.Disk, told *dismissal) {
	machine := replica.MachineName(spare)
	told.changes = RefuseChanges // if it has just dropped off the list
	r.withRefusal(machine, func(m *refusal) { told.changes = m.terms.changes })
	told.weighsAgreed = told.changes != DropChanges && spare.Protocol16 && spare.KnowsMoreOf(&told.host)
	switch {
	case told.changes != DropChanges && !spare.Protocol15:
		told.admission = notAdmitted
		r.judgeSpare(machine, errSpareIsOld)
	case told.changes == KeepChanges && !told.weighsAgreed:
		r.judgeSpare(machine, nil)
	}
}

// reckoning is the host's count of one visit's changes.
type reckoning struct {
	merge.Dropped
	commands int
	parts    int
}

func (k reckoning) refusal(changes Changes) error {
	var some []string
	for _, kind := range []struct {
		n    int
		name string
	}{{k.Deletions, "deletion"}, {k.Moves, "move"}, {k.Flags, "flag change"}, {k.Folders, "folder change"},
		{k.Scripts, "script change"}, {k.Rights, "granted right"}, {k.commands, "changed account"}} {
		if kind.n > 0 {
			some = append(some, amount.Count(kind.n, kind.name))
		}
	}
	if some == nil {
		return nil
	} else if changes == KeepChanges {
		return fmt.Errorf("that machine is not admitted, as it has given another peer changes that this side lacks (%s), and those can't be kept: "+
			"if it is the one that your users have used, run `twinbox admit` there instead; or else use --drop-changes", strings.Join(some, ", "))
	}
	return fmt.Errorf("that machine is not admitted, as it has acknowledged changes that this side lacks (%s): "+
		"add --keep-changes if they are its users' and yours, or --drop-changes if they were a test", strings.Join(some, ", "))
}

// reckon is the host's end of askLeave.
func (r *Machines) reckon(k *reckoning, b handOver, spare *protocol.Disk, changes Changes) (ok bool) {
	if !b.asksLeave {
		r.engine.Nudge(b.account, func(in replica.Account) {
			ok = in.Rules.Health() == merge.Sound
			in.Rules.CountDropped(&k.Dropped, b.weighed)
		})
		k.parts++
		r.withRefusal(replica.MachineName(spare), func(m *refusal) { m.terms.noteCounted(k.parts) })
		return ok
	}
	k.commands = b.commands
	err := k.refusal(changes)
	r.judgeSpare(replica.MachineName(spare), err)
	return err == nil
}

// askLeave has the host count what this spare would drop, unless the operator has said to drop it. That changes nothing on either.
func (r *Machines) askLeave(v visit, told *dismissal) (err error) {
	dropsLog := told.changes == RefuseChanges
	if !dropsLog && !told.weighsAgreed {
		return nil
	}
	ask := func(v *peer.Visit, b handOver) error {
		if err := v.Send(codec.Append(nil, &b)); err != nil {
			return err
		}
		return hearYes(v)
	}
	accounts := r.store.Dirty
	if told.weighsAgreed {
		accounts = r.store.Accounts
	}
	err = r.eachAccount(v, accounts, func(v *peer.Visit, a *account) error {
		var agreed merge.AgreedFacts
		weigh := func(part []merge.Change) error { return ask(v, handOver{account: a.name, weighed: part}) }
		err := a.eachPartOfLog(func(log []merge.Change) error {
			if agreed.LeaveOut(log); !dropsLog {
				return nil
			}
			return weigh(log)
		})
		for more := told.weighsAgreed; more && err == nil; {
			var part []merge.Change
			if _, err = a.step(func(in replica.Account) { part, more = agreed.Next(in.Rules, changesAtOnce) }); err == nil && len(part) > 0 {
				err = weigh(part)
			}
		}
		return err
	})
	last := handOver{asksLeave: true}
	if err == nil && dropsLog && r.opts.Accounts != nil {
		last.commands, err = r.opts.Accounts.CountCommands(r.ctx)
	}
	if err != nil {
		return err
	}
	return ask(v.Visit, last)
}

// handOverLog confirms no line, as a visit that breaks off begins again. The host passes over those that it has.
func (a *account) handOverLog(v *peer.Visit) error {
	return a.eachPartOfLog(func(log []merge.Change) error {
		if err := a.r.sendHandOver(v, handOver{account: a.name, changes: log, isLog: true, clock: a.r.engine.ReadClock().Record}); err != nil {
			return err
		}
		return hearYes(v)
	})
}

// eachPartOfLog visits the changes that no peer has stored.
func (a *account) eachPartOfLog(do func([]merge.Change) error) error {
	var through uint64
	for more := true; more; {
		var log []merge.Change
		_, err := a.step(func(in replica.Account) {
			log, through = in.Rules.LateChangesAfter(max(through, in.Ledger.Stored), changesAtOnce)
			more = through < in.Ledger.Own
		})
		if err == nil && len(log) > 0 {
			err = do(log)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
