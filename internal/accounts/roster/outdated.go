package roster

import (
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Each side lists the database for itself, so one that has lost its way there keeps old lines. Where the
// peer's differ and are from a later listing, this side doesn't act on its own until it has listed again.

// peersListing is what the last round has shown of the peer's copy of the database.
type peersListing struct {
	at    time.Time              // by our clock; zero if the peer has had no listing since its start, or doesn't say
	lines map[string]auth.Record // by name, those that differ from ours
	lacks map[string]bool        // the indirect aliases that it doesn't give the account that we do
}

func (a answer) listedAt() time.Time {
	if a.ListedAgo == 0 {
		return time.Time{}
	}
	return time.Now().Add(-a.ListedAgo)
}

// notePeersListing follows a round that has fetched the peer's lines.
func (r *Roster) notePeersListing(at time.Time, disputed map[string]bool, theirs map[string]listed) {
	listing := &peersListing{at, map[string]auth.Record{}, map[string]bool{}}
	contents := r.view.Load().contents
	for name, l := range theirs {
		ours, _ := contents.Find(name)
		for _, alias := range ours.Aliases {
			if alias.Indirect && alias.Lost == 0 && !slices.Contains(l.Aliases, alias) {
				listing.lacks[strings.Clone(alias.Name)] = true
			}
		}
	}
	for name := range disputed {
		if line, _, _ := auth.ParseLine(theirs[name].Line); line.FromDatabase {
			listing.lines[name] = line
		}
	}
	r.peersListing.Store(listing)
	r.link.Changed()
}

// peerListedLater reports whether our line for a name or an alias is outdated, by the last round.
func (r *Roster) peerListedLater(name string, why purpose) bool {
	listing := r.peersListing.Load()
	if listing != nil && listing.lacks[name] && r.database != nil && listing.at.After(r.database.Listed()) {
		return true
	}
	if listing == nil || len(listing.lines) == 0 {
		return false
	}
	ours, _ := r.file.Resolve(name)
	return r.outdates(listing.lines[ours.Name], listing.at, name, why)
}

// outdates reports whether the peer's line, from a listing at some time, speaks against ours for a name or an alias.
func (r *Roster) outdates(theirs auth.Record, at time.Time, name string, why purpose) bool {
	ours, _ := r.file.Resolve(name)
	if r.database == nil || !theirs.FromDatabase || ours.Key() != theirs.Key() {
		return false
	}
	theirs = theirs.At(name)
	othersNow := isAnothers(ours, theirs)
	switch listed := r.database.Listed(); {
	case at.After(listed):
		return othersNow || why == forLogin && !sameLogin(ours, theirs)
	case at.IsZero() && (listed.IsZero() || r.database.Failing()): // either may be the later, so the one that shuts out wins
		return othersNow || why == forLogin && (theirs.Disabled && !ours.Disabled || theirs.Locked && !ours.Locked)
	}
	return false
}

// asLastListed returns a line that peerListedLater has found outdated, for the sessions that are open. They end only if the later line ends them.
func (r *Roster) asLastListed(ours auth.Record) auth.Record {
	listing := r.peersListing.Load()
	if listing == nil || listing.lines[ours.Name].Name == "" { // a round has ended meanwhile
		return ours
	}
	theirs := listing.lines[ours.Name]
	ours.Disabled = theirs.Disabled || isAnothers(ours, theirs)
	ours.Password, ours.Locked, ours.Nets, ours.Listed = theirs.Password, theirs.Locked, theirs.Nets, theirs.Listed
	return ours
}

// isAnothers reports whether the peer's line doubts that the name is still its owner's.
func isAnothers(ours, theirs auth.Record) bool {
	return theirs.Held != "" && ours.Held == "" || theirs.ID != "" && ours.ID != "" && theirs.ID != ours.ID
}

// sameLogin compares what a database says of who may log in.
func sameLogin(x, y auth.Record) bool {
	return x.Password == y.Password && x.Disabled == y.Disabled && x.Locked == y.Locked && slices.Equal(x.Nets, y.Nets) && x.Listed.Equal(y.Listed)
}
