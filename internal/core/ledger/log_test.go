package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// appendLines adds lines whose sizes are their positions.
func appendLines(l *ledger.Ledger, n int) {
	for range n {
		l.Append(ledger.Change{Own: true, Size: int64(l.Seq + 1)}, 0)
	}
}

func checkLog(t *testing.T, l *ledger.Ledger, after uint64) {
	t.Helper()
	var got, want []int64
	l.Log(after, func(ch *ledger.Change) bool {
		got = append(got, ch.Size)
		return true
	})
	for seq := max(after, l.Covered) + 1; seq <= l.Seq; seq++ {
		want = append(want, int64(seq))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the log has %v after %d, and not %v", got, after, want)
	}
}

func pages(kv *memkv.KV) []string { return kv.Keys(string(ledger.LogKey)) }

func TestABacklogOfSingleChangesTakesFewPages(t *testing.T) {
	const changes = 1000
	kv := new(memkv.KV)
	for range changes {
		l := ledger.Open(kv, 0)
		appendLines(l, 1)
		l.BindLines()
		l.Flush()
	}
	checkLog(t, ledger.Open(kv, 0), 0)
	if n := len(pages(kv)); n > changes/20 || n < 5 {
		t.Errorf("%d changes are on %d pages", changes, n)
	}
}

func TestBoundLinesAreReadOnceAndAllTrimmed(t *testing.T) {
	for seed := range uint64(200) {
		random, kv := rand.New(rand.NewPCG(seed, 0)), new(memkv.KV)
		l := ledger.Open(kv, 0)
		for range 300 {
			appendLines(l, []int{0, 1, 1, 1, 1, 1, 2, 3, 7, random.IntN(20) * random.IntN(20)}[random.IntN(10)])
			if random.IntN(8) == 0 {
				checkLog(t, l, l.Seq-min(l.Seq, random.Uint64N(1<<random.IntN(10))))
			}
			if random.IntN(20) == 0 {
				l.Trim(l.Covered+random.Uint64N(l.Seq-l.Covered+1), 0)
			}
			if random.IntN(10) > 0 {
				l.BindLines()
			}
			l.Flush()
			if random.IntN(4) == 0 {
				l = ledger.Open(kv, 0)
			}
		}
		checkLog(t, ledger.Open(kv, 0), 0)
		l.Trim(l.Seq, 0)
		if left := pages(kv); len(left) > 0 {
			t.Fatalf("seed %d: pages %q are left", seed, left)
		}
	}
}

// Damage may take the deletions of pages that have been bound.
func TestAPageThatComesBackRepeatsNoLine(t *testing.T) {
	kv, all := new(memkv.KV), map[string][]byte{}
	l := ledger.Open(kv, 0)
	for range 30 {
		appendLines(l, 1)
		l.BindLines()
		l.Flush()
		for _, key := range pages(kv) {
			all[key] = bytes.Clone(kv.Get([]byte(key)))
		}
	}
	for key, page := range all {
		kv.Set([]byte(key), page)
	}
	for after := range l.Seq {
		checkLog(t, ledger.Open(kv, 0), after)
	}
}

type countedKV struct {
	ledger.KV
	gets      int
	reminders [][]byte
}

func (kv *countedKV) Get(key []byte) []byte {
	kv.gets++
	return kv.KV.Get(key)
}

func (kv *countedKV) Remind(age ledger.Age, key []byte) {
	kv.reminders = append(kv.reminders, slices.Clone(key))
	kv.KV.Remind(age, key)
}

func tombstoneID(n int) mailbox.ID { return mailbox.ID{1, byte(n >> 8), byte(n)} }

// trimDeletions trims a log of so many in one step.
func trimDeletions(deleted int) (*ledger.Ledger, *countedKV) {
	kv := &countedKV{KV: new(memkv.KV)}
	l := ledger.Open(kv, 0)
	for n := range deleted {
		l.PutFact(mailbox.Message{ID: tombstoneID(n), Gone: true}, 0)
		l.Append(ledger.Change{Own: true, Message: tombstoneID(n), Deletes: true}, 0)
	}
	l.Flush()
	l = ledger.Open(kv, 0)
	l.Trim(l.Seq, 0)
	return l, kv
}

// Bug LX4. Each record that a step has read stays in memory until its end.
func TestTrimmingALongLogKeepsNoTombstoneInMemory(t *testing.T) {
	const deleted = 5000
	l, kv := trimDeletions(deleted)
	kv.gets = 0
	for n := range deleted {
		if !l.Prunable(l.Message(tombstoneID(n))) {
			t.Fatalf("tombstone %d can't be pruned", n)
		}
	}
	if kv.gets < deleted {
		t.Errorf("it has kept %d of them", deleted-kv.gets)
	}
}

// Bug LX4.
func TestALongLogIsTrimmedInSlices(t *testing.T) {
	const deleted, atOnce = 20_000, 2000
	l, kv := trimDeletions(deleted)
	later := mailbox.ID{1, 0, 0, 1} // its reminder is due a long time after theirs
	l.PutFact(mailbox.Message{ID: later, Gone: true}, 0)
	l.Append(ledger.Change{Own: true, Message: later, Deletes: true}, 0)
	if len(kv.reminders) > atOnce {
		t.Fatalf("one step has written %d reminders", len(kv.reminders))
	}
	due := kv.reminders
	l.Trim(l.Seq, 100)
	for left := deleted + 1; len(due) > 0; {
		kv.reminders = nil
		l.Expire(due[0], 1)
		l.Flush()
		due = append(due[1:], kv.reminders...)
		was := left
		if left = len(ledger.Open(kv, 0).Recount()); was-left > atOnce {
			t.Fatalf("one step has dropped %d tombstones", was-left)
		}
	}
	if left := l.Recount(); len(left) != 1 || left[0].ID != later {
		t.Errorf("%d tombstones are left, and not just the later one", len(left))
	}
}
