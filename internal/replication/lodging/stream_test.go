package lodging

import (
	"bytes"
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/standin"
)

func FuzzEntry(f *testing.F) {
	at := ledger.Position{Epoch: 7, Seq: 9}
	lines := merge.Lodgment{After: at, Changes: []merge.Change{{Position: at, Creates: true, Message: &mailbox.Message{Size: 3}}}}
	f.Add(appendRecord(appendRecord(nil, &record{account: "ann", lines: lines, cursor: Cursor{at, 9}}), &record{part: []byte("body"), more: true}))
	f.Fuzz(func(t *testing.T, entry []byte) {
		_ = eachRecord(entry, func(r *record, _ int) error {
			once := appendRecord(nil, r)
			if err := eachRecord(once, func(again *record, size int) error {
				if size != len(once) || !bytes.Equal(appendRecord(nil, again), once) {
					t.Errorf("%+v came back as %+v", r, again)
				}
				return nil
			}); err != nil {
				t.Error(err)
			}
			return nil
		})
	})
}

func FuzzListing(f *testing.F) {
	f.Add("a-1", encodeHead(protocol.Disk{Epochs: protocol.History{{Epoch: 1, Seq: 2}}}), codec.Append(nil, &note{seq: 5}))
	f.Fuzz(func(t *testing.T, name string, head, note []byte) {
		if s, ok := parseStream(standin.Info{Stream: name, Head: head, Note: note}); ok && (s.machine() == "" || compareAge(s, s) != 0) {
			t.Errorf("%+v has no name, or no place in the order", s)
		}
	})
}

func TestTheHeadOfAMachineThatHasBeenStartedVeryOftenFits(t *testing.T) {
	var d protocol.Disk
	for i := range uint64(20_000) {
		run := ledger.Position{Epoch: i<<40 | 1<<63, Seq: 1 << 30}
		d.Epochs, d.PeerEnds, d.PeerEpochs = append(d.Epochs, run), append(d.PeerEnds, run), append(d.PeerEpochs, run.Epoch)
	}
	head := encodeHead(d)
	s, _ := parseStream(standin.Info{Stream: newStreamName(d.Side), Head: head})
	if len(head) > standin.MaxHead || s.head == nil || !reflect.DeepEqual(s.head.Position(), d.Position()) {
		t.Errorf("a head of %d bytes came back as %v", len(head), s.head != nil)
	}
}
