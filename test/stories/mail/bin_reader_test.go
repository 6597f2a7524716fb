package mail_test

import (
	"runtime"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for what pools hold
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Bug FL9. It measures the heap, so it runs beside no other test.
func TestAMoveHoldsNoRecordsOfTheDeletedMailThatItReads(t *testing.T) {
	rig.Long(t)
	const doublings, mostEach = 15, 150 // a record alone is 240 bytes
	rig.Story(t, func(r *rig.Rig) {
		ctx := r.T.Context()
		r.Pair()
		r.Must(rig.Deliver(ctx, r.Sides[a].Node, "u0", "old\n"))
		rig.RunCommands(r, a, "u0", append(slices.Repeat([]string{"COPY 1:* INBOX", "SELECT INBOX"}, doublings), markAll, "EXPUNGE")...)
		awaitSafe(r)
		reader := r.Sides[a].Bins().Reader("u0")
		found := must.Get(reader.Find(ctx))(t)

		// Another pair has it all on one side, and the first page on the other.
		var firstPage int
		surplus := must.Get(reader.Compare(func(side int, visit func([]ledger.Binned)) error {
			for after := uint64(0); ; {
				page, next, err := r.Sides[side].Bins().Kept(ctx, "u0", after, 2000)
				if visit(page); side == b {
					firstPage = len(page)
				}
				if after = next; side == b || next == 0 {
					return err
				}
			}
		}))(t)
		sent, longest := 0, 0
		r.Must(found.Each(ctx, 2000, func(some []ledger.Binned) error {
			sent, longest = sent+len(some), max(longest, len(some))
			return nil
		}))
		if len(surplus) > 0 || firstPage > 4000 || longest > 4000 || sent != 1<<doublings-firstPage {
			t.Errorf("%d messages are sent, up to %d at once, after a page of %d; and %d bodies are left over", sent, longest, firstPage, len(surplus))
		}
		with := liveHeap()
		runtime.KeepAlive(found)
		if each := (with - liveHeap()) >> doublings; each > mostEach {
			t.Errorf("the reader holds %d bytes for each message", each)
		}
	})
}
