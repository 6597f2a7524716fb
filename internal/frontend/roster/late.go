package roster

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/frontend/auth"
)

// displacedOwner is a removal that no command has made. Its Turn is before the first, so that any command for the key stands against it.
func displacedOwner(key string) entry {
	return entry{Key: key, Name: auth.NameOf(key), State: removed, Turn: -1, At: time.Now().UTC(), Notes: auth.Notes{Unheard: auth.SinceEver}}
}

// claimLateMail follows a round. A replaced machine hands over its mail but not its accounts, and one of them may have been added
// there while it was apart.
func (r *Roster) claimLateMail() {
	if r.link.Replica != nil && r.view.Load().compared {
		r.claim(r.link.Replica.TakeLate())
	}
}

// orphans are keys that may have mail and no account. They are claimed after a round that has begun since they were added,
// and so knows of every account that the peer had by then.
type orphans struct {
	mu   sync.Mutex
	keys []string
}

func (o *orphans) add(keys []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.keys = append(keys, o.keys...)
}

func (o *orphans) take() (keys []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	keys, o.keys = o.keys, nil
	return keys
}

// suspect leaves a database's accounts alone, as it may not have been read yet.
func (r *Roster) suspect(keys []string) {
	if len(keys) > 0 && r.link.Replica != nil && r.database == nil {
		r.orphans.add(slices.Clone(keys))
		r.prompt()
	}
}

// suspectStored is for a start, as a data folder may have outlasted its machine's account files.
func (r *Roster) suspectStored() {
	if r.link.Replica != nil && r.database == nil {
		keys, _ := r.link.Replica.AccountsWithMail() // the server is stopping, or its store has failed
		r.suspect(keys)
	}
}

// claimOrphans passes over those that have no mail.
func (r *Roster) claimOrphans(keys []string) {
	v := r.view.Load()
	r.claim(slices.DeleteFunc(keys, func(key string) bool {
		var hasMail bool
		if !v.accountsFor(key) {
			_ = r.link.Replica.Peek(key, func(l *ledger.Ledger) { hasMail = l.Messages > 0 }) // the next start looks again
		}
		return !hasMail
	}))
}

// accountsFor reports whether either side knows a key. A renamed account's line is enough, as both may have lost the history of that.
func (v *view) accountsFor(key string) bool {
	name := auth.NameOf(key)
	line, found := v.contents.Find(name)
	return v.history[key].Key != "" || found && line.Key() == key || v.unmatched[name] == key || v.peersKeys[key] || v.contents.Renamed(key)
}

// claim takes keys that have mail. One that neither side knows counts as an account whose line is missing, so that status names it.
// If the name is somebody else's, or a later owner's among these, it counts as a removed one with stray mail, so that its key
// goes to nobody. Should the machine that knew it be reinstated, it has it back.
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
		case found || v.unmatched[name] != "" || claimed[name]:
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
