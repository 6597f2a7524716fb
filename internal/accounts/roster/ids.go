package roster

import (
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// An account that a database has taken over has its id in its line, and not in its key. An old file would take any id for it,
// so the server keeps a copy of those ids, each with its key. A line's own id counts before the copy.
// The store has the copy too, and so does a backup: a pair that is set up again from one may have no other.

// recallIDs gives the accounts whose lines have lost their ids those back, unless the answer is about to.
func recallIDs(kept names, accounts map[string]auth.Record, answer []auth.Record) {
	lacking := map[string]auth.Record{} // by key
	for _, r := range accounts {
		if r.ID == "" && !r.Accepted() {
			lacking[r.Key()] = r
		}
	}
	if len(lacking) == 0 {
		return
	}
	answered, named, identified := map[string]string{}, map[string]int{}, map[string]int{}
	for _, r := range answer {
		answered[r.Name] = r.ID
		named[r.Name]++
		identified[r.ID]++
	}
	for id, key := range kept.all {
		if r, found := lacking[key]; found && (answered[r.Name] != id || named[r.Name] > 1 || identified[id] > 1) {
			r.ID = id
			accounts[r.Name] = r
		}
	}
}

// keepNewIDs adds the file's ids for the keys that the copy lacks, as the file may be overwritten before the next listing.
// Only a listing changes or drops one.
func (r *Roster) keepNewIDs(contents auth.Contents) error {
	fresh := map[string]string{} // by key
	for line := range contents.FromDatabase() {
		if idOnlyInLine(line) {
			fresh[line.Key()] = line.ID
		}
	}
	return r.addIDs(fresh)
}

// recallStoredIDs comes at the start. A machine that has never listed the database finds ids in its store only after a restore.
func (r *Roster) recallStoredIDs() {
	if !readListed(r.files.listedPath()).IsZero() {
		return
	}
	ids, err := r.link.Replica.Owners()
	if err != nil {
		r.log.Error("can't read the accounts' ids from the store", "error", err)
	}
	r.restoredIDs = ids
	r.keepRestoredIDs(ids)
}

func (r *Roster) keepRestoredIDs(ids map[string]string) {
	if err := r.addIDs(maps.Clone(ids)); err != nil {
		r.log.Error("can't keep the copy of the accounts' ids", "error", err)
	}
}

// storeIDs follows each listing. A store that fails or is full says so itself, and the next listing tries again.
func (r *Roster) storeIDs() {
	if r.link.Replica == nil || r.idsStored {
		return
	}
	kept, err := readNames(r.files.idsPath())
	ids := map[string]string{}
	for id, key := range kept.all {
		ids[key] = id
	}
	r.idsStored = err == nil && r.link.Replica.SaveOwners(ids) == nil
}

// addIDs adds those for the keys that the copy lacks. It uses up fresh.
func (r *Roster) addIDs(fresh map[string]string) error {
	if len(fresh) == 0 {
		return nil
	}
	r.idsMu.Lock()
	defer r.idsMu.Unlock()
	kept, err := readNames(r.files.idsPath())
	for _, key := range kept.all {
		delete(fresh, key)
	}
	if err != nil || len(fresh) == 0 {
		return err
	}
	var added strings.Builder
	for key, id := range fresh {
		added.WriteString(id + " " + key + "\n")
	}
	return auth.Replace(r.files.idsPath(), string(kept)+added.String(), nil)
}

// replaceIDs is for a listing.
func (r *Roster) replaceIDs(ids names) error {
	r.idsMu.Lock()
	defer r.idsMu.Unlock()
	return auth.Replace(r.files.idsPath(), string(ids), nil)
}

func idOnlyInLine(r auth.Record) bool { return r.ID != "" && r.ID != auth.IDIn(r.Key()) }

// idsOf returns the copy of the accounts' ids.
func idsOf(accounts map[string]auth.Record) names {
	var lines []string
	for _, r := range accounts {
		if idOnlyInLine(r) {
			lines = append(lines, r.ID+" "+r.Key()+"\n")
		}
	}
	slices.Sort(lines)
	return names(strings.Join(lines, ""))
}
