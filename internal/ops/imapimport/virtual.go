package imapimport

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A virtual folder shows the mail of others, and to import it would double that. But no name or mark says for sure
// that one is: Gmail's \All has mail that no other folder does, and a real folder may have only its user's copies.
// So one is left out only if the source shows it to be virtual, and its messages are all elsewhere.

// mayBeVirtual goes by RFC 6154 and RFC 8457, and by the prefix that Dovecot's manual uses.
// Dovecot and Gmail keep virtual folders under a prefix of their own, so one beside or below the inbox is real.
func (all namespaces) mayBeVirtual(l line) bool {
	named := slices.ContainsFunc(all.personal, func(s space) bool {
		return strings.EqualFold(s.prefix, "virtual"+s.separator) && strings.HasPrefix(l.name, s.prefix)
	})
	marked := l.has(`\All`) || l.has(`\Flagged`) || l.has(`\Important`)
	top, _, nested := strings.Cut(l.name, l.separator)
	prefixed := nested && l.separator != "" && !strings.EqualFold(top, mailbox.Inbox)
	return named || marked && prefixed
}

// keepsApart reports whether a folder is under a prefix that is the server's, and not one of its user's folders.
func (all namespaces) keepsApart(l line) bool {
	return strings.HasPrefix(l.name, "[") || // as in [Gmail]
		len(all.personal) > 1 && slices.ContainsFunc(all.personal, func(s space) bool { return s.prefix != "" && strings.HasPrefix(l.name, s.prefix) })
}

// markVirtual finds those that have no mark. Dovecot keeps them in a namespace of their own.
func (j *job) markVirtual(folders []folder) {
	for i, f := range folders {
		if f.exists && f.keptApart && !f.mayBeVirtual {
			status, err := j.source.examine(f.there) // its import reports any error
			folders[i].mayBeVirtual = err == nil && status.Messages > 0 && j.showsOthersMail(f, false)
		}
	}
}

// showsOthersMail asks where the examined folder's first message really is. Only Dovecot can say.
func (j *job) showsOthersMail(f folder, ifUnknown bool) bool {
	answers, _ := j.source.ask("FETCH", "FETCH 1 (X-MAILBOX)")
	for _, fields := range answers {
		if home := fields.At(0).List.Get("X-MAILBOX").String(); home != "" {
			return home != f.there
		}
	}
	return ifUnknown
}

// A look tells messages apart. Size and date can show that two differ, but only the content that they are the same.
type look struct {
	size, date int64
	content    mailbox.ContentID
}

// isVirtual reports whether a folder of which no mail has been imported has only mail that the source's real ones have too.
func (j *job) isVirtual(f folder, all []folder, have *merge.Parcel) (bool, error) {
	if here := find(have, f.here); !f.mayBeVirtual || here.last.Validity != 0 && here.Messages > 0 {
		return false, nil
	}
	sizes := map[int64]bool{} // that f has had
	list := func(in folder) ([]mailbox.Entry, error) {
		entries, err := j.examine(in, new(merge.Import))
		if in.mayBeVirtual {
			for _, e := range entries {
				sizes[e.Size] = true
			}
		}
		return slices.DeleteFunc(entries, func(e mailbox.Entry) bool { return !sizes[e.Size] }), err
	}
	alike, err := isAllElsewhere(f, all, list)
	if !alike { // so no mail need be read
		return false, err
	}
	// Where the source can't say, as for an empty one, the folder's place decides.
	status, err := j.source.examine(f.there)
	if err != nil || status.Messages == 0 && !f.keptApart || status.Messages > 0 && !j.showsOthersMail(f, f.keptApart) {
		return false, err
	}
	return isAllElsewhere(f, all, func(in folder) ([]mailbox.Entry, error) {
		entries, err := list(in)
		if err != nil {
			return nil, err
		}
		return entries, j.identify(entries)
	})
}

// A lister returns those of a folder's messages that are worth comparing.
type lister func(folder) ([]mailbox.Entry, error)

func isAllElsewhere(f folder, all []folder, list lister) (bool, error) {
	var own map[look]int
	var unread error
	for try := range tries { // a message that is moved or deleted meanwhile is missed only once
		now, err := list.looksOf(f)
		if err != nil {
			return false, err
		}
		unread = subtractReal(now, all, list)
		maps.DeleteFunc(now, func(l look, n int) bool { return n <= 0 || try > 0 && own[l] == 0 })
		own = now
		if len(own) == 0 {
			return true, nil
		}
	}
	return false, unread
}

// subtractReal goes on past a folder that can't be read.
func subtractReal(from map[look]int, all []folder, list lister) (unread error) {
	for _, f := range all {
		if !f.exists || f.mayBeVirtual {
			continue
		}
		looks, err := list.looksOf(f)
		if err != nil {
			unread = cmp.Or(unread, fmt.Errorf("it may only show the mail of %s, which can't be read: %w", f.here, err))
		}
		for l, n := range looks {
			from[l] -= n
		}
	}
	return unread
}

// looksOf counts a folder's messages, by their contents if those have been read.
func (list lister) looksOf(f folder) (map[look]int, error) {
	entries, err := list(f)
	if err != nil {
		return nil, err
	}
	looks := map[look]int{}
	for _, e := range entries {
		looks[look{e.Size, e.Date, e.Content}]++
	}
	return looks, nil
}
