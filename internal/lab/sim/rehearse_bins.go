package sim

import (
	"reflect"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// rehearseCatchUp comes as a link between sound disks begins. It joins copies of each account twice: with the records that
// come with deletions, and without, as beside 1.3.0. Only the bins may differ, and only by what a reading of the peer's would bring.
func rehearseCatchUp(w *world) {
	if slices.ContainsFunc(w.servers[:], func(s *server) bool { return s.disk.Fill != merge.Rebuilt || !s.disk.MayServe() }) {
		return
	}
	for _, acc := range w.accounts {
		if acc.damaged || acc.judge.Waived(judge.Mail) || !slices.ContainsFunc(w.servers[:], func(s *server) bool { return owesDeletion(s.facts(acc)) }) {
			continue
		}
		with := joinCopies(w, acc, false, func(*protocol.Message) {})
		plain := joinCopies(w, acc, false, func(m *protocol.Message) {
			for i := range m.Changes {
				m.Changes[i].Binned = nil
			}
		})
		for side := range with {
			binRehearsal{w, acc, mailbox.Side(side)}.compare(with[side], plain[side], plain[1-side])
		}
	}
}

func owesDeletion(l *ledger.Ledger) (owes bool) {
	l.Log(l.Stored, func(ch *ledger.Change) bool {
		owes = ch.Binned != 0
		return !owes
	})
	return owes
}

type binRehearsal struct {
	w    *world
	acc  *account
	side mailbox.Side
}

func (r binRehearsal) fail(format string, args ...any) {
	r.w.fail(Records, "%s on %v, with the records that come with deletions: "+format, append([]any{r.acc.name, r.side}, args...)...)
}

func (r binRehearsal) compare(with, plain, peer *understudy) {
	had, theirs := binOf(plain), binOf(peer)
	taken := slices.DeleteFunc(binOf(with), func(b ledger.Binned) bool {
		i := slices.IndexFunc(had, sameRecord(b))
		if i >= 0 {
			had = slices.Delete(had, i, i+1)
		}
		return i >= 0
	})
	if len(had) > 0 {
		r.fail("the bin lacks %+v", had)
	}
	for _, b := range taken {
		r.w.stats["bin_records_crossed"]++
		switch isSame := sameRecord(b); {
		case !slices.ContainsFunc(theirs, isSame), slices.ContainsFunc(binOf(plain), isSame):
			r.fail("the bin has %+v twice, or the peer's has not", b)
		case !with.kv.AwaitsBinned(b.Content):
			r.fail("nobody will look for the body of %s", judge.Short(b.ID))
		}
	}
	r.compareMissed(with, theirs)
	if want, got := withoutBin(plain), withoutBin(with); !slices.EqualFunc(want, got, record.equal) {
		r.fail("%q is missing, and %q is too much", without(want, got), without(got, want))
	}
}

// compareMissed looks for a deletion that has brought its tombstone, and neither its record nor a reading of the peer's bin.
func (r binRehearsal) compareMissed(u *understudy, theirs []ledger.Binned) {
	was, now, ours := ledger.Open(copyKV(u.was), 0), u.account.Ledger, binOf(u)
	for _, b := range theirs {
		m := now.Message(b.ID)
		cameGone := was.Message(b.ID) == nil && m != nil && m.Gone && m.Deletion != nil && m.Deletion.At == b.At
		willRead := now.Bin.Missed > 0 && now.Bin.MissedFrom <= b.At
		if cameGone && !willRead && !now.IsPurged(&b) && !slices.ContainsFunc(ours, func(o ledger.Binned) bool { return o.ID == b.ID }) {
			r.fail("%s will never be in the bin", judge.Short(b.ID))
		}
	}
}

// binOf leaves out what is one side's own.
func binOf(u *understudy) (all []ledger.Binned) {
	for _, b := range u.account.Ledger.AllBinned() {
		b.Serial, b.Line, b.Age = 0, 0, 0
		all = append(all, *b)
	}
	return all
}

func sameRecord(b ledger.Binned) func(ledger.Binned) bool {
	return func(other ledger.Binned) bool { return reflect.DeepEqual(b, other) }
}

func withoutBin(u *understudy) []record {
	all := u.records(nil)
	head := all[0].parts[0].(ledger.Head)
	head.Bin = ledger.Bin{Held: head.Bin.Held}
	all[0].parts[0] = head
	return all
}
