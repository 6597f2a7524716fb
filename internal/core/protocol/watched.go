package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The peer drops a lost disk's stream once both disks have what was in it, and its stand-in then lists it as dropped. A stream that
// is merely gone proves nothing, as the stand-in may have been wiped. That takes all its streams at once, so watching one
// is enough to notice it, and the witness has room for no more than a few.

// MostWatched is how many streams can be watched at once, at all of a side's stand-ins.
const MostWatched = 4

const watchedBytes = 4

// Watched has hashes of streams' names, and zeros.
type Watched [MostWatched * watchedBytes]byte

// Any reports whether a stream is being watched.
func (w Watched) Any() bool { return w != Watched{} }

func hashOfStream(name string) uint32 { return uint32(xxhash.Sum64String(name)) | 1 }

func (w *Watched) placeOf(hash uint32) []byte {
	for place := range slices.Chunk(w[:], watchedBytes) {
		if binary.BigEndian.Uint32(place) == hash {
			return place
		}
	}
	return nil
}

// See takes a stand-in's listing: some streams of lost disks that it still has, and all that it has dropped.
func (m *Missed) See(kept, dropped []string) {
	if !m.Lodged {
		return
	}
	for _, name := range dropped {
		clear(m.Watched.placeOf(hashOfStream(name)))
	}
	for _, name := range kept {
		m.Found = true
		if hash, free := hashOfStream(name), m.Watched.placeOf(0); free != nil && m.Watched.placeOf(hash) == nil {
			binary.BigEndian.PutUint32(free, hash)
		}
	}
}

// MadeGood reports whether each stream that was watched has been dropped. The caller checks that no stand-in has any other.
func (m Missed) MadeGood() bool { return m.Found && !m.Watched.Any() }
