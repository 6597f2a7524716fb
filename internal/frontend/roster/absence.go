package roster

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// absence is the time since this side last had its peer's commands. If a name went to a new owner in that time, the mail
// that we filed with the old one may be the new one's. The command's own date can't tell which, as it is by another clock.
// Only Run uses it.
type absence struct {
	side  mailbox.Side
	since int64 // in Unix nanoseconds; 0 while the sides are in touch
	path  string

	lookedAt time.Time // when they were last seen to be
	last     replica.Status
}

// openAbsence goes on with one that a restart has cut short.
func openAbsence(path string, s replica.Status) absence {
	a := absence{side: s.Side, path: path, lookedAt: time.Now(), last: s}
	if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		since, _ := strconv.ParseInt(string(text), 10, 64)
		a.since = max(since, 1) // one that can't be read may have begun at any time
	}
	return a
}

// look begins an absence, unless the link of the last good round still stands.
func (a *absence) look(s replica.Status, heard bool) {
	sameLink := s.Links == a.last.Links
	if a.since != 0 {
		return
	} else if heard && s.Linked && sameLink {
		a.lookedAt, a.last = time.Now(), s
		return
	}
	since := a.lookedAt.Add(-a.last.Behind) // a link is silent for a while before it is given up
	if a.last.Linked && a.last.Behind == 0 && sameLink && !s.Linked {
		since = s.Since
	}
	a.since = since.UnixNano()
	_ = os.WriteFile(a.path, strconv.AppendInt(nil, a.since, 10), 0o600) // without it a restart leaves only the dates to go by
}

// end is for after a round that has heard the peer. s is from before that round.
func (a *absence) end(s replica.Status) {
	if a.lookedAt, a.last = time.Now(), s; a.since != 0 {
		a.since = 0
		_ = os.Remove(a.path) // if it stays, more mail is kept than need be
	}
}

// mark notes the absence in each removal of the peer's whose name has had a new owner since.
func (a *absence) mark(ours, theirs history) {
	if a.since == 0 {
		return
	}
	newOwners := map[string][]string{}
	for key, e := range theirs {
		if !e.Began.Equal(ours[key].Began) {
			for _, name := range e.names() {
				newOwners[name] = append(newOwners[name], key)
			}
		}
	}
	for key, e := range theirs {
		confirmed := e.Seen != 0 || e.Emptied
		if e.gone() && !confirmed && slices.ContainsFunc(newOwners[e.Name], func(other string) bool { return other != key }) {
			e.Unheard[a.side] = a.since
			theirs[key] = e
		}
	}
}

// markOverruled has all the mail of an account count as stray, if the peer's removal or erasure stands against a command of ours that
// gave it its name, and that the peer may not have heard of. That was in use here, and whoever removed it didn't know.
func markOverruled(ours, theirs history, weAreNew bool) {
	for key, e := range theirs {
		our := ours[key]
		// The peer's later restore or rename hides whether it knew of ours.
		rival := our.wasNamedAgain() && !our.Heard && !our.Began.Equal(e.Began)
		twoPeople := our.isStrangerTo(e) || e.isStrangerTo(our) || weAreNew && our.mayReuseKeyOf(e)
		stands := our.compare(e) < 0 || our.reusesKeyOf(e)
		agreed := our.State == removed && e.State == removed && e.Seen == 0 // keep_removed begins only now
		if e.gone() && stands && (!agreed && (our.Began.After(e.Began) || rival) || twoPeople) {
			e.Unheard = auth.SinceEver
			theirs[key] = e
		}
	}
}
