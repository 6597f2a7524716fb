package bodysync

import (
	"encoding/binary"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
)

// kind says what a frame is for. The numbers are part of the peer protocol: add new ones at the end.
type kind byte

const (
	// From the side that has bodies. Each but kindRun names one.
	kindPush     kind = iota // a record that nobody asked for
	kindRun                  // records that were asked for
	kindPart                 // a piece of a long record
	kindLastPart             // its last piece
	kindAbsent               // there is no sound copy; forget any pieces

	// From the side that wants them. The count is of the pushes that it has taken.
	kindWant  // send these; with no ids, it only reports the count
	kindHurry // these were wanted in bulk, and are now urgent

	// The count numbers the offer.
	kindOffer  // pull these
	kindAnswer // they are here

	// For the disks. See segment.Throttle.
	kindPause
	kindResume

	// The count numbers the request.
	kindWantHeaders
	kindHeaders // the next few, in the order asked for, and compressed together

	kinds
)

// track is how soon a body is needed.
type track byte

const (
	urgent track = iota
	bulk
	tracks
)

const (
	idSize = len(mailbox.ContentID{})
	maxIDs = 1024
)

var errBadFrame = errors.New("the peer sent a malformed frame of bodies")

// A frame is the length of its tagged fields, those fields, and then data. The data stays
// outside the fields, so that it is sent from where it lies and stored from where it arrives.
type frame struct {
	kind     kind
	track    track
	count    int64
	ids      []mailbox.ContentID
	lengths  []int // of each id's share of the data, if there are several
	age      int64 // of an offer's newest body, in seconds
	meanSize int64 // of the bodies that are wanted
	// had is what an earlier link has brought of a record: in a want of that one alone, and in its parts if they go on from there.
	// Protocol 13 ignores it, and sends the whole record.
	had prefix

	data []byte
}

// prefix describes the first bytes of a record. One body can have different records, so a length alone won't do.
type prefix struct {
	length int64
	sum    uint64
}

// Code implements codec.Record.
func (f *frame) Code(c *codec.Coder) {
	codec.Int(c, 1, &f.kind)
	codec.Int(c, 2, &f.track)
	codec.Int(c, 3, &f.count)
	f.codeIDs(c, 4)
	codec.Ints(c, 5, &f.lengths)
	codec.Int(c, 6, &f.meanSize)
	codec.Int(c, 7, &f.had.length)
	codec.Int(c, 8, &f.had.sum)
	codec.Int(c, 9, &f.age)
}

// codeIDs puts them end to end, in one field.
func (f *frame) codeIDs(c *codec.Coder, tag codec.Tag) {
	joined := make([]byte, 0, len(f.ids)*idSize)
	for _, id := range f.ids {
		joined = append(joined, id[:]...)
	}
	codec.Bytes(c, tag, &joined)
	if !c.Decoding() {
		return
	}
	f.ids = slices.Grow(f.ids, len(joined)/idSize)
	for ; len(joined) >= idSize; joined = joined[idSize:] {
		f.ids = append(f.ids, mailbox.ContentID(joined))
	}
}

// head encodes all but the data.
func (f frame) head() []byte {
	b := codec.Append(make([]byte, 4, 64+len(f.ids)*(idSize+5)), &f)
	binary.LittleEndian.PutUint32(b, uint32(len(b)-4))
	return b
}

// decode returns a frame whose data is part of b.
func decode(b []byte) (f frame, err error) {
	if len(b) < 4 {
		return f, errBadFrame
	}
	length, rest := int64(binary.LittleEndian.Uint32(b)), b[4:]
	if length > int64(len(rest)) || codec.Decode(rest[:length], &f) != nil {
		return f, errBadFrame
	}
	if f.data = rest[length:]; !f.valid() {
		return f, errBadFrame
	}
	return f, nil
}

func (f *frame) valid() bool {
	if f.kind >= kinds || f.track >= tracks || f.count < 0 || f.had.length < 0 || len(f.ids) > maxIDs || len(f.data) > body.Small {
		return false
	}
	switch f.kind {
	case kindRun:
		return f.lengthsAddUp()
	case kindHeaders:
		return true // until they are unpacked
	case kindPush, kindPart, kindLastPart:
		return len(f.ids) == 1
	case kindAbsent:
		return len(f.ids) == 1 && len(f.data) == 0
	case kindWantHeaders:
		return len(f.ids) > 0 && len(f.data) == 0
	}
	return len(f.data) == 0
}

func (f *frame) lengthsAddUp() bool {
	left := len(f.data)
	for _, n := range f.lengths {
		if n < 0 || n > left {
			return false
		}
		left -= n
	}
	return left == 0 && len(f.lengths) == len(f.ids)
}

// with returns the parts of a frame that carries bytes for each of several ids.
func (f frame) with(pieces []body.Loaded) [][]byte {
	parts := make([][]byte, 1, 1+len(pieces))
	f.ids, f.lengths = slices.Grow(f.ids, len(pieces)), slices.Grow(f.lengths, len(pieces))
	for _, s := range pieces {
		f.ids, f.lengths, parts = append(f.ids, s.ID), append(f.lengths, len(s.Bytes)), append(parts, s.Bytes)
	}
	parts[0] = f.head()
	return parts
}

// pieces undoes with.
func (f frame) pieces() []body.Loaded {
	pieces, rest := make([]body.Loaded, len(f.ids)), f.data
	for i, n := range f.lengths {
		pieces[i], rest = body.Loaded{ID: f.ids[i], Bytes: rest[:n]}, rest[n:]
	}
	return pieces
}

// only returns some of its pieces. It moves them up in its data, so that they lie end to end in all.
func (f frame) only(keep func(i int) bool) (kept []body.Loaded, all []byte) {
	pieces := f.pieces()
	kept, all = pieces[:0], f.data[:0]
	for i, r := range pieces {
		if !keep(i) {
			continue
		}
		place := f.data[len(all):][:len(r.Bytes)]
		if len(kept) < i {
			copy(place, r.Bytes)
		}
		kept, all = append(kept, body.Loaded{ID: r.ID, Bytes: place}), all[:len(all)+len(place)]
	}
	return kept, all
}
