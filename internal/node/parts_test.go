package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// deliverApart cuts the link, and gives a side some small messages that nobody looks at.
func (r *rig) deliverApart(side int, account string, n int) {
	r.part()
	for i := range n {
		r.must(r.send(side, account, fmt.Sprint("kept ", i), 10))
	}
}

// cutAtEachStage times a join, and then tells its story again with the link cut at each quarter of that.
func cutAtEachStage(t *testing.T, before, afterCut func(*rig)) {
	const stages = 4
	begin := func(r *rig) {
		before(r)
		r.wire.setRoundTrip(2 * time.Millisecond)
		r.wire.limit(4 << 20) // so that parts arrive one by one
		r.rejoin()
	}
	var whole time.Duration
	story(t, func(r *rig) {
		begin(r)
		r.await("the join", func() bool { return r.sides[a].Status().Current })
		whole = time.Since(r.sides[a].Status().Since)
	})
	for stage := range time.Duration(stages - 1) {
		t.Run(fmt.Sprint("stage ", int(stage)), func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				begin(r)
				time.Sleep(time.Until(r.sides[a].Status().Since.Add(whole * (stage + 1) / stages)))
				r.wire.cut()
				afterCut(r)
			})
		})
	}
}

func TestACutBetweenTwoPartsLosesAndRenumbersNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const messages = 2000 // on a short link, that takes five verdicts, or one of four parts
	for i := range 8 {
		home, reader, servedApart := i%2, i/2%2, i/4 == 1
		t.Run(fmt.Sprint("home ", home, ", reader ", reader, ", b has served: ", servedApart), func(t *testing.T) {
			t.Parallel()
			account := accountAt(home)
			cutAtEachStage(t, func(r *rig) {
				stock(r)
				if r.deliverApart(a, account, messages); servedApart {
					r.must(r.mark(b, account, "old 0", mailbox.Deleted))
				}
			}, func(r *rig) {
				newUIDs := 0
				r.must(r.sides[a].Peek(account, func(l *ledger.Ledger) {
					if servedApart && reader == a && l.Absorbed == 0 {
						newUIDs = 1 // the cut came before a heard what b has shown, so both serve in one partition
					}
				}))
				if v := r.readWhatIsLeft(reader, account); reader == a && len(v.messages) < messages {
					r.t.Errorf("a side that is alone shows %d of the messages that it holds", len(v.messages))
				}
				r.wire.repair()
				r.convergeWithin(newUIDs)
			})
		})
	}
}

// Home numbered it alone, and nobody has looked since it was deleted. Its body never crosses.
func TestACutBetweenTwoPartsShowsNoMailThatWasDeletedApart(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		const messages = 2000
		account := accountAt(a)
		stock(r)
		r.deliverApart(a, account, messages)
		r.must(r.send(a, account, "doomed", 10))
		r.must(r.mark(a, account, "doomed", mailbox.Deleted))
		r.wire.setRoundTrip(2 * time.Millisecond)
		r.wire.repair()
		for numbered := 0; numbered < messages/8; time.Sleep(time.Millisecond / 2) {
			r.must(r.sides[b].Peek(account, func(l *ledger.Ledger) { numbered = int(l.Folder(mailbox.InboxID).Messages) }))
		}
		r.wire.cut()
		// Facts go first, so other bodies may be missing too. Reading would withdraw them all, and that one with them.
		v, err := r.list(b, account)
		if shown := slices.ContainsFunc(v.messages, func(m shown) bool { return nameOf(m.text) == "doomed" }); err != nil || shown {
			t.Errorf("the deleted message is shown: %v (%v)", shown, err)
		}
		r.readWhatIsLeft(b, account)
		r.wire.repair()
		r.converge()
	})
}

// Each side has shown more than one part holds, so the report is as long as the verdict.
func TestACutInALongReportOrVerdictPromotesMailOnce(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	account := accountAt(a)
	cutAtEachStage(t, func(r *rig) {
		stock(r)
		r.part()
		for side := range r.sides {
			for i := range 1100 {
				r.must(r.send(side, account, fmt.Sprint(side, " kept ", i), 10))
			}
			r.must(r.read(side, account))
		}
	}, func(r *rig) {
		r.wire.repair()
		r.convergeWithin(1)
	})
}
