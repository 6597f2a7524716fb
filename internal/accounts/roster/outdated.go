package roster

import (
	"cmp"
	"os"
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
	since time.Time              // when we began to wait for a listing of our own that is as late
}

func (a answer) listedAt() time.Time {
	if a.ListedAgo == 0 {
		return time.Time{}
	}
	return time.Now().Add(-a.ListedAgo)
}

// sessionsGrace is how long our own listing may take to overrule the peer's, which may be of a replica that is wrong.
const sessionsGrace = 2 * newsPatience

// notePeersListing follows a round that has fetched the peer's lines.
func (r *Roster) notePeersListing(at time.Time, disputed map[string]bool, theirs map[string]listed) {
	if r.database == nil {
		return
	}
	listing := &peersListing{at, map[string]auth.Record{}, map[string]bool{}, time.Now()}
	contents := r.view.Load().contents
	for name, l := range theirs {
		ours, _ := contents.Find(name)
		for _, alias := range ours.Aliases {
			if alias.Indirect && alias.Lost == 0 && !slices.Contains(l.Aliases, alias) {
				listing.lacks[strings.Clone(alias.Name)] = true
			}
		}
		line, _, _ := auth.ParseLine(l.Line)
		redated := line.Listed.Changed != "" && line.Listed.Changed != ours.Listed.Changed
		if line.FromDatabase && (disputed[name] || redated) {
			listing.lines[name] = line
		}
	}
	if last := r.peersListing.Load(); last != nil && len(last.lines) > 0 && last.since.After(r.lastListed()) {
		listing.since = last.since
	} else if len(listing.lines) > 0 {
		time.AfterFunc(sessionsGrace, r.link.Changed)
	}
	r.peersListing.Store(listing)
}

// lastListed returns when the listing began that our lines are from, or zero. After a start it is the last that was noted.
func (r *Roster) lastListed() time.Time { return cmp.Or(r.database.Listed(), r.listedBefore) }

func readListed(path string) time.Time {
	text, _ := os.ReadFile(path)
	at, _ := time.Parse(time.RFC3339Nano, strings.TrimSpace(string(text))) // without it, the side that shuts out wins
	if at.After(time.Now()) {
		return time.Time{}
	}
	return at
}

// keepListed follows each listing. Of those that change nothing it notes the first, and then one each minute.
func (r *Roster) keepListed(changed bool) {
	if r.database == nil || !changed && time.Since(r.keptListed) < time.Minute {
		return
	}
	r.keptListed = time.Now()
	if err := auth.Replace(r.files.listedPath(), r.database.Listed().Format(time.RFC3339Nano)+"\n", nil); err != nil {
		r.log.Error("can't note when the database was listed", "error", err)
	}
}

// peerListedLater reports whether our line for a name or an alias is outdated, by the last round.
func (r *Roster) peerListedLater(name string, why purpose) bool {
	listing := r.peersListing.Load()
	if listing != nil && listing.lacks[name] && listing.at.After(r.lastListed()) {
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
	switch {
	case at.After(r.lastListed()):
		return othersNow || why == forLogin && !sameLogin(ours, theirs)
	case at.IsZero() && (r.database.Listed().IsZero() || r.database.Failing()): // either may be the later, so the one that shuts out wins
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
	if time.Since(listing.since) < sessionsGrace && !r.database.Failing() {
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
