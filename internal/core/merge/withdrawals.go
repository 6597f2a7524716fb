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
// It keeps those of a declaration too.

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

// witnessDeclared comes before a side that has declared its peer gone takes back a UID. The peer may only be cut off,
// and take that UID for agreed if it can have had it. A full witness changes nothing: the peer is most likely lost, so the UID must go.
func (a *Account) witnessDeclared(f *ledger.Folder, uid mailbox.UID) {
	if a.Self.Withdrew == nil || uid >= max(f.Agreed.Next, f.Reach.Offered, f.Reach.Known) {
		return
	}
	if e, ok := a.Ledger.Entry(f, uid); ok {
		a.Self.Withdrew(withdrawalOf(e.Message, f, uid))
	}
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
