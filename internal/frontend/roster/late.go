package roster

import (
	"strings"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

// claimLateMail follows a round that the peer has answered. A replaced machine hands over its mail but not its accounts, and one of
// them may have been added there while it was apart. That then counts as an account whose line is missing, so that status names it.
func (r *Roster) claimLateMail() {
	if r.link.Replica == nil {
		return
	}
	var late strings.Builder
	v := r.view.Load()
	for _, key := range r.link.Replica.TakeLate() {
		name := auth.NameOf(key)
		line, found := v.contents.Find(name)
		switch {
		case v.history[key].Key != "" || found && line.Key() == key || v.unmatched[name] == key:
		case v.contents.Renamed(key): // both sides have lost the history of that
		case found || v.unmatched[name] != "":
			r.log.Error("a late disk or a replaced machine has brought mail for an owner of this name that neither side knows of: "+
				"save it with `twinbox export --key`", "name", name, "key", key)
		default:
			writeName(&late, name, key)
		}
	}
	if late.Len() > 0 {
		r.reviewWith(&news{late: names(late.String())})
	}
}
