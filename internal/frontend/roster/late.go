package roster

import (
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

// displacedOwner is a removal that no command has made. Its Turn is before the first, so that any command for the key stands against it.
func displacedOwner(key string) entry {
	return entry{Key: key, Name: auth.NameOf(key), State: removed, Turn: -1, At: time.Now().UTC(), Notes: auth.Notes{Unheard: auth.SinceEver}}
}

// claimLateMail follows a round. A replaced machine hands over its mail but not its accounts, and one of them may have been added
// there while it was apart. That then counts as an account whose line is missing, so that status names it. If the name is somebody
// else's it counts as a removed one with stray mail, so that its key goes to nobody. Should that machine be reinstated, it has it back.
func (r *Roster) claimLateMail() {
	v := r.view.Load()
	if r.link.Replica == nil || !v.compared {
		return
	}
	var late strings.Builder
	displaced := history{}
	for _, key := range r.link.Replica.TakeLate() {
		name := auth.NameOf(key)
		line, found := v.contents.Find(name)
		switch {
		case v.history[key].Key != "" || found && line.Key() == key || v.unmatched[name] == key || v.peersKeys[key]:
		case v.contents.Renamed(key): // both sides have lost the history of that
		case found || v.unmatched[name] != "":
			displaced[key] = displacedOwner(key)
			r.log.Error("a late disk or a replaced machine has brought mail for an owner of this name that neither side knows of: "+
				"save it with `twinbox export --key`", "name", name, "key", key)
		default:
			writeName(&late, name, key)
		}
	}
	if late.Len() > 0 || len(displaced) > 0 {
		r.reviewWith(&news{late: names(late.String()), history: displaced})
	}
}
