package merge

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A side that is apart may take back an agreed UID, as its disk has damaged the body. Such a disk is likely to be replaced
// before the peer has heard of that. So the witness keeps each until the peer has, and the peer honours those in the rebuild.

// Withdrawal is the hash of a message and the number that it has lost. That number never comes back, so an old one does no harm.
type Withdrawal uint64

func withdrawalOf(id mailbox.ID, f *ledger.Folder, uid mailbox.UID) Withdrawal {
	text := id[:]
	for _, n := range [...]uint64{uint64(f.ID()), uint64(f.Era), uint64(uid)} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	sum := sha256.Sum256(text)
	return Withdrawal(binary.BigEndian.Uint64(sum[:]))
}

// honourWithdrawals takes from a message the numbers that the peer's lost disk had taken back.
func (a *Account) honourWithdrawals(m *ledger.Message) {
	if len(a.Self.PeerWithdrew) == 0 {
		return
	}
	for _, place := range slices.Clone(m.Places) {
		f := a.Ledger.Folder(place.Folder)
		if _, withdrawn := slices.BinarySearch(a.Self.PeerWithdrew, withdrawalOf(m.ID, f, place.UID)); withdrawn {
			a.withdrawLost(f, place.UID)
		}
	}
}
