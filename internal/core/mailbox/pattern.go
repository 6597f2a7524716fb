package mailbox

import "strings"

// FolderMatches reports whether an operator means a folder by a pattern: its name, its special use, or a beginning and a "*".
func FolderMatches(pattern, name, use string) bool {
	if beginning, open := strings.CutSuffix(pattern, "*"); open {
		return strings.HasPrefix(name, beginning) || strings.HasPrefix(name, FolderName(beginning))
	}
	return name == FolderName(pattern) || use != "" && strings.EqualFold(use, pattern)
}
