package standin

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
)

// A message is a request or its answer. On the wire it is its kind, a number, a name, and the parts of a frame.
type message struct {
	kind    kind
	number  uint64
	name    string
	note    []byte
	entries [][]byte
}

type kind byte

// The requests, with what they hold and what their answers do. A kind never gets a new meaning.
const (
	askAppend kind = 1 // a Batch
	askList   kind = 2 // the last name so far; three entries for each stream, and a number of 1 if there are more
	askRead   kind = 3 // a stream and an index; the index of the first entry, and a note of 1 if there are more
	askDrop   kind = 4 // a stream and its length
	askCall   kind = 5 // a Handler's name, and one entry each way
	askHello  kind = 6 // the client's id for a name, and its codes
	askRoom   kind = 7 // nothing; the bytes that the keeper would take
)

// The answers. All but the first have the error's text for their note.
const (
	answerDone   kind = 128
	answerFailed kind = 129
	answerLength kind = 130 // the number is the length
	answerKnown  kind = 131 // the number is an index in knownErrors
)

var knownErrors = []error{ErrFull, ErrDropped, ErrNoStream, ErrDamaged, ErrInvalid, ErrClosed, ErrLocked}

// maxMessage allows for a batch, and for a page that ends with the longest entry.
const maxMessage = maxPayload + pageSize + 1024

var errGarbled = errors.New("the stand-in's protocol was not followed")

func (m *message) append(buf []byte) []byte {
	buf = binary.AppendUvarint(append(buf, byte(m.kind)), m.number)
	buf = append(binary.AppendUvarint(buf, uint64(len(m.name))), m.name...)
	return appendParts(buf, m.note, m.entries)
}

func (m *message) size() int {
	size := 32 + len(m.name) + len(m.note)
	for _, e := range m.entries {
		size += 4 + len(e)
	}
	return size
}

func (m *message) bytes() []byte { return m.append(make([]byte, 0, m.size())) }

// parseMessage returns parts of b itself.
func parseMessage(b []byte) (m message, _ error) {
	if len(b) == 0 {
		return m, errGarbled
	}
	number, n := binary.Uvarint(b[1:])
	if n <= 0 {
		return m, errGarbled
	}
	m.kind, m.number, b = kind(b[0]), number, b[1+n:]
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return m, errGarbled
	}
	m.name, b = string(b[n:n+int(size)]), b[n+int(size):]
	var ok bool
	if m.note, m.entries, ok = parseParts(b); !ok {
		return m, errGarbled
	}
	return m, nil
}

// withError turns an answer into one that tells of an error, if there is one. Its entries stay.
func (m message) withError(err error) message {
	if m.kind = answerDone; err == nil {
		return m
	}
	m.kind, m.note = answerFailed, []byte(err.Error())
	if wrong, ok := errors.AsType[*LengthError](err); ok {
		m.kind, m.number = answerLength, wrong.Length
	}
	for i, known := range knownErrors {
		if errors.Is(err, known) {
			m.kind, m.number = answerKnown, uint64(i)
		}
	}
	return m
}

// farError is an error as the other end has put it.
type farError struct {
	text string
	is   error
}

func (e *farError) Error() string { return e.text }
func (e *farError) Unwrap() error { return e.is }

func (m *message) err() error {
	switch m.kind {
	case answerDone:
		return nil
	case answerLength:
		return &LengthError{m.number}
	}
	e := &farError{text: strings.Map(func(r rune) rune { return max(r, ' ') }, fmt.Sprintf("%.300s", m.note))}
	if m.kind == answerKnown && m.number < uint64(len(knownErrors)) {
		e.is = knownErrors[m.number]
	}
	return e
}

// A page of a list or of a stream ends once it has so many bytes.
const pageSize = 1 << 20

var errPageFull = errors.New("the page is full")

// Answer carries out a request that Over has made of a keeper elsewhere.
func Answer(ctx context.Context, k Keeper, request []byte) []byte {
	q, err := parseMessage(request)
	a := message{}.withError(err)
	if err == nil {
		a = answer(ctx, k, q)
	}
	return a.bytes()
}

func (m *message) batch() Batch {
	return Batch{Stream: m.name, At: m.number, Entries: m.entries, Note: m.note}
}

func answer(ctx context.Context, k Keeper, q message) (a message) {
	switch q.kind {
	case askAppend:
		return a.withError(Append(ctx, k, q.batch()))
	case askDrop:
		return a.withError(k.Drop(ctx, q.name, q.number))
	case askList:
		return listPage(ctx, k, q.name)
	case askRead:
		return readPage(ctx, k, q.name, q.number)
	case askRoom:
		room, err := RoomOf(ctx, k)
		return message{number: uint64(room)}.withError(err)
	}
	return a.withError(fmt.Errorf("%w: it is of kind %d, which a later release may know", ErrInvalid, q.kind))
}

// The flags of a stream in a list.
const (
	flagDropped = 1 << iota
	flagDamaged
	flagLocked
	flagOldKey
)

func (i *Info) flags() map[byte]*bool {
	return map[byte]*bool{flagDropped: &i.Dropped, flagDamaged: &i.Damaged, flagLocked: &i.Locked, flagOldKey: &i.OldKey}
}

const infoSize = 1 + 8 + 8 // and then its name

func listPage(ctx context.Context, k Keeper, after string) (a message) {
	list, err := k.List(ctx)
	for _, info := range list {
		if info.Stream <= after {
			continue
		} else if a.size() >= pageSize {
			a.number = 1
			break
		}
		var flags byte
		for flag, set := range info.flags() {
			if *set {
				flags |= flag
			}
		}
		about := little.AppendUint64(little.AppendUint64([]byte{flags}, info.Length), uint64(info.Bytes))
		a.entries = append(a.entries, append(about, info.Stream...), info.Head, info.Note)
	}
	return a.withError(err)
}

// readPage returns entries that follow one another. Damage is told of by a later page's first index, or by a page with none.
func readPage(ctx context.Context, k Keeper, stream string, from uint64) (a message) {
	size := 0
	err := k.Read(ctx, stream, from, func(index uint64, entry []byte) error {
		if len(a.entries) == 0 {
			a.number = index
		} else if size >= pageSize || len(a.entries) == MaxEntries || index != a.number+uint64(len(a.entries)) {
			return errPageFull
		}
		a.entries, size = append(a.entries, append([]byte(nil), entry...)), size+len(entry)+4
		return nil
	})
	if err != nil && len(a.entries) > 0 {
		a.note, err = []byte{1}, nil
	}
	return a.withError(err)
}
