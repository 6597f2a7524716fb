package body

import (
	"encoding/binary"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// A digest is all the summaries of one body. It is made as the body arrives, before any folder is known, and only by a server with a disk
// that seeks: there a listing that read bodies would take 10 ms for each. It lies among the body's whereabouts, and is deleted with those.
//
//	'W' id -> each summary's kind, length and text
//	'S' segment -> nothing: all of that segment's bodies have been given theirs
type digest []byte

func digestKey(id mailbox.ContentID) []byte { return append([]byte{meta.WhereaboutsKey}, id[:]...) }

func newDigest(summaries map[backend.SummaryKind]string) (d digest) {
	for _, kind := range slices.Sorted(maps.Keys(summaries)) {
		if text := summaries[kind]; len(text) <= backend.MaxSummary {
			d = append(binary.AppendUvarint(append(d, byte(kind)), uint64(len(text))), text...)
		}
	}
	return d
}

// summary returns nothing if it has none of that kind.
func (d digest) summary(kind backend.SummaryKind) []byte {
	for len(d) > 0 {
		length, n := binary.Uvarint(d[1:])
		if n <= 0 || length > uint64(len(d)-1-n) {
			return nil
		}
		text := d[1+n:]
		if backend.SummaryKind(d[0]) == kind {
			return text[:length]
		}
		d = text[length:]
	}
	return nil
}
