package imapimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap/wire"
	"twinbox.dev/twinbox/internal/frontend/namespace"
)

// What the source's folders and keywords are called here. Each run must come to the same names.

// asUTF8 takes bytes that aren't UTF-8 for Windows-1252, which any are.
func asUTF8(raw string) string {
	if utf8.ValidString(raw) {
		return raw
	}
	text, _ := charmap.Windows1252.NewDecoder().String(raw)
	return text
}

var shifted = regexp.MustCompile(`&[A-Za-z0-9+,]*-`)

// readable returns a name as its user sees it. Servers list whatever a client or a file system has given them,
// so it decodes each piece that is modified UTF-7, and leaves the rest, such as "R&D", as it is.
func readable(listed string) string {
	return shifted.ReplaceAllStringFunc(asUTF8(listed), func(piece string) string {
		text, strict := wire.DecodeUTF7(piece)
		spare := 6 * (len(piece) - len("&-")) % 16 // bits
		encodesASCII := strings.ContainsFunc(text, func(c rune) bool { return c < utf8.RuneSelf })
		if strict || encodesASCII && spare < 6 {
			return text
		}
		return piece
	})
}

// localName drops the prefix of the personal namespace (RFC 2342) from a readable name, and swaps the source's separator with ours.
// Another's folder gets the name that it will have here, for the sake of the user's subscription to it.
func (spaces namespaces) localName(name, separator string) (_ string, own bool) {
	for i, foreign := range slices.Concat(spaces.other, spaces.shared) {
		prefix := readable(foreign.prefix)
		if prefix == "" || !strings.HasPrefix(name+separator, prefix) {
			continue
		}
		switch rest, _ := strings.CutPrefix(name, prefix); {
		case separator != mailbox.Separator || rest == name: // an owner's name may have dots
			return "", false
		case i >= len(spaces.other):
			return namespace.Public + rest, false
		case !strings.Contains(rest, mailbox.Separator): // as Dovecot names an inbox
			return namespace.Shared + rest + mailbox.Separator + mailbox.Inbox, false
		default:
			return namespace.Shared + rest, false
		}
	}
	if len(spaces.personal) > 0 {
		name = withoutPrefix(name, readable(spaces.personal[0].prefix))
	}
	if separator != "" {
		name = strings.NewReplacer(separator, mailbox.Separator, mailbox.Separator, separator).Replace(name)
	}
	name = strings.Map(func(c rune) rune {
		if unspeakable(c) {
			return '_'
		}
		return c
	}, name)
	return mailbox.FolderName(name), name != ""
}

// withoutPrefix takes "INBOX." in any case, as servers do.
func withoutPrefix(name, prefix string) string {
	start := name[:min(len(name), len(prefix))]
	if start == prefix || strings.HasPrefix(prefix, mailbox.Inbox) && strings.EqualFold(start, prefix) {
		return name[len(start):]
	}
	return name
}

// unspeakable reports whether our IMAP refuses a folder's name for a character, so that nobody could open the folder.
func unspeakable(c rune) bool { return unicode.IsControl(c) || unicode.In(c, unicode.Zl, unicode.Zp) }

// withFitLevels replaces those that no folder may have here: "", "." and "..".
func withFitLevels(name string) string {
	levels := strings.Split(name, mailbox.Separator)
	for i, level := range levels {
		if level == "" || level == "." || level == ".." {
			levels[i] = strings.Repeat("_", max(len(level), 1))
		}
	}
	return strings.Join(levels, mailbox.Separator)
}

// isOdd reports whether no client could have given a name here.
func isOdd(listed string) bool {
	name, strict := wire.DecodeUTF7(listed)
	return !strict || strings.ContainsFunc(name, unspeakable)
}

// claim ranks the folders that would have one name here. The lowest keeps it.
func claim(f folder) string {
	return fmt.Sprint(!strings.EqualFold(f.there, mailbox.Inbox), isOdd(f.there), f.there)
}

// tellApart adds folders whose names are taken, as "Name (2)" and so on.
func tellApart(folders, namesakes []folder) []folder {
	slices.SortFunc(namesakes, func(x, y folder) int { return strings.Compare(claim(x), claim(y)) })
	for _, f := range namesakes {
		wanted := f.here
		for n := 2; slices.ContainsFunc(folders, func(other folder) bool { return other.here == f.here }); n++ {
			f.here = fmt.Sprintf("%s (%d)", wanted, n)
		}
		f.whyRenamed, f.subscribed = "another folder is called "+wanted, true
		folders = append(folders, f)
	}
	return folders
}

var systemFlags = []string{mailbox.Seen, mailbox.Answered, mailbox.Flagged, mailbox.Deleted, mailbox.Draft}

// flagsOf drops \Recent, and whatever else only that server knows. A keyword that IMAP doesn't allow would break our
// clients, so it gets a spelling that is allowed. odd hears of each such, and with "" of each that a message has no room for.
func flagsOf(flags []string, odd func(theirs, ours string)) (names []string) {
	const longestKeyword = 255
	for _, flag := range flags {
		name := keywordFor(flag)
		system := slices.IndexFunc(systemFlags, func(s string) bool { return strings.EqualFold(s, flag) })
		switch {
		case system >= 0:
			name = systemFlags[system]
		case strings.HasPrefix(flag, `\`) || flag == "":
			continue
		case len(name) > longestKeyword || mailbox.KeywordBytes(names...)+mailbox.KeywordBytes(name) > mailbox.MaxKeywordBytes:
			odd(flag, "")
			continue
		case name != flag:
			odd(flag, name)
		}
		if !slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) }) {
			names = append(names, name)
		}
	}
	return names
}

// keywordFor returns an atom (RFC 9051, section 9). Other letters than ASCII's are encoded as Thunderbird does in its tags.
func keywordFor(flag string) string {
	if strings.ContainsFunc(flag, func(c rune) bool { return c < ' ' || c > '~' }) {
		flag = wire.EncodeUTF7(asUTF8(flag))
	}
	const specials = ` (){%*"\]`
	if !strings.ContainsAny(flag, specials) {
		return flag
	}
	return strings.Map(func(c rune) rune {
		if strings.ContainsRune(specials+"[", c) { // some clients would look for its "]"
			return '_'
		}
		return c
	}, flag)
}
