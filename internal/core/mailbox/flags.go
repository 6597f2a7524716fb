package mailbox

import (
	"slices"
	"strings"
)

// Beats reports whether a change of a flag replaces another. Those that were made in two accounts can have one stamp.
func (f Flag) Beats(other Flag) bool {
	return f.Changed > other.Changed || f.Changed == other.Changed && other.On && !f.On
}

// LaterFlags returns some flags with those of the changes that are later, and whether any is.
func LaterFlags(flags, changes []Flag) (merged []Flag, changed bool) {
	merged = slices.Clone(flags)
	had := (&Message{Flags: flags}).FindFlags()
	for _, flag := range changes {
		if i := had.Index(flag.Name); i < 0 {
			merged, changed = append(merged, flag), true
		} else if flag.Beats(merged[i]) {
			merged[i], changed = flag, true
		}
	}
	return merged, changed
}

// StillApplying returns those of some changes, made in a folder, that apply to a message whose history since is unknown.
// \Deleted stays behind if that may have a move in it.
func (m *Message) StillApplying(changes []Flag, in FolderID) []Flag {
	return slices.DeleteFunc(slices.Clone(changes), func(f Flag) bool { return f.Name == Deleted && (m.Folder != in || m.LastMove() > f.Changed) })
}

// FlagFinder finds names in a list without regard to case, at a cost that doesn't grow with the list.
type FlagFinder[T any] struct {
	list   []T
	nameOf func(T) string
	places map[string]int // nil for a short list, as nearly all are
}

// FindNames returns a finder for a list of flags' names.
func FindNames(names []string) FlagFinder[string] {
	return newFlagFinder(names, func(name string) string { return name })
}

// FindFlags returns a finder for the flags that the message has now.
func (m *Message) FindFlags() FlagFinder[Flag] {
	return newFlagFinder(m.Flags, func(f Flag) string { return f.Name })
}

func newFlagFinder[T any](list []T, nameOf func(T) string) FlagFinder[T] {
	const short = 16
	f := FlagFinder[T]{list: list, nameOf: nameOf}
	if len(list) > short {
		f.places = make(map[string]int, len(list))
		for i, each := range slices.Backward(list) {
			f.places[strings.ToLower(nameOf(each))] = i
		}
	}
	return f
}

// Index returns where the name first is, or -1.
func (f FlagFinder[T]) Index(name string) int {
	if f.places == nil {
		return slices.IndexFunc(f.list, func(each T) bool { return strings.EqualFold(f.nameOf(each), name) })
	}
	if i, found := f.places[strings.ToLower(name)]; found {
		return i
	}
	return -1
}

// Has reports whether the name is in the list.
func (f FlagFinder[T]) Has(name string) bool { return f.Index(name) >= 0 }

// IsAtomChar reports whether a byte may be in an atom of IMAP (RFC 9051, section 9).
func IsAtomChar(c byte) bool { return c > ' ' && c < 0x7f && strings.IndexByte(`(){%*"\]`, c) < 0 }

// IsKeyword reports whether a client could give a message this keyword: it must be an atom.
func IsKeyword(name string) bool {
	return name != "" && !slices.ContainsFunc([]byte(name), func(c byte) bool { return !IsAtomChar(c) })
}
