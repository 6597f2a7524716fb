package merge_test

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug FL9.
func TestSlicesAreSmallAndAddUpToTheAccount(t *testing.T) {
	const batch, messages = 3, 30
	for room := 1; room < 3*messages; room += 4 {
		var old, moved merge.Account
		for _, a := range []*merge.Account{&old, &moved} {
			a.Ledger = ledger.Open(new(memkv.KV), 3000)
		}
		for i, name := range []string{mailbox.Inbox, "Other"} {
			for uid := mailbox.UID(1); uid < messages; uid += batch {
				in := merge.Import{Name: name, Validity: uint32(7 + i), HighWater: mailbox.HighWater{Next: uid + batch}, From: uid, Through: uid + batch,
					Entries: []mailbox.Entry{{UID: uid}, {UID: uid + 1}, {UID: uid + 2}}}
				if _, err := old.Import(&in); err != nil {
					t.Fatal(err)
				}
			}
		}
		moved.Vacate()
		more := true
		for slice, bodies := range old.PackSlices(room) {
			for range 2 { // a call may be repeated
				if err := moved.Mirror(slice); err != nil || len(bodies) >= room+batch || !more {
					t.Fatalf("with room for %d, a slice has %d messages, and gives %v; it was announced: %v", room, len(bodies), err, more)
				}
			}
			more = slice.MoreSlices
		}
		if rest, bodies := old.Pack(moved.Outline()); more || len(bodies) > 0 || !rest.Matches(moved.Outline()) || moved.Ledger.Messages != 2*messages {
			t.Errorf("with room for %d, the copy has %d messages, and lacks %d", room, moved.Ledger.Messages, len(bodies))
		}
	}
}

// Bug FL9.
func TestTombstonesGoInParts(t *testing.T) {
	const room, deleted = 2, 5
	r := newRace(t)
	for i := range byte(deleted + 1) {
		r.deliver(r.a, 'a'+i, mailbox.Inbox)
	}
	for range deleted {
		r.removeFirst(r.a, mailbox.Inbox)
	}
	moved := merge.Account{Ledger: ledger.Open(new(memkv.KV), 3000)}
	moved.Vacate()
	whole, _ := r.a.Pack(moved.Outline())
	for i, part := range whole.InParts(room) {
		if err := moved.Mirror(part); err != nil || len(part.Deleted) > room {
			t.Fatalf("part %d has %d tombstones, and gives %v", i, len(part.Deleted), err)
		}
	}
	if got := len(slices.Collect(moved.Ledger.AllExpunged)); got != deleted || moved.Ledger.Messages != 1 || !whole.Matches(moved.Outline()) {
		t.Errorf("the copy has %d tombstones and %d messages", got, moved.Ledger.Messages)
	}
}
