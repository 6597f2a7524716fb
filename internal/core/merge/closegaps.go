package merge

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// WideGap is as many Unused UIDs as only a wide jump leaves at once, or a loss beside a very busy folder.
const WideGap = jump / 2

// ErrBeingImported refuses what would keep an import from giving messages their source's UIDs.
var ErrBeingImported = errors.New("its import has not ended: run that without --more first")

// Unused returns how many fewer UIDs a folder would need at least, if it were numbered afresh. One side's lanes hold only half of them.
func Unused(f *ledger.Folder) uint64 {
	return uint64(max(0, int64(f.Next)-1-2*max(f.Holds, int64(f.Messages))-mailbox.BlockUIDs))
}

// CloseGaps numbers a folder afresh under a new UIDVALIDITY, if it has so many Unused UIDs. It returns how many it had, or 0 if it is left alone.
func (a *Account) CloseGaps(id mailbox.FolderID, least uint64) (unused uint64, _ error) {
	f := a.Ledger.Folder(id)
	switch unused = Unused(f); {
	case a.Vacated():
		return 0, ErrVacated
	case f.Name == "" || unused < least:
		return 0, nil
	case a.Ledger.UnderImport():
		return 0, ErrBeingImported
	}
	a.renumber(f, nil)
	return unused, nil
}
