package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// rulings has the latest command for each part of an account's auth.Rules, quota and members, as part=date=value, with spaces between.
// Each has its own date, so nothing that the other side did meanwhile lifts a lock or brings an app password back.
// See journal/login-rules.md.
type rulings string

type ruling struct {
	at    int64 // Unix nanoseconds
	value string
}

func (text rulings) parse() map[string]ruling {
	all := map[string]ruling{}
	for item := range strings.FieldsSeq(string(text)) {
		part, rest, _ := strings.Cut(item, "=")
		date, value, _ := strings.Cut(rest, "=")
		at, _ := strconv.ParseInt(date, 10, 64) // one that is damaged is the oldest
		all[part] = ruling{at, value}
	}
	return all
}

func rulingsOf(all map[string]ruling) rulings {
	items := slices.Sorted(maps.Keys(all))
	for i, part := range items {
		items[i] = fmt.Sprintf("%s=%d=%s", part, all[part].at, all[part].value)
	}
	return rulings(strings.Join(items, " "))
}

// after adds a command, which comes after those that it knows of whatever the clock says.
func (text rulings) after(changes auth.RuleChanges) rulings {
	all, at := text.parse(), time.Now().UnixNano()
	for part := range changes {
		at = max(at, all[part].at+1)
	}
	// A domain's command comes only to a line with no lock by name. 1.1.0, or an editor, may have lifted that.
	if _, ofDomain := changes[auth.DomainLockPart]; ofDomain && all[auth.NameLockPart].value != "" {
		all[auth.NameLockPart] = ruling{at: all[auth.NameLockPart].at + 1}
	}
	for part, value := range changes {
		all[part] = ruling{at, value}
	}
	return rulingsOf(all)
}

// merged also returns what either side's line may lack. The other parts may have been edited by hand since.
func (text rulings) merged(other rulings) (_ rulings, news auth.RuleChanges) {
	if text == other {
		return text, nil
	}
	ours, theirs := text.parse(), other.parse()
	all := maps.Clone(ours)
	for part, r := range theirs {
		if cmp.Or(cmp.Compare(r.at, ours[part].at), strings.Compare(r.value, ours[part].value)) >= 0 {
			all[part] = r
		}
	}
	news = auth.RuleChanges{}
	for part, r := range all {
		if ours[part] != theirs[part] {
			news[part] = r.value
		}
	}
	// A side that didn't know of a lock by name has since locked or unlocked the domain.
	if name := all[auth.NameLockPart]; ours[auth.LockPart] != theirs[auth.LockPart] && name.value != "" && all[auth.DomainLockPart].at >= name.at {
		news[auth.LockPart] = name.value
	}
	return rulingsOf(all), news
}

// beyond returns the changes that the other side has yet to make.
func (text rulings) beyond(other rulings) auth.RuleChanges {
	all, news := text.merged(other)
	if len(news) > 0 {
		merged, theirs := all.parse(), other.parse()
		maps.DeleteFunc(news, func(part, _ string) bool { return merged[part] == theirs[part] })
	}
	return news
}

// changes returns all that the commands have made of the rules.
func (text rulings) changes() auth.RuleChanges {
	_, all := text.merged("")
	return all
}

// asEditedSince keeps an old command of the peer's from undoing a later edit of its line. That line has the last word if the
// command let somebody in, or if ours agrees with it on a new machine, to which every command is news.
func (b book) asEditedSince(news auth.RuleChanges, e entry, listing listed, weAreNew bool) auth.RuleChanges {
	if news.OnlyQuotas() || listing.Key != e.Key || listing.Line == "" {
		return news
	}
	theirs, _, _ := auth.ParseLine(listing.Line)
	ours, _ := b.Find(e.Name)
	for part, commanded := range e.Rules.parse() {
		value, isNews := news[part]
		now, isRule := theirs.Rules.Part(part)
		here, _ := ours.Rules.Part(part)
		if isNews && isRule && value == commanded.value && (auth.LetsIn(part, value) || weAreNew && here == now) {
			news[part] = now
		}
	}
	return news
}

// lacksLine reports whether there is no line to put an entry's rules in. A database's takes them when it is written again.
func (b book) lacksLine(e entry, listing listed) bool {
	both := b.history[e.Key].merged(e)
	if _, line := b.Find(both.Name); line != "" || both.gone() {
		return false
	}
	theirs, _, _ := auth.ParseLine(listing.Line)
	return listing.Line != "" && !theirs.FromDatabase
}

// putRules changes an account's line. A database's may just have been replaced, and nobody edits it, so it takes every ruling.
func (b book) putRules(key string, news auth.RuleChanges) {
	e := b.history[key]
	if e.Rules == "" || e.gone() {
		return
	}
	record, line := b.Find(e.Name)
	if record.FromDatabase {
		news = e.Rules.changes()
	}
	if line != "" && record.Key() == key {
		b.Put(auth.WithRules(line, news))
	}
}

// recallRules gives a database's accounts the rulings back that an old copy of the file lacks, and returns those accounts.
func (h history) recallRules(accounts map[string]auth.Record) (recalled []auth.Record) {
	for _, e := range h {
		r := accounts[e.Name]
		rules := r.Rules.With(e.Rules.changes())
		if r.FromDatabase && r.Key() == e.Key && !rules.Equal(r.Rules) {
			r.Rules = rules
			accounts[r.Name] = r
			recalled = append(recalled, r)
		}
	}
	return recalled
}
