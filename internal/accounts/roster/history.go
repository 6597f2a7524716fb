package roster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// state is what the commands have made of an account.
//
//	active -> removed: account remove     removed -> active: account restore
//	removed -> erased: account erase, or keep_removed has passed. That is final.
type state string

const (
	active  state = "active"
	removed state = "removed"
	erased  state = "erased"
)

// entry is the latest command for a key.
type entry struct {
	Key      string    `json:"key"`
	Name     string    `json:"name"`
	Formerly string    `json:"formerly,omitempty"` // its earlier names, with spaces between
	State    state     `json:"state"`
	Turn     int       `json:"turn,omitempty"` // counts removals, restores and renames, so that no clock decides between them
	At       time.Time `json:"at"`
	Began    time.Time `json:"began,omitzero"`  // when a command last gave it the name
	Added    bool      `json:"added,omitempty"` // the command was `account add`
	Fresh    bool      `json:"fresh,omitempty"` // it was added on a side that had heard its peer's names, and that one was free
	ErasedBy string    `json:"erased_by,omitempty"`
	IDs      string    `json:"ids,omitempty"` // of an erased account: the hashed ids that its line had, with spaces between
	// SetAt is when `account set` was last run. It is apart from At, so that neither that nor a new password undoes the other.
	SetAt time.Time `json:"set_at,omitzero"`
	// PasswordAt is when a command last gave it a password. It too is apart, so that no rename or restore brings an old one back.
	PasswordAt time.Time `json:"password_at,omitzero"`
	Rules      rulings   `json:"rules,omitempty"`
	Origin     origin    `json:"origin,omitzero"`
	auth.Notes
	undoing

	// The sides need not agree on these.
	Line  string `json:"line,omitempty"`  // of a removed account, to restore
	Heard bool   `json:"heard,omitempty"` // the command was run on the peer, and may be repeated here
	// FirstHash tells what `account add` stored from another password. 1.1.0 notes none, as it salts at random.
	FirstHash string `json:"first_hash,omitempty"`
	// LastHash is the same for the latest `account passwd`, as if that were salted alike.
	LastHash string `json:"last_hash,omitempty"`
	// Blind says that it was added on this side, which has never heard its peer.
	Blind bool `json:"blind,omitempty"`
}

// origin says which account the key's first removal or rename was about. Its date is only a name, and is never put in order.
// It is zero if 101206c ran that command.
type origin struct {
	Began    time.Time `json:"began,omitzero"`     // of the `account add`; zero if the line was written in
	Informed bool      `json:"informed,omitempty"` // that side had heard its peer, at some time
}

func (e entry) gone() bool { return e.State == removed || e.State == erased }

// compare orders two commands for a key.
func (e entry) compare(o entry) int {
	final := func(e entry) int {
		if e.State == erased {
			return 1
		}
		return 0
	}
	return cmp.Or(final(e)-final(o), e.Turn-o.Turn, e.At.Compare(o.At))
}

// reusesKeyOf reports whether e comes from an `account add` on a side that didn't know that the name had had an owner, as a new
// machine doesn't. It has that owner's key, but is somebody else's. Commands that knew of each other are in order whatever the clocks say.
// An erasure is final all the same.
func (e entry) reusesKeyOf(o entry) bool {
	// Sides that are apart may each be given a new account. To drop e would undo the changes since, so the dates must decide.
	changed := !e.Added || !e.SetAt.IsZero() || e.Rules != ""
	changedTwin := e.Turn == 0 && e.Fresh && !o.Origin.Began.IsZero() && changed
	if e.isStrangerTo(o) && e.State != erased && !changedTwin {
		return true
	}
	left := o.Began
	if o.State == removed {
		left = o.At
	}
	return e.Turn == 0 && o.Turn > 0 && e.Began.After(left)
}

// isStrangerTo reports whether o's account has been renamed or removed, and e's comes from an `account add` which that knew nothing of.
func (e entry) isStrangerTo(o entry) bool {
	added := e.Origin.Began
	if e.Turn == 0 {
		added = e.Began
	}
	return e.mayBeAStranger() && o.Origin.Informed && !added.Equal(o.Origin.Began)
}

// mayBeAStranger reports whether e comes from an `account add`, and no side that had heard its peer has renamed or removed it.
func (e entry) mayBeAStranger() bool {
	return e.onlyAdded() || !e.Origin.Began.IsZero() && !e.Origin.Informed
}

// wasNamedAgain reports whether e comes from a restore or a rename, or from a removal that followed one.
func (e entry) wasNamedAgain() bool {
	return e.State == active && e.Turn > 0 || e.State == removed && e.Turn > 1
}

// onlyAdded reports whether e comes from an `account add`, with no removal or rename since.
func (e entry) onlyAdded() bool { return e.Turn == 0 && !e.Began.IsZero() }

// mayReuseKeyOf is reusesKeyOf for the entry of a side that has never heard its peer, and needs no clock and no Origin.
// If that side was given a copy of the history, o has most likely kept one of e's dates.
func (e entry) mayReuseKeyOf(o entry) bool {
	return e.onlyAdded() && o.Turn > 0 && !e.Began.Equal(o.Began) && !e.Began.Equal(o.Origin.Began) && !e.PasswordAt.Equal(o.PasswordAt)
}

// merged is the same on both sides, whichever of the two each had.
func (e entry) merged(o entry) entry {
	if e.compare(o) < 0 || e.Key == "" {
		e, o = o, e
	}
	if o.reusesKeyOf(e) {
		return e
	} else if e.reusesKeyOf(o) {
		return o
	}
	if e.State == removed && e.Line != "" && (e.Rules != o.Rules || o.SetAt.After(e.SetAt)) && !o.SetAt.IsZero() {
		e.Line = withSettingsOf(e.Line, e.settingsWith(o))
	}
	if e.State != erased {
		rules, news := e.Rules.merged(o.Rules)
		e.Rules, e.Line, o.Line = rules, auth.WithRules(e.Line, news), auth.WithRules(o.Line, news)
	}
	if o.SetAt.After(e.SetAt) {
		e.SetAt = o.SetAt
	}
	if o.hasNewerPassword(e) {
		if e.PasswordAt = o.PasswordAt; e.State == removed && o.Line != "" {
			e.Line = auth.WithPassword(cmp.Or(e.Line, auth.Renamed(o.Line, e.Name)), auth.PasswordIn(o.Line))
		}
	}
	if e.Turn != o.Turn {
		return e.withRemovalsOf(o)
	}
	// A removal that took the date of a command which it overrules would seem to have known of it: see markOverruled.
	overrules := e.gone() && (!o.gone() || o.wasNamedAgain() && e.compare(o) > 0)
	if !overrules && (e.Began.IsZero() || !o.Began.IsZero() && o.Began.Before(e.Began)) {
		e.Began = o.Began
	}
	if e.compare(o) == 0 { // a history that 101206c has stored lacks them
		e.Origin = cmp.Or(e.Origin, o.Origin)
		e.Fresh = e.Fresh || o.Fresh
	}
	e.Notes = e.With(o.Notes)
	e.Emptied = e.Emptied || o.Emptied && e.compare(o) == 0
	if e.State == removed {
		e.Line = cmp.Or(e.Line, o.Line)
	}
	return e.withRemovalsOf(o)
}

func (e entry) hasNewerPassword(o entry) bool { return e.PasswordAt.After(o.PasswordAt) }

// shared returns the part that the sides agree on.
func (e entry) shared() entry {
	e.Line, e.Heard, e.Blind, e.FirstHash, e.LastHash = "", false, false, "", ""
	return e
}

// becomes returns the entry of a new command, which comes after e's whatever the clock says.
func (e entry) becomes(s state) entry {
	next := entry{Key: e.Key, Name: e.Name, Formerly: e.Formerly, State: s, Turn: e.Turn, At: after(e.At), Began: e.Began,
		SetAt: e.SetAt, PasswordAt: e.PasswordAt, Rules: e.Rules, Origin: e.Origin, Fresh: e.Fresh, Blind: e.Blind, FirstHash: e.FirstHash, LastHash: e.LastHash}
	next.Next = e.Next
	switch {
	case s == erased:
		next.Rules, next.FirstHash, next.LastHash = "", "", ""
		next.Notes, next.IDs = next.With(e.Notes), strings.Join(slices.Compact(slices.Sorted(slices.Values(e.ownersIDs()))), " ")
	case e.gone() != next.gone():
		next.Turn, next.undoing = e.nextTurn()
	default:
		next.undoing = e.undoing
	}
	return next
}

// after returns the time, unless the clock is behind last.
func after(last time.Time) time.Time {
	if now := time.Now().UTC(); now.After(last) {
		return now
	}
	return last.Add(1)
}

// history has an entry for each key that a command has touched. Its file has a line of JSON for each.
type history map[string]entry

func readHistory(path string) (history, error) {
	h := history{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return h, nil
	}
	for line := range strings.Lines(string(text)) {
		var e entry
		if json.Unmarshal([]byte(line), &e) != nil || e.Key == "" || e.State == "" {
			err = fmt.Errorf("%s has a damaged line; delete the file while the server runs, and it will write it again", path)
			continue
		}
		h[e.Key] = e
	}
	return h, err
}

func (h history) String() string {
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(h)) {
		_ = json.NewEncoder(&text).Encode(h[key]) // an entry holds nothing that it could refuse
	}
	return text.String()
}

// take merges another history into h. Where both have the same command, h's own fields stand.
func (h history) take(other history) {
	for key, theirs := range other {
		h[key] = h[key].merged(theirs)
	}
}

// clearBlind is for a side that has heard its peer. A copy of its history would pass the marks on to another machine.
func (h history) clearBlind() {
	for key, e := range h {
		if e.Blind {
			e.Blind = false
			h[key] = e
		}
	}
}

// byName groups the entries, the oldest command first.
func (h history) byName() map[string][]entry {
	names := map[string][]entry{}
	for _, e := range slices.SortedFunc(maps.Values(h), func(x, y entry) int { return x.At.Compare(y.At) }) {
		names[e.Name] = append(names[e.Name], e)
	}
	return names
}

// removedAmong returns the removed accounts among the entries of one name.
func removedAmong(owners []entry) (all []auth.Removed) {
	for _, e := range owners {
		if !e.gone() {
			continue
		}
		r := auth.Removed{Name: e.Name, Key: e.Key, At: e.At, Erased: e.State == erased, ErasedBy: e.ErasedBy, Notes: e.Notes}
		for _, later := range owners {
			if later.Began.After(e.Began) && (r.Reused.IsZero() || later.Began.Before(r.Reused)) {
				r.Reused = later.Began
			}
		}
		all = append(all, r)
	}
	return all
}

func (h history) removed() (all []auth.Removed) {
	for _, owners := range h.byName() {
		all = append(all, removedAmong(owners)...)
	}
	renamed := map[string][]entry{}
	for _, e := range h {
		for name := range strings.FieldsSeq(e.Formerly) {
			renamed[name] = append(renamed[name], e)
		}
	}
	for i, r := range all {
		for _, e := range renamed[r.Name] { // a new owner that has left the name again: it came no later than that
			if auth.Generation(e.Key) > auth.Generation(r.Key) && (all[i].Reused.IsZero() || e.Began.Before(all[i].Reused)) {
				all[i].Reused = e.Began
			}
		}
	}
	slices.SortFunc(all, func(x, y auth.Removed) int { return x.At.Compare(y.At) })
	return all
}
