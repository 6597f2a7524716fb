package body_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// neighbours stores three bodies, and returns them with their records.
func neighbours(t *testing.T, s *bodytest.Store) (ids []mailbox.ContentID, at []segment.Location, records []body.Loaded) {
	for range 3 {
		pin, err := s.Put(t.Context(), bytes.NewReader(bodytest.Noise(100_000)), func(id mailbox.ContentID, record []byte) {
			records = append(records, body.Loaded{ID: id, Bytes: bytes.Clone(record)})
		})
		must.Succeed(t, err)
		t.Cleanup(pin.Release)
		ids, at = append(ids, pin.Content()), append(at, pin.At)
	}
	return ids, at, records
}

func TestARunLeavesOutOnlyWhatIsDamagedOrElsewhere(t *testing.T) {
	for name, spoil := range map[string]func(s *bodytest.Store, at []segment.Location, record []byte){
		"damage":              func(s *bodytest.Store, _ []segment.Location, record []byte) { s.Flip(record[500:600]) },
		"another's place":     func(_ *bodytest.Store, at []segment.Location, _ []byte) { at[1] = at[0] },
		"a segment that went": func(_ *bodytest.Store, at []segment.Location, _ []byte) { at[1].Segment++ },
		"inside the last": func(_ *bodytest.Store, at []segment.Location, _ []byte) {
			at[1].Offset, at[1].Length = at[2].Offset+1, 100
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := bodytest.Open(t, vfs.NewMem(), "")
			ids, at, records := neighbours(t, s)
			spoil(s, at, records[1].Bytes)
			var sound, rest []mailbox.ContentID
			for _, run := range s.Plan(ids, at) {
				rest = append(rest, s.LoadRun(run, func() {}, func(loaded []body.Loaded) {
					for _, l := range loaded {
						sound = append(sound, l.ID)
					}
				})...)
			}
			if !slices.Equal(rest, ids[1:2]) || len(sound) != 2 {
				t.Errorf("of %v it loaded %v, and left %v", ids, sound, rest)
			}
		})
	}
}

func TestBodiesAreListedInTheOrderOfTheDisk(t *testing.T) {
	s := bodytest.Open(t, vfs.NewMem(), "")
	var want []mailbox.ContentID
	for range 10 {
		want = append(want, s.Deliver(bodytest.Noise(100)))
	}
	all := listFrom(t, s, segment.Location{})
	if !slices.EqualFunc(all, want, func(p body.Placed, id mailbox.ContentID) bool { return p.ID == id }) {
		t.Fatalf("it listed %v, not %v", all, want)
	}
	if rest := listFrom(t, s, all[3].At); !slices.Equal(rest, all[3:]) {
		t.Errorf("from the fourth it listed %v, not %v", rest, all[3:])
	}
}

func listFrom(t *testing.T, s *bodytest.Store, from segment.Location) (all []body.Placed) {
	must.Succeed(t, s.InDiskOrder(t.Context(), from, 4, func(page []body.Placed) { all = append(all, page...) }))
	return all
}

func TestADamagedRecordInARunIsNotTakenForPresent(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		importWithDamage(t, vouched)
	}
}

func importWithDamage(t *testing.T, vouched bool) {
	ids, _, records := neighbours(t, bodytest.Open(t, vfs.NewMem(), ""))
	records[1].Bytes[500]++
	for i := range records {
		records[i].Vouched = vouched
	}
	s := bodytest.Open(t, vfs.NewMem(), "")
	pins, err := s.ImportRun(records, slices.Concat(records[0].Bytes, records[1].Bytes, records[2].Bytes), false)
	must.Succeed(t, err)
	defer body.ReleaseAll(pins)
	held := s.PinAll(ids)
	defer body.ReleaseAll(held)
	for i, id := range ids {
		if want := i != 1; (pins[i] != nil) != want || (held[i] != nil) != want || (s.Get(id) == nil) != want {
			t.Errorf("record %d: pinned %v, held %v, read with error %v", i, pins[i] != nil, held[i] != nil, s.Get(id))
		}
	}
}
