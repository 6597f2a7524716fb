package protocol

import (
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

func TestAFullWitnessFitsInASector(t *testing.T) {
	const syncs = 1<<42 - 1 // a century's, at a thousand a second
	w := Witness{Pair: math.MaxUint64, Highest: math.MaxUint32, Leaps: math.MaxUint32, PeerBirth: math.MaxUint32, Machine: math.MaxUint64, Clear: true, Provisional: true, Framed: syncs}
	for range maxWitnessed {
		w.Epochs = append(w.Epochs, ledger.Position{Epoch: math.MaxUint64, Seq: syncs})
	}
	w.Withdrawals, w.Unsent, w.FileSystems = 1<<16, syncs, 4096/2 // witness.MaxWithdrawals; a file system for each part of the longest path
	w.Peer, w.KeepsBodies, w.Own, w.Missed = w.Epochs[0], true, w.Epochs[0], Missed{Messages: syncs, Changes: true, In: w.Epochs[0]}
	w.Lodged, w.Missed.Lodged, w.Missed.Found, w.Kept, w.Retired, w.Apart = true, true, true, true, true, true
	w.Birthmark = math.MaxUint32
	w.Term = 30_000_000_000 // it may be the revision of a directory that was restored 30 times
	for i := range w.Missed.Watched {
		w.Missed.Watched[i] = math.MaxUint8
	}
	if n := len(codec.Append(nil, &w)); n > 512-6 {
		t.Errorf("it takes %d bytes", n)
	}
}
