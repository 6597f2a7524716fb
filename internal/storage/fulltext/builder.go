package fulltext

import (
	"bytes"
	"hash/maphash"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/message"
)

// A key is enough of a body's hash to tell it from the account's others. No body has the zero key.
type key [16]byte

func keyOf(id mailbox.ContentID) key { return key(id[:]) }

// A doc is the number of a body within one lexicon.
type doc = uint16

const (
	mostDocs = 1<<16 - 1
	// fullWeight is the memory at which a builder takes no more bodies. The last may take it to half as much again.
	fullWeight = 48 << 20
)

// A builder gathers a lexicon in memory.
type builder struct {
	keys   []key
	opaque []doc // the bodies with too many words to list, or that failed midway

	text  []byte // each word once, behind its scope
	words []word
	table []uint64 // open addressing: 32 bits of a word's hash, and 1 + its index
	seed  maphash.Seed
	// Each use of a word by a body. Any one word's docs ascend.
	usedWords []uint32
	usedBy    []doc

	splitter splitter
	scope    message.Scope
}

type word struct {
	start uint32 // in text
	size  uint16
	last  doc // 1 + the last that has used it
}

func newBuilder() *builder {
	b := &builder{table: make([]uint64, 1<<10), seed: maphash.MakeSeed()}
	b.splitter.emit = func(w []byte) { b.use(b.intern(b.scope, w), doc(len(b.keys)-1)) }
	return b
}

// weight is about the memory that it takes to build and write the lexicon.
func (b *builder) weight() int {
	return len(b.text) + 48*len(b.words) + 8*len(b.usedBy) + 16*len(b.keys)
}

func (b *builder) full() bool { return b.weight() >= fullWeight || len(b.keys) == mostDocs }

func (b *builder) overflows() bool { return b.weight() > fullWeight*3/2 }

// fits reports whether it may absorb a lexicon.
func (b *builder) fits(v *lexicon) bool {
	return len(b.keys) == 0 || b.weight()+int(v.Weight) <= fullWeight && len(b.keys)+len(v.keys) <= mostDocs
}

// add adds a body. If that can't be read to its end, every search opens it. Left unlisted, it would fill each later pass again.
func (b *builder) add(k key, m *message.Message) {
	d := doc(len(b.keys))
	b.keys = append(b.keys, k)
	defer b.splitter.end()
	if m.Texts(b) != nil || b.overflows() {
		b.opaque = append(b.opaque, d)
	}
}

// Begin implements message.TextSink.
func (b *builder) Begin(scope message.Scope) {
	b.splitter.end()
	b.scope = scope
}

// Add implements message.TextSink.
func (b *builder) Add(folded []byte) (enough bool) {
	b.splitter.add(folded)
	return b.overflows()
}

// spelling returns a word behind its scope.
func (b *builder) spelling(index uint32) []byte {
	w := b.words[index]
	return b.text[w.start:][:w.size]
}

// intern returns the index of a word. Unlike a map of strings, the table allocates nothing for each, and has no pointers to collect.
func (b *builder) intern(scope message.Scope, w []byte) uint32 {
	hash := uint32(maphash.Bytes(b.seed, w)) + uint32(scope)
	mask := uint32(len(b.table) - 1)
	at := hash & mask
	for ; b.table[at] != 0; at = (at + 1) & mask {
		index := uint32(b.table[at]) - 1
		if uint32(b.table[at]>>32) == hash && bytes.Equal(b.spelling(index)[1:], w) { // so the scopes are equal too
			return index
		}
	}
	b.words = append(b.words, word{start: uint32(len(b.text)), size: uint16(1 + len(w))})
	b.text = append(append(b.text, byte(scope)), w...)
	b.table[at] = uint64(hash)<<32 | uint64(len(b.words))
	if 2*len(b.words) > len(b.table) {
		b.growTable()
	}
	return uint32(len(b.words) - 1)
}

func (b *builder) growTable() {
	grown := make([]uint64, 2*len(b.table))
	mask := uint64(len(grown) - 1)
	for _, slot := range b.table {
		if slot == 0 {
			continue
		}
		at := slot >> 32 & mask
		for grown[at] != 0 {
			at = (at + 1) & mask
		}
		grown[at] = slot
	}
	b.table = grown
}

func (b *builder) use(index uint32, d doc) {
	if w := &b.words[index]; w.last != d+1 {
		w.last = d + 1
		b.usedWords, b.usedBy = append(b.usedWords, index), append(b.usedBy, d)
	}
}

// absorb adds those of a lexicon's bodies that are to be kept, without reading them again. After an error the builder is of no use.
func (b *builder) absorb(r *reader, keep []bool) error {
	renumbered := make([]doc, len(r.keys))
	for d, k := range r.keys {
		if keep[d] {
			renumbered[d], b.keys = doc(len(b.keys)), append(b.keys, k)
		}
	}
	for _, d := range r.opaque {
		if keep[d] {
			b.opaque = append(b.opaque, renumbered[d])
		}
	}
	return r.eachWord(func(scope message.Scope, w, list []byte) {
		index := -1 // a word that no kept body uses must not be stored
		for d := range docsIn(list, len(r.keys)) {
			if !keep[d] {
				continue
			}
			if index < 0 {
				index = int(b.intern(scope, w))
			}
			b.use(uint32(index), renumbered[d])
		}
	})
}
