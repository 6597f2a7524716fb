package ledger_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

type countedGets struct {
	*memkv.KV
	gets int
}

func (kv *countedGets) Get(key []byte) []byte {
	kv.gets++
	return kv.KV.Get(key)
}

// Tombstones are in no count, so among many of them the pass has to give up.
func TestMessagesAreTheSameWhetherOrNotAPassHasLoadedThem(t *testing.T) {
	const live, wanted = 40, 30
	for _, gone := range []int{0, 50, 5000} {
		random := rand.NewChaCha8([32]byte{})
		kv := &countedGets{KV: new(memkv.KV)}
		l, ids := ledger.Open(kv, 0), make([]mailbox.ID, 2*(live+gone))
		for i := range ids {
			_, _ = random.Read(ids[i][:])
			if i < live+gone {
				l.PutFact(mailbox.Message{ID: ids[i], Size: int64(i), Gone: i >= live}, 0)
			}
		}
		l.Flush()
		rand.New(random).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })

		loaded, plain := ledger.Open(kv, 0), ledger.Open(kv.KV, 0)
		for _, l := range []*ledger.Ledger{loaded, plain} {
			l.PutFact(mailbox.Message{ID: ids[0], Gone: true}, 7) // which is not stored yet
		}
		loaded.LoadMessages(wanted, func(i int) mailbox.ID { return ids[i] })
		kv.gets = 0
		for _, id := range ids[:wanted] {
			if got, want := loaded.Message(id), plain.Message(id); !reflect.DeepEqual(got, want) {
				t.Errorf("among %d tombstones: got %+v, want %+v", gone, got, want)
			}
		}
		if gaveUp := kv.gets > 0; gaveUp != (gone > 1000) {
			t.Errorf("among %d tombstones, %d were looked up", gone, kv.gets)
		}
	}
}
