package durability_test

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

func wantNoTrash(r *rig.Rig) {
	r.T.Helper()
	for side := range r.Sides {
		if got := r.LoginAt(side, "ann").Ask("STATUS Trash (MESSAGES)"); strings.Contains(got, "MESSAGES") {
			r.T.Errorf("side %d says %q", side, got)
		}
	}
}

// Bug CO8.
func TestAFolderThatIsDeletedDuringALargeCopyStaysDeleted(t *testing.T) {
	t.Parallel()
	for filed := range copyParts {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			copier := beginCopy(r, "ann", "ann")
			file(r, copier, filed)
			r.Must(r.Login("ann").Do("DELETE Trash"))
			if filed > 0 {
				file(r, copier, copyParts-filed)
			} else if _, _, err := copier.File(r.T.Context()); !errors.Is(err, mailbox.ErrNoFolder) {
				r.T.Errorf("a COPY that had made no copies got %v", err)
			}
			copier.Close()
			r.Settle()
			wantNoTrash(r)
			wantUsage(r, "ann", copyParts*copyPart)
		})
	}
}

// Bug RP1.
func TestALargeCopyFollowsAFolderThatIsMadeAndRenamedApart(t *testing.T) {
	t.Parallel()
	for filed := range copyParts {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.Part()
			other := r.Login("ann")
			r.Must(errors.Join(other.Do("DELETE Trash"), other.Do("CREATE Trash")))
			copier := beginCopy(r, "ann", "ann")
			file(r, copier, filed)
			r.Must(errors.Join(other.Do("RENAME Trash Old"), other.Do("RENAME Old Kept")))
			file(r, copier, copyParts-filed)
			copier.Close()
			r.Rejoin()
			r.Settle()
			wantNoTrash(r)
			if got := other.Ask("STATUS Kept (MESSAGES)"); !strings.Contains(got, "MESSAGES 12") {
				r.T.Errorf("after %d parts: %q", filed, got)
			}
		})
	}
}
