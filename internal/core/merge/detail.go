package merge

import (
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Anybody can write to user+Folder@. Some folders say that their owner wrote or deleted what is in them, so a stranger
// who could file there could forge sent mail, or hide mail. Clients also make such folders with no special use, under names of their own.
var (
	ownersUses  = []string{`\Sent`, `\Drafts`, `\Trash`}
	ownersNames = []string{"sent", "sent items", "sent messages", "sent mail", "drafts", "trash", "deleted items", "deleted messages"}
)

// OpenToDetails reports whether a sender may choose a folder, by the detail of an address. None may that is, or lies under, one of those.
func (a *Account) OpenToDetails(name string) bool {
	levels := strings.Split(name, mailbox.Separator)
	for i, level := range levels {
		id := a.FolderNamed(strings.Join(levels[:i+1], mailbox.Separator))
		if id != 0 && slices.Contains(ownersUses, a.Folder(id).Fact.Use) {
			return false
		}
		if slices.Contains(ownersNames, strings.ToLower(level)) {
			return false
		}
	}
	return true
}
