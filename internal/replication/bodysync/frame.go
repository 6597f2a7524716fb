package bodysync

import (
	"encoding/binary"
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/body"
)

// kind is a frame's first byte. Then come a track, a count, the number of ids, the ids, and data or figures.
type kind byte

const (
	// From the side that has bodies. Each but kindRun names one.
	kindPush     kind = iota // a record that nobody asked for
	kindRun                  // records that were asked for: the length of each (4), then the records
	kindPart                 // a piece of a large record
	kindLastPart             // its last piece
	kindAbsent               // there is no sound copy; forget any pieces

	// From the side that wants them. The count is of the pushes that it has taken, and the figure the bodies' mean size.
	kindWant  // send these; with no ids, it only reports the count
	kindHurry // these were wanted in bulk, and are now urgent

	// For the window.
	kindTaken // the count is of the bytes of data taken on the track; the figures are those on each bulk connection
	kindPing  // the count numbers it
	kindPong  // the figure is when it arrived, in nanoseconds of the carrier's life

	// The count numbers the offer.
	kindOffer  // pull these
	kindAnswer // they are here

	// For the disks. See segment.Throttle.
	kindPause
	kindResume

	kinds
)

func (k kind) figures() int {
	switch k {
	case kindTaken:
		return peer.BulkStreams
	case kindWant, kindHurry, kindPong:
		return 1
	}
	return 0
}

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

type frame struct {
	kind    kind
	track   track
	count   int64
	ids     []mailbox.ContentID
	data    []byte
	figures []int64
	run     []body.Loaded // of a kindRun that has been received
}

// head encodes all but the data, which is sent from where it is.
func (f frame) head() []byte {
	b := append(make([]byte, 0, 16+len(f.ids)*idSize), byte(f.kind), byte(f.track))
	b = binary.AppendUvarint(b, uint64(f.count))
	b = binary.AppendUvarint(b, uint64(len(f.ids)))
	for _, id := range f.ids {
		b = append(b, id[:]...)
	}
	for _, n := range f.figures {
		b = binary.LittleEndian.AppendUint64(b, uint64(n))
	}
	return b
}

// decode returns a frame whose data is part of b.
func decode(b []byte) (f frame, err error) {
	if len(b) < 2 || b[0] >= byte(kinds) || b[1] >= byte(tracks) {
		return f, errBadFrame
	}
	f.kind, f.track, b = kind(b[0]), track(b[1]), b[2:]
	var ids int64
	for _, field := range [...]*int64{&f.count, &ids} {
		n, used := binary.Uvarint(b)
		if *field = int64(n); used <= 0 || *field < 0 {
			return f, errBadFrame
		}
		b = b[used:]
	}
	if ids > int64(min(maxIDs, len(b)/idSize)) {
		return f, errBadFrame
	}
	f.ids = make([]mailbox.ContentID, ids)
	for i := range f.ids {
		b = b[copy(f.ids[i][:], b):]
	}
	for range f.kind.figures() {
		if len(b) < 8 {
			return f, errBadFrame
		}
		f.figures, b = append(f.figures, int64(binary.LittleEndian.Uint64(b))), b[8:]
	}
	f.data = b
	if f.kind == kindRun {
		return f, f.splitRun()
	}
	if f.kind <= kindAbsent && ids != 1 || f.kind >= kindAbsent && len(b) > 0 || len(b) > body.Small {
		return f, errBadFrame
	}
	return f, nil
}

// runParts returns the parts of a frame of records.
func runParts(t track, run []body.Loaded) [][]byte {
	f := frame{kind: kindRun, track: t}
	parts := make([][]byte, 1, 1+len(run))
	for _, r := range run {
		f.ids, parts = append(f.ids, r.ID), append(parts, r.Bytes)
	}
	parts[0] = f.head()
	for _, r := range run {
		parts[0] = binary.LittleEndian.AppendUint32(parts[0], uint32(len(r.Bytes)))
	}
	return parts
}

// splitRun fills in run, and leaves only the records in data.
func (f *frame) splitRun() error {
	if len(f.data) < 4*len(f.ids) {
		return errBadFrame
	}
	lengths, rest := f.data, f.data[4*len(f.ids):]
	f.data = rest
	for i, id := range f.ids {
		n := int64(binary.LittleEndian.Uint32(lengths[4*i:]))
		if n > int64(len(rest)) {
			return errBadFrame
		}
		f.run, rest = append(f.run, body.Loaded{ID: id, Bytes: rest[:n]}), rest[n:]
	}
	if len(rest) > 0 || len(f.data) > body.Small {
		return errBadFrame
	}
	return nil
}
