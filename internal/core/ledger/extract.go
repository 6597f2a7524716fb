package ledger

import (
	"bytes"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A snapshot is an account's facts and views at one moment, read in the order of their keys. The source only scans, as it has
// clients to serve. The receiver rewrites what belongs to one server, and derives the indexes and counts; see intake.go.
// Nothing in it depends on the two being a pair.

// extracted has the kinds of record that cross, in order. The others are derived from these, or are one server's own.
const extracted = string(EntryKey) + string(omittedKey) + string(MessageKey) + string(nameKey) + string(noteKey) + string(vanishedKey)

// ExtractBytes is about what a plain message takes in a snapshot, with its entry.
const ExtractBytes = 2 * mailbox.PlainBytes

// Extract is a part of a snapshot.
type Extract struct {
	Records run
	// What it takes to read the messages among them.
	Age  Age
	Pins Pins
}

// Code implements codec.Record.
func (x *Extract) Code(c *codec.Coder) {
	codec.Bytes(c, 1, (*[]byte)(&x.Records))
	codec.Int(c, 2, &x.Age)
	codec.Nested(c, 3, &x.Pins)
}

// run is keys and values in turn, each behind its length.
type run []byte

func (r run) with(key, value []byte) run {
	return protowire.AppendBytes(protowire.AppendBytes(r, key), value)
}

// cut returns the first record and the rest. The key is empty if there is no whole record.
func (r run) cut() (key, value []byte, rest run) {
	key, k := protowire.ConsumeBytes(r)
	if k < 0 {
		return nil, nil, nil
	}
	value, v := protowire.ConsumeBytes(r[k:])
	if v < 0 {
		return nil, nil, nil
	}
	return key, value, r[k+v:]
}

// withoutPages returns what a record would be if there were none, as a snapshot has none. It lasts until the next is coded.
func (rs records) withoutPages(key, value []byte) []byte {
	l := rs.of
	if l.Paged && key[0] == EntryKey {
		return rs.shownRecord(l.Folder(mailbox.FolderID(part(key, 0))), key, value)
	}
	if l.Paged && key[0] == MessageKey {
		if m := l.decodeMessage(key, value); m.pagedAt.UID != 0 {
			l.valueBuf = l.appendMessage(l.valueBuf[:0], m)
			return l.valueBuf
		}
	}
	return value
}

// Extract reads about so many bytes of records from a key on, or with none from the start. It returns where the next begins, or nil.
// All parts of one snapshot must be read from the same state.
func (l *Ledger) Extract(from []byte, size int, now Age) (x *Extract, next []byte) {
	// A new scan costs as much as stepping over a few keys, and a small account needs only one.
	const near = 16
	l.flushNames()
	l.flushMessages()
	l.flushOmissions()
	x = &Extract{Age: now, Pins: l.Pins, Records: make(run, 0, min(size+size/8, ExtractBytes*int(max(0, l.Messages))))}
	next = []byte{extracted[0]}
	if from != nil {
		next = from
	}
	for next != nil && len(x.Records) < size {
		from, next = next, nil
		passed := 0
		l.kv.Scan(from, []byte{vanishedKey + 1}, func(key, value []byte) bool {
			switch {
			case strings.IndexByte(extracted, key[0]) < 0:
				passed++
				if passed > near {
					next = []byte{key[0] + 1}
				}
			case len(x.Records) >= size:
				next = bytes.Clone(key)
			default:
				x.Records, passed = x.Records.with(key, l.records().withoutPages(key, value)), 0
			}
			return next == nil
		})
	}
	return x, next
}
