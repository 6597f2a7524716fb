package scenario

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
)

func TestOnlyADeliveryAtTheCutIsExcusedOneUID(t *testing.T) {
	cut, before := history.Span{Start: 10, End: 11}, history.Span{Start: 8, End: 9}
	for _, c := range []struct {
		delivered history.Span
		onA, onB  []uint32
		wantNew   int
	}{
		{cut, []uint32{7, 2049}, []uint32{1025, 2049}, 1},
		{before, []uint32{7, 2049}, []uint32{1025, 2049}, 2},
		{cut, []uint32{7, 1025, 2049}, []uint32{1025, 2049}, 2},
		{cut, []uint32{7, 2049}, []uint32{1025, 3073}, 2},
	} {
		record := requests{{Op: history.Deliver, Span: c.delivered, Message: "x"}}
		for side, uids := range map[history.Side][]uint32{a: c.onA, b: c.onB} {
			for _, uid := range uids {
				view := &history.View{Entries: []history.Entry{{UID: uid, Message: "x"}}}
				record = append(record, requests{{Op: history.Look, Side: side, Folder: chaos.Inbox, View: view}}...)
			}
		}
		if _, got := record.renumbering(cut); got != c.wantNew {
			t.Errorf("%+v: counted %d new UIDs", c, got)
		}
	}
}
