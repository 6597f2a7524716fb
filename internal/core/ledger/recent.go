package ledger

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// recent is the last few changes of a view, in memory. Every verdict and every idling
// session asks for just those, and shouldn't go to disk for them.
type recent struct {
	after  mailbox.ModSeq // events has everything above this
	events []event        // by modseq
}

type event struct {
	mailbox.Entry
	vanished bool
	why      mailbox.Reason
}

const maxRecent = 128

// ForgetRecent has the changes so far read from the disk.
func (f *Folder) ForgetRecent() { f.recent = recent{after: f.ModSeq} }

// forgetThrough is for changes that are too many to remember.
func (r *recent) forgetThrough(modseq mailbox.ModSeq) {
	r.after = max(r.after, modseq)
	r.events = slices.DeleteFunc(r.events, func(e event) bool { return e.ModSeq <= r.after })
}

func (f *Folder) remember(e event) {
	r := &f.recent
	if n := len(r.events); n > 0 && e.ModSeq < r.events[n-1].ModSeq {
		*r = recent{after: r.events[n-1].ModSeq} // a join interleaves two sides' modseqs
	} else if n == maxRecent {
		r.after = r.events[maxRecent/2-1].ModSeq
		r.events = slices.Delete(r.events, 0, maxRecent/2)
	}
	if e.ModSeq > r.after {
		r.events = append(r.events, e)
	}
}

func (r *recent) since(since mailbox.ModSeq) (d mailbox.Delta) {
	var newest []*event
	for i := len(r.events) - 1; i >= 0 && r.events[i].ModSeq > since; i-- {
		newest = append(newest, &r.events[i])
	}
	slices.SortStableFunc(newest, func(a, b *event) int { return cmp.Compare(a.UID, b.UID) })
	for _, e := range slices.CompactFunc(newest, func(a, b *event) bool { return a.UID == b.UID }) {
		if e.vanished {
			d.Vanished = append(d.Vanished, mailbox.Vanished{UID: e.UID, ModSeq: e.ModSeq, Why: e.why})
		} else {
			d.Entries = append(d.Entries, e.Entry)
		}
	}
	return d
}
