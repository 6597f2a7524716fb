package userdb

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// The database says what an account is like. It never says whose mail is whose: an answer that loses a known name, or
// gives it another id, only puts the account on hold, until the answer changes back or a command settles it.
// Where there are no ids, an answer has changed back only if it has the same stored password. See journal/rows-made-again.md.

// aliasHold is how long mail is deferred for an alias that the database has lost. MTAs give up before.
const aliasHold = 7 * 24 * time.Hour

const (
	renamed = "has the id of an account with another name, so mail is deferred: run `twinbox account rename OLD NEW`; " +
		"if that refuses the name, put the old one back in the database"
	retired = "is in the database, but was removed or renamed here, so mail is deferred: " +
		"run `twinbox account accept` for a new owner, or `twinbox account restore` for the old one"
	doubled = "shares its name or id with another account in the database, so mail is deferred"
)

// Known is a copy of the accounts, before an answer.
type Known struct {
	Accounts map[string]auth.Record // by name, those that commands have added too
	// HadOwner reports whether a name without an account has had one.
	HadOwner func(name string) bool
}

// Plan is what an answer changes.
type Plan struct {
	Put []auth.Record // whole; one that is new has no key yet
	// Aliased has the accounts that are not the database's, and whose indirect aliases change.
	Aliased []auth.Record
	// Refused has the names that the database lists, and that get no account. Troubles says why.
	Refused  map[string]bool
	Troubles []auth.Trouble
	// Contested are the aliases that several accounts have. None of them gets it.
	Contested []string
}

// Reconcile is pure.
func Reconcile(known Known, answer []auth.Record, now time.Time, leads ...Lead) Plan {
	nameWithID := map[string]string{}
	for name, r := range known.Accounts {
		if r.ID != "" {
			nameWithID[r.ID] = name
		}
	}
	answer = keepNames(known, nameWithID, answer)
	names, ids := map[string]int{}, map[string]int{}
	for _, r := range answer {
		names[r.Name]++
		ids[r.ID]++
	}

	plan, t := Plan{Refused: map[string]bool{}}, auth.Tally{}
	var accepted []auth.Record
	holds, claimants := map[string]auth.Hold{}, map[string]auth.Record{}
	refuse := func(name, why string, hold auth.Hold) {
		if !plan.Refused[name] && why != "" {
			t.Note(why, name)
		}
		plan.Refused[name], holds[name] = true, hold
	}
	for _, r := range answer {
		old, exists := known.Accounts[r.Name]
		// `account accept` removes the owner, so only a hold whose owner has left the database may lead to it.
		ownerListedElsewhere := old.ID != "" && r.ID != old.ID && ids[old.ID] > 0
		switch other := nameWithID[r.ID]; {
		case old.Held == auth.UnreadableKey: // the line is the only record of that key
			plan.Refused[r.Name] = true
		case names[r.Name] > 1 || r.ID != "" && ids[r.ID] > 1 && other != r.Name:
			refuse(r.Name, doubled, auth.Ambiguous)
		case ownerListedElsewhere && other == "":
			refuse(r.Name, "", auth.Renaming)
		case ownerListedElsewhere:
			refuse(r.Name, renamed, auth.Renaming)
		case other != "" && other != r.Name:
			refuse(r.Name, renamed, auth.OthersID)
		case r.ID != old.ID && slices.Contains(old.FormerIDs, r.ID):
			refuse(r.Name, "", auth.FormerID)
		case r.Held == auth.NoID && len(old.OwnersIDs()) > 0:
			refuse(r.Name, "", auth.NoID)
		case exists && old.ExpectedID() != "" && r.ID != "" && r.ID != old.ExpectedID():
			refuse(r.Name, "", auth.OtherID)
		case r.Held == auth.OtherPassword, !old.Recognises(r), mayBeMadeAgain(r, old):
			refuse(r.Name, "", auth.OtherPassword)
		case !exists && known.HadOwner(r.Name):
			refuse(r.Name, retired, "")
		default:
			accepted = append(accepted, r)
		}
		if holds[r.Name] != "" {
			claimants[r.Name] = r
		}
	}

	indirect, lists := indirectAliases(known, answer, leads)
	for i, r := range accepted {
		accepted[i].Aliases = append(slices.Clip(r.Aliases), indirect[r.Name]...)
	}
	local := localAliases(known, names, indirect)
	aliases := newAliasOwners(append(accepted, local...), func(name string) bool { return names[name] > 0 || known.Accounts[name].Name != "" })
	for _, r := range answer { // a member who is refused must not miss a list's mail
		for _, alias := range r.Aliases {
			if plan.Refused[r.Name] && aliases[alias.Name] != "" {
				lists = append(lists, alias.Name)
			}
		}
	}
	for _, alias := range lists {
		aliases[alias] = ""
	}
	for alias, owner := range aliases {
		if owner == "" {
			plan.Contested = append(plan.Contested, alias)
		}
	}
	plan.Aliased = aliases.changedAmong(local, known, now)
	put := func(r, old auth.Record) {
		if r.Line() != old.Line() {
			plan.Put = append(plan.Put, r)
		}
	}
	for _, r := range accepted {
		old := known.Accounts[r.Name]
		r.ID, r.AssignedKey, r.Members, r.Aliases = cmp.Or(r.ID, old.ID), old.AssignedKey, old.Members, aliases.of(r, old, now)
		r.FormerIDs, r.Rules, r.Held = old.FormerIDs, old.Rules, ""
		put(r, old)
	}
	for name, old := range known.Accounts {
		hold := holds[name]
		if old.FromDatabase && names[name] == 0 && old.Held != auth.UnreadableKey {
			hold = auth.Unlisted
		}
		if hold != "" {
			r := old.OnHold(hold, claimants[name])
			r.Aliases = slices.DeleteFunc(slices.Clone(r.Aliases), func(a auth.Alias) bool { return aliases[a.Name] != "" })
			put(r, old)
		}
	}
	plan.Troubles = t.Troubles()
	return plan
}

// mayBeMadeAgain reports whether a row would let in somebody who can't be told from the name's next owner.
func mayBeMadeAgain(row, old auth.Record) bool {
	return row.MayBeAnothers && old.FromDatabase && old.Held == "" && row.Password != "" && row.Password != old.Password
}

// keepNames gives each LDAP entry that has several names the one that its account has already, as their order means nothing
// (RFC 4511, section 4.1.7). Only a new account takes the first.
func keepNames(known Known, nameWithID map[string]string, answer []auth.Record) []auth.Record {
	if !slices.ContainsFunc(answer, func(r auth.Record) bool { return len(r.OtherNames) > 0 }) {
		return answer
	}
	answer = slices.Clone(answer)
	taken := map[string]bool{}
	var unsettled []*auth.Record
	for i := range answer {
		r := &answer[i]
		at := slices.IndexFunc(r.OtherNames, func(name string) bool {
			if owner := nameWithID[r.ID]; owner != "" {
				return name == owner
			}
			return known.Accounts[name].FromDatabase && known.Accounts[name].HasAlias(r.Name)
		})
		if at >= 0 {
			r.Name = r.OtherNames[at]
		}
		if known.Accounts[r.Name].FromDatabase {
			taken[r.Name] = true
		} else {
			unsettled = append(unsettled, r)
		}
	}
	for _, r := range unsettled {
		at := slices.IndexFunc(r.OtherNames, func(name string) bool {
			return known.Accounts[name].FromDatabase && known.Accounts[name].ID == "" && !taken[name]
		})
		if at < 0 {
			continue
		}
		// The account has been given one more name, or a newcomer has been given the address of somebody who has left.
		old := known.Accounts[r.OtherNames[at]]
		r.Name, taken[old.Name] = old.Name, true
		if old.Held == "" && old.Password != r.Password {
			r.Held = auth.OtherPassword
		}
	}
	return answer
}

// aliasOwners has the account of each alias in an answer, or "" if it has several.
type aliasOwners map[string]string

// newAliasOwners leaves out an alias that is an account's own name.
func newAliasOwners(answer []auth.Record, isAccount func(string) bool) aliasOwners {
	owners := aliasOwners{}
	for _, r := range answer {
		for _, alias := range r.Aliases {
			if owner, taken := owners[alias.Name]; taken && owner != r.Name {
				owners[alias.Name] = ""
			} else if !isAccount(alias.Name) {
				owners[alias.Name] = r.Name
			}
		}
	}
	return owners
}

// of returns an account's aliases, with those that it has lately lost.
func (owners aliasOwners) of(r, old auth.Record, now time.Time) (aliases []auth.Alias) {
	for _, alias := range r.Aliases {
		if owners[alias.Name] == r.Name {
			aliases = append(aliases, alias)
		}
	}
	for _, alias := range old.Aliases {
		alias.Lost = cmp.Or(alias.Lost, now.Unix())
		if owners[alias.Name] == "" && now.Sub(time.Unix(alias.Lost, 0)) < aliasHold {
			aliases = append(aliases, alias)
		}
	}
	slices.SortFunc(aliases, func(x, y auth.Alias) int { return strings.Compare(x.Name, y.Name) })
	return slices.Compact(aliases)
}
