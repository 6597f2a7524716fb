package roster

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// displacedOwner is a removal that no command has made. Its Turn is before the first, so that any command for the key stands against it.
func displacedOwner(key string) entry {
	return entry{Key: key, Name: auth.NameOf(key), State: removed, Turn: -1, At: time.Now().UTC(), Notes: auth.Notes{Unheard: auth.SinceEver}}
}

const unowned = "has mail on this side, but no account here has its key: it is sorted out once the sides are linked and any database has been read; " +
	"until then `twinbox export --key` saves it"

// orphans are keys that may have mail and no account. One is claimed after a round that has begun since it was added, and so knows
// of every account that the peer had by then. With a database it waits for such a listing too. Until then status names it.
type orphans struct {
	mu       sync.Mutex
	keys     map[string]int // with the count of listings that each waits for
	listings int
	waiting  []auth.Trouble
}

// add has keys wait for so many more listings.
func (o *orphans) add(keys []string, listings int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.keys == nil {
		o.keys = map[string]int{}
	}
	for _, key := range keys {
		o.keys[key] = o.listings + listings
	}
}

// take comes before a round, and putBack after it.
func (o *orphans) take() (keys map[string]int, listings int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	keys, o.keys = o.keys, map[string]int{}
	return keys, o.listings
}

func (o *orphans) putBack(keys map[string]int) {
	tally := auth.Tally{}
	for key := range keys {
		tally.Count(unowned, key)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.Copy(keys, o.keys)
	o.keys, o.waiting = keys, tally.Troubles()
}

func (o *orphans) troubles() []auth.Trouble {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.waiting
}

// listed counts a listing, and reports whether any key is waiting.
func (o *orphans) listed() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.listings++
	return len(o.keys) > 0
}

// noteListing follows each listing that has been copied.
func (r *Roster) noteListing() {
	if r.orphans.listed() {
		r.prompt()
	}
}

func (r *Roster) suspect(keys []string) {
	if len(keys) == 0 || r.link.Replica == nil {
		return
	}
	listings := 0
	if r.database != nil {
		listings = 2 // the first may have begun already
	}
	r.orphans.add(keys, listings)
	r.prompt()
}

// suspectStored is for a start, as a data folder may have outlasted its machine's account files.
func (r *Roster) suspectStored() {
	if r.link.Replica != nil {
		keys, _ := r.link.Replica.AccountsWithMail(r.review().accountsFor) // the server is stopping, or its store has failed
		r.suspect(slices.DeleteFunc(keys, r.review().accountsFor))         // here, as logins wait for a round
	}
}

// suspectLate is for a replaced machine. It hands over its mail but not its accounts, and one may have been added there while it was apart.
func (r *Roster) suspectLate() {
	if r.link.Replica != nil {
		r.suspect(r.link.Replica.TakeLate())
	}
}

// settleOrphans follows a round. It drops the keys that have an account or no mail, and claims those that have waited long enough.
func (r *Roster) settleOrphans(keys map[string]int, listings int, roundErr error) {
	v := r.view.Load()
	var due []string
	var unlisted bool
	waiting := map[string]int{}
	for key, wanted := range keys {
		switch {
		case v.accountsFor(key) || !r.hasMail(key):
		case roundErr != nil:
			waiting[key] = wanted
		case listings < wanted:
			waiting[key] = wanted
			unlisted = true
		default:
			due = append(due, key)
		}
	}
	r.claim(due)
	r.orphans.putBack(waiting)
	if unlisted {
		r.hurryDatabase()
	}
}

func (r *Roster) hasMail(key string) (has bool) {
	_ = r.link.Replica.Consult(key, func(a replica.Reader) { has = a.Overview().Messages > 0 }) // the next start looks again
	return has
}

// accountsFor reports whether either side knows a key. A renamed account's line is enough, as both may have lost the history of that.
func (v *view) accountsFor(key string) bool {
	name := auth.NameOf(key)
	line, found := v.contents.Find(name)
	return v.history[key].Key != "" || found && line.Key() == key || v.unmatched[name] == key || v.peersKeys[key] || v.contents.Renamed(key)
}

// claim takes keys that have mail. One that neither side knows counts as an account whose line is missing, so that status names it.
// If the name is somebody else's, or a later owner's among these, it counts as a removed one with stray mail, so that its key
// goes to nobody. So it always does with a database, which would give it to the next row of that name.
// Should the machine that knew it be reinstated, it has it back.
func (r *Roster) claim(keys []string) {
	v := r.view.Load()
	var late strings.Builder
	displaced, claimed := history{}, map[string]bool{}
	slices.SortFunc(keys, func(x, y string) int {
		return cmp.Or(cmp.Compare(auth.Generation(y), auth.Generation(x)), cmp.Compare(x, y))
	})
	for _, key := range slices.Compact(keys) {
		name := auth.NameOf(key)
		switch _, found := v.contents.Find(name); {
		case v.accountsFor(key):
		case found, v.unmatched[name] != "", claimed[name], r.database != nil:
			displaced[key] = displacedOwner(key)
			r.log.Error("there is mail for an owner of this name that neither side knows of: "+
				"save it with `twinbox export --key`", "name", name, "key", key)
		default:
			claimed[name] = true
			writeName(&late, name, key)
		}
	}
	if late.Len() > 0 || len(displaced) > 0 {
		r.reviewWith(&news{late: names(late.String()), history: displaced})
	}
}
