package ledger

import "slices"

// blank is the KV of an account that had no records when it was opened, as all are on a disk that
// is being rebuilt. It spares the search for every kind of key that has not been written since.
type blank struct {
	KV
	written [256]bool // by a key's first byte
}

func isEmpty(kv KV) bool {
	empty := true
	kv.Scan([]byte{0}, []byte{0xff}, func(_, _ []byte) bool {
		empty = false
		return false
	})
	return empty
}

// isStillBlank reports whether nothing has been written since.
func isStillBlank(kv KV) bool {
	b, was := kv.(*blank)
	return was && !slices.Contains(b.written[:], true)
}

func (b *blank) Set(key, value []byte) {
	b.written[key[0]] = true
	b.KV.Set(key, value)
}

func (b *blank) Get(key []byte) []byte {
	if !b.written[key[0]] {
		return nil
	}
	return b.KV.Get(key)
}

func (b *blank) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if b.written[from[0]] || slices.Contains(b.written[from[0]:to[0]], true) {
		b.KV.Scan(from, to, visit)
	}
}
