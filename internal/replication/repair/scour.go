package repair

import "twinbox.dev/twinbox/internal/storage/store"

// Scoured returns the mark of the last Scour that got to its end, or 0.
func (r *Repairer) Scoured() (uint64, error) {
	if !r.engine.Enlist() {
		return 0, store.ErrClosed
	}
	defer r.engine.Done()
	return r.store.Scoured()
}

// Scour takes the text and subjects of all mail that has gone out of this side's files, unless that has been done under the same mark.
func (r *Repairer) Scour(mark uint64) (scoured bool, _ error) {
	defer r.opts.Loans.Suspend()()
	if !r.engine.Enlist() {
		return false, store.ErrClosed
	}
	defer r.engine.Done()
	if last, err := r.store.Scoured(); err != nil || last == mark {
		return false, err
	}
	if err := r.opts.StandIns.AwaitDropped(); err != nil {
		return false, err
	}
	if err := r.opts.Bodies.Scour(r.ctx); err != nil {
		return false, err
	}
	return true, r.store.Scour(r.ctx, mark)
}
