package deleted

import "time"

// givingWayTakes is how long room may take to come back: a look, and up to three passes of collection, each with its grace.
const givingWayTakes = 12 * time.Second

// inflow follows the mail that is deleted as soon as it comes, as by a script that discards it.
type inflow struct {
	at             time.Time
	stored, binned int64 // all bytes until then
}

// pressing returns how many such bytes have come since the last call, if at that rate the disk would be full before they could give way.
func (f *inflow) pressing(b *Bins) int64 {
	stats, was := b.opts.Bodies.Stats(), *f
	*f = inflow{at: time.Now(), stored: stats.Bytes + stats.Reclaimed - stats.Rewritten}
	for _, total := range b.store.BinTotals() {
		f.binned += total.Bytes
	}
	came := min(f.stored-was.stored, f.binned-was.binned)
	if was.at.IsZero() || came <= 0 {
		return 0
	}
	if perSecond := float64(came) / max(f.at.Sub(was.at), time.Second).Seconds(); !b.opts.Bodies.Volumes.Crowds(int64(perSecond * givingWayTakes.Seconds())) {
		return 0
	}
	return came
}
