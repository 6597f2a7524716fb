package replica

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Vacated visits the accounts that have left this pair of a fleet, with how many messages have come for each since.
func (r *Replica) Vacated(visit func(account string, messages int64)) {
	for name, messages := range r.vacated.Range {
		visit(name.(string), messages.(int64))
	}
}

// Sealed visits the accounts that a freeze may have given away, and that this pair still has a copy of.
func (r *Replica) Sealed(visit func(account, freeze string)) {
	for name, freeze := range r.sealed.Range {
		visit(name.(string), freeze.(string))
	}
}

// Kept visits the accounts that have mail here, and are neither vacated nor sealed.
func (r *Replica) Kept(visit func(account string)) {
	for name := range r.kept.Range {
		visit(name.(string))
	}
}

// Keeps reports whether Kept would visit an account. It reads the disk, and so is right just after the start too.
func (r *Replica) Keeps(name string) (kept bool, err error) {
	err = r.Peek(name, func(l *ledger.Ledger) { kept = keeps(l) })
	return kept, err
}

func keeps(l *ledger.Ledger) bool {
	a := merge.Account{Ledger: l}
	return !a.Vacated() && a.Sealed() == "" && a.HasMail()
}

// noteVacated needs the account's lock.
func (r *Replica) noteVacated(name string, l *ledger.Ledger) {
	if r.opts.Gate == nil {
		return
	}
	stay := l.Name(mailbox.Inbox).Fact
	if stay.Arrival.Vacated {
		r.vacated.Store(name, l.Messages)
	} else {
		r.vacated.Delete(name)
	}
	if freeze := stay.Sealed(); freeze != "" {
		r.sealed.Store(name, freeze)
	} else {
		r.sealed.Delete(name)
	}
	if !keeps(l) {
		r.kept.Delete(name)
	} else if _, known := r.kept.Load(name); !known {
		r.kept.Store(name, nil)
	}
}

// findVacated runs at the start. From then on each step keeps the list right.
func (r *Replica) findVacated() {
	if r.opts.Gate == nil {
		return
	}
	_ = Each(r.ctx, r.store.Accounts, func(q store.Queued) error { // the server is stopping, or its store has failed
		return r.Peek(q.Account, func(l *ledger.Ledger) { r.noteVacated(q.Account, l) })
	})
}

// givenAway reports whether clients must be refused, whatever the directory says. An old disk's word doesn't count: the account may be back.
func (a *account) givenAway() bool { return a.r.GivenAway(a.name, a.rules) }

// GivenAway is givenAway, for a caller of Look.
func (r *Replica) GivenAway(name string, a Reader) bool {
	return r.opts.Gate != nil && a.Health() == merge.Sound && (a.Vacated() || r.Outdated(name, a))
}

// Outdated reports whether a move has sealed our copy of an account, and may have gone on to change its owner.
func (r *Replica) Outdated(name string, a Reader) bool {
	freeze := a.Sealed()
	return freeze != "" && r.opts.Gate != nil && r.opts.Gate.Forgot(name, freeze)
}
