package merge

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A side that is apart may take back an agreed UID, as its disk has damaged the body. Such a disk is likely to be
// replaced before the peer has heard of that. So the witness has the latest of them too, and the peer honours those in the rebuild.

// Withdrawal is the hash of a message and the number that it has lost. That number never comes back, so an old one does no harm.
type Withdrawal [withdrawalSize]byte

// Withdrawals is the latest, newest first. They must fit in the witness's sector.
type Withdrawals [maxWithdrawals * withdrawalSize]byte

const (
	withdrawalSize = 6
	maxWithdrawals = 20
)

// Add drops the oldest.
func (all *Withdrawals) Add(w Withdrawal) {
	copy(all[withdrawalSize:], all[:])
	copy(all[:], w[:])
}

func (all *Withdrawals) has(w Withdrawal) bool {
	for one := range slices.Chunk(all[:], withdrawalSize) {
		if Withdrawal(one) == w {
			return true
		}
	}
	return false
}

func withdrawalOf(id mailbox.ID, f *ledger.Folder, uid mailbox.UID) Withdrawal {
	text := id[:]
	for _, n := range [...]uint64{uint64(f.ID()), uint64(f.Era), uint64(uid)} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	sum := sha256.Sum256(text)
	return Withdrawal(sum[:])
}

// honourWithdrawals takes from a message the numbers that the peer's lost disk had taken back.
func (a *Account) honourWithdrawals(m *ledger.Message) {
	if a.Self.PeerWithdrew == (Withdrawals{}) {
		return
	}
	for _, place := range slices.Clone(m.Places) {
		if f := a.Folder(place.Folder); a.Self.PeerWithdrew.has(withdrawalOf(m.ID, f, place.UID)) {
			a.withdrawLost(f, place.UID)
		}
	}
}
