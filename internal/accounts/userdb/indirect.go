package userdb

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Lead is a row of the table of aliases whose target is none of the database's accounts. Both are canonical.
type Lead struct{ Alias, Target string }

// indirectAliases returns, by account, the aliases that the leads bring to it and to no other, and then those that end at several.
// An account's name leads no further.
func indirectAliases(known Known, answer []auth.Record, leads []Lead) (found map[string][]auth.Alias, lists []string) {
	if len(leads) == 0 {
		return nil, nil
	}
	targets, owners := map[string][]string{}, map[string][]string{}
	for _, lead := range leads {
		targets[lead.Alias] = append(targets[lead.Alias], lead.Target)
		owners[lead.Alias], owners[lead.Target] = nil, nil
	}
	findOwners(owners, known, answer)
	found = map[string][]auth.Alias{}
	for alias := range targets {
		var ends []string
		way := []string{alias}
		for i := 0; i < len(way) && len(way) <= maxTargets; i++ {
			ends = append(ends, owners[way[i]]...)
			if slices.Contains(owners[way[i]], way[i]) {
				continue
			}
			for _, target := range targets[way[i]] {
				if len(way) <= maxTargets && !slices.Contains(way, target) {
					way = append(way, target)
				}
			}
		}
		switch ends = slices.Compact(ends); {
		case len(ends) > 1, len(way) > maxTargets:
			lists = append(lists, alias)
		case len(ends) == 1 && owners[alias] == nil:
			found[ends[0]] = append(found[ends[0]], auth.Alias{Name: alias, Indirect: true})
		}
	}
	return found, lists
}

// findOwners gives each address in owners the names of the accounts that have it.
func findOwners(owners map[string][]string, known Known, answer []auth.Record) {
	note := func(name string, aliases []auth.Alias) {
		if _, wanted := owners[name]; wanted {
			owners[name] = []string{name}
		}
		for _, alias := range aliases {
			if others, wanted := owners[alias.Name]; wanted && !slices.Contains(others, alias.Name) {
				owners[alias.Name] = append(others, name)
			}
		}
	}
	for _, r := range answer {
		note(r.Name, r.Aliases)
	}
	for name, r := range known.Accounts {
		if r.FromDatabase {
			r.Aliases = nil // the answer has its present ones
		}
		note(name, r.DirectAliases())
	}
}

// localAliases returns the accounts that are not the database's and have indirect aliases, before or now, with only the new ones.
func localAliases(known Known, listed map[string]int, indirect map[string][]auth.Alias) (local []auth.Record) {
	for name, r := range known.Accounts {
		if !r.FromDatabase && listed[name] == 0 && len(r.Aliases)+len(indirect[name]) > 0 {
			r.Aliases = indirect[name]
			local = append(local, r)
		}
	}
	return local
}

// changedAmong returns those of such accounts whose aliases change. The operator's own stay as they are.
func (owners aliasOwners) changedAmong(local []auth.Record, known Known, now time.Time) (changed []auth.Record) {
	for _, r := range local {
		old := known.Accounts[r.Name]
		had := slices.DeleteFunc(slices.Clone(old.Aliases), func(a auth.Alias) bool { return !a.Indirect })
		r.Aliases = append(old.DirectAliases(), owners.of(r, auth.Record{Aliases: had}, now)...)
		if r.Line() != old.Line() {
			changed = append(changed, r)
		}
	}
	return changed
}
