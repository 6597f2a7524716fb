package manage

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Gap is a folder that has, or had, many unused UIDs.
type Gap struct {
	Account  string `json:"account"`
	Folder   string `json:"folder"`
	Messages uint32 `json:"messages"`
	Unused   int64  `json:"unused_uids"`
}

// renumber takes the folders with a wide gap. One that is named in one account need only have some gap.
func (j job) renumber(ctx context.Context, owner auth.Account) error {
	folders, err := j.Renumberer.Folders(owner.Key())
	if err != nil {
		return err
	}
	folders = slices.DeleteFunc(folders, func(f replica.Spacing) bool { return !j.Query.takesFolder(f.Name, f.Use) })
	least := uint64(merge.WideGap)
	if len(j.Query.Folders) > 0 && !j.Many() {
		if least = 1; len(folders) == 0 {
			return errors.New("it has no such folder; see `twinbox folders`")
		}
	}
	for _, f := range folders {
		if f.Unused >= least && !j.DryRun {
			if f.Unused, err = j.Renumberer.Close(ctx, owner.Key(), f.ID, least); err != nil {
				return err
			}
		}
		if f.Unused >= least {
			j.emit(Line{Gap: &Gap{owner.Name, f.Name, f.Messages, int64(f.Unused)}})
		}
	}
	return nil
}
