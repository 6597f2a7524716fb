package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"twinbox.dev/twinbox/internal/support/amount"
)

// KnownLack returns an error if a backup was found to lack mail when it was taken.
func (b *Backup) KnownLack() error {
	switch {
	case b.Unfilled:
		return b.whole(b.Dir)
	case b.Lacking > 0:
		return fmt.Errorf("%s is incomplete: it lacks %s", b.Dir, amount.Count(b.Lacking, "message"))
	case !b.Complete && b.saysIfComplete():
		return fmt.Errorf("%s may be incomplete: the server had not found all of its mail sound", b.Dir)
	}
	return nil
}

// saysIfComplete is false for the manifests of release 1.0.0, which have no files' times either.
func (m manifest) saysIfComplete() bool {
	for _, f := range m.Files {
		if f.Modified != 0 {
			return true
		}
	}
	return false
}

// CheckChoice refuses a backup that was only found as the newest in a folder, if it lacks mail and an earlier one doesn't.
// Each has mail that the other may lack, so the operator must choose.
func (b *Backup) CheckChoice(named string) error {
	lack := b.KnownLack()
	if lack == nil || b.Dir == named {
		return nil
	}
	entries, err := os.ReadDir(named)
	for _, e := range slices.Backward(entries) {
		earlier, err := Find(filepath.Join(named, e.Name()))
		if err == nil && e.Name() != partialDir && earlier.KnownLack() == nil {
			return fmt.Errorf("%w. The newest whole backup is %s. Name the one that you want; `twinbox restore account` can then add mail from the other", lack, earlier.Dir)
		}
	}
	return err
}
