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

// A virtual folder shows the mail of others, and to import it would double that. But nothing says for sure
// that one is: Gmail's \All has mail that no other folder does. So its messages decide.

// mayBeVirtual goes by RFC 6154 and RFC 8457, and by the prefix that Dovecot's manual uses.
func (all namespaces) mayBeVirtual(l line) bool {
	named := slices.ContainsFunc(all.personal, func(s space) bool {
		return strings.EqualFold(s.prefix, "virtual"+s.separator) && strings.HasPrefix(l.name, s.prefix)
	})
	marked := l.has(`\All`) || l.has(`\Flagged`) || l.has(`\Important`)
	return named || marked && !strings.EqualFold(l.name, mailbox.Inbox)
}

// A look tells messages apart. It has the content only where the rest doesn't suffice, so that most needn't be read.
type look struct {
	size, date int64
	content    mailbox.ContentID
}

// isVirtual reports whether a folder that has never been imported has only mail that the source's real ones have too.
func (j *job) isVirtual(f folder, all []folder, have *merge.Parcel) (bool, error) {
	if !f.mayBeVirtual || find(have, f.here).last.Validity != 0 {
		return false, nil
	}
	var own map[look]int
	var unread error
	for try := range tries { // a message that is moved or deleted meanwhile is missed only once
		found, err := j.looksOf(f, nil)
		if err != nil {
			return false, err
		}
		now, err := j.looksOf(f, found)
		if err != nil {
			return false, err
		}
		unread = j.subtractReal(now, all, found)
		maps.DeleteFunc(now, func(l look, n int) bool { return n <= 0 || try > 0 && own[l] == 0 })
		own = now
		if len(own) == 0 {
			return true, nil
		}
	}
	return false, unread
}

// subtractReal goes on past a folder that can't be read.
func (j *job) subtractReal(from map[look]int, all []folder, alike map[look]int) (unread error) {
	for _, f := range all {
		if !f.exists || f.mayBeVirtual {
			continue
		}
		looks, err := j.looksOf(f, alike)
		if err != nil {
			unread = cmp.Or(unread, fmt.Errorf("it may only show the mail of %s, which can't be read: %w", f.here, err))
		}
		for l, n := range looks {
			from[l] -= n
		}
	}
	return unread
}

// looksOf counts a folder's messages. It reads those whose size and date alike has more than once.
func (j *job) looksOf(f folder, alike map[look]int) (map[look]int, error) {
	entries, err := j.examine(f, new(merge.Import))
	if err != nil {
		return nil, err
	}
	looks := map[look]int{}
	var doubtful []mailbox.Entry
	for _, e := range entries {
		l := look{size: e.Size, date: e.Date}
		if alike[l] > 1 {
			doubtful = append(doubtful, e)
		} else {
			looks[l]++
		}
	}
	if err := j.identify(doubtful); err != nil {
		return nil, err
	}
	for _, e := range doubtful {
		looks[look{content: e.Content}]++
	}
	return looks, nil
}
