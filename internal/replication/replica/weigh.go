package replica

import "twinbox.dev/twinbox/internal/core/ledger"

// Weigh tells Options.Weighed of an account that may have had no step.
func (r *Replica) Weigh(name string) {
	_ = r.Peek(name, func(l *ledger.Ledger) { r.tellWeight(name, l) }) // it fails only once the store is closed
}

func (r *Replica) tellWeight(name string, l *ledger.Ledger) {
	if r.opts.Weighed != nil {
		r.opts.Weighed(name, l.Bytes+l.Surcharge)
	}
}
