package roster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// doubt is why a name's mail is deferred, in the words of status.
type doubt string

const (
	missing doubt = "missing from this side's account file, so mail is deferred: put the line back, " +
		"or run `twinbox account add` to keep the mail, or `twinbox account remove` to retire it"
	revived doubt = "removed by a command, but in this side's account file, so mail is deferred: " +
		"run `twinbox account restore` for the old owner, or `twinbox account add` for a new one"
	rekeyed doubt = "in this side's account file with a key= that no command gave, so mail is deferred: put the line back as it was; " +
		"if the file is from another machine, copy its .history too"
	unheld doubt = "was on hold, and its line in this side's account file has been overwritten, so mail is deferred until the database has been read again"
	// Each side has a line for its own.
	contested doubt = "given to two accounts while the sides were apart, so mail is deferred: " +
		"on one side run `twinbox account rename` to give its account another name, and then `twinbox account add` with this one"
)

// view is what lookups go by. It is immutable once it is stored.
type view struct {
	history history
	held    holds
	// The rest is missing until the first review.
	reviewed time.Time
	contents auth.Contents
	removed  []auth.Removed
	renamed  []auth.Removed
	doubts   map[string]doubt
	holds    auth.Tally
	troubles []auth.Trouble
	digests  digests
	lines    int  // how many accounts the file has
	compared bool // the peer's names have been heard, at some time

	unmatched    map[string]string // the known names, with their keys, that the file doesn't have so
	left         map[string]bool   // see history.leftNames
	usurped      map[string]bool   // see history.usurps
	lostAliases  map[string]string // of those accounts, with their keys
	forgotten    []string          // the known keys whose names have just gone to others, with no command about them
	peersAliases map[string]string // with their accounts' keys, as of the last comparison, where the files differ
	peersKeys    map[string]bool   // likewise, of the lines that we don't have so
	peersOnly    []string          // the missing names that the peer had a line for then
}

// expects reports whether the review has seen a line's name with that key. If not, the line may have lost its key since.
func (v *view) expects(r auth.Record) bool {
	if v.reviewed.IsZero() {
		return false
	}
	seen, found := v.contents.Find(r.Name)
	return found && seen.Key() == r.Key() || v.unmatched[r.Name] == r.Key()
}

// vouches reports whether a line is right, without a word from the peer.
func (v *view) vouches(r auth.Record) bool {
	return v.expects(r) && v.objection(r) == "" && (r.Key() == r.Name || r.FromDatabase || v.history[r.Key()].State == active)
}

// inDoubt reports whether an address may be an account's, whatever the file says.
func (v *view) inDoubt(address string) bool {
	key, onPeer := v.peersAliases[address]
	return v.doubts[address] != "" || v.lostAliases[address] != "" || onPeer && !v.history[key].gone()
}

// objection returns what speaks against a line.
func (v *view) objection(r auth.Record) doubt {
	switch e := v.history[r.Key()]; {
	case e.gone(), v.usurped[r.Key()]:
		return revived
	case v.doubts[r.Name] == contested:
		return contested
	case v.doubts[r.Name] == rekeyed && e.State != active:
		return rekeyed
	case e.Name != r.Name && (e.Name != "" || auth.NameOf(r.Key()) != r.Name): // another name's key
		return rekeyed
	case v.held.lostBy(r, v.history):
		return unheld
	}
	return ""
}

// retryAfter keeps a full or read-only disk from keeping us busy.
const retryAfter = 10 * time.Second

// memory is what one review leaves for the next.
type memory struct {
	names   names       // as in their file
	aliases names       // the same
	history os.FileInfo // of the file beside the accounts
	unsaved bool
}

// news is what the peer or the database has said.
type news struct {
	lines   map[string]listed // by name, of the buckets that differ; nil if the files were not compared
	history history
	held    holds // after a listing, all that there are
	late    names // of accounts that only their mail tells of
}

// Prepare makes the first review, for which every lookup and the peer's first question would otherwise wait.
// It writes the roster's files, so call it only once the data folder has been accepted, and before Connect.
func (r *Roster) Prepare() { r.review() }

// review returns a view of the files as they are now.
func (r *Roster) review() *view { return r.reviewWith(nil) }

func (r *Roster) reviewWith(heard *news) *view {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.view.Load()
	info, _ := os.Stat(r.files.historyPath())
	retry := r.memory.unsaved && time.Since(last.reviewed) > retryAfter
	if heard == nil && !retry && r.file.Look() == last.contents && sameVersion(info, r.memory.history) {
		return last
	}

	recorded, damage := readHistory(r.files.historyPath())
	// Commands write the line first, so the peer is never told of one without its line.
	v := &view{history: maps.Clone(recorded), reviewed: time.Now(), contents: r.file.Look()}
	v.history.take(last.history)
	heard = cmp.Or(heard, new(news))
	v.compared = heard.lines != nil || strings.HasPrefix(string(r.memory.names), compared)
	v.history.take(heard.history)
	if v.compared {
		v.history.clearBlind()
	}
	v.held = last.held
	if heard.held != nil {
		v.held = heard.held
	}
	v.held = r.reviewHolds(v)
	known := v.judge(r.memory.names+heard.late, heard.lines)
	if v.peersAliases, v.peersKeys = last.peersAliases, last.peersKeys; heard.lines != nil {
		v.peersAliases, v.peersKeys = aliasesIn(heard.lines), v.otherKeysIn(heard.lines)
	}
	v.peersOnly = v.missingOf(last.peersOnly, heard.lines)
	aliases := v.judgeAliases(r.memory.aliases)
	v.troubles = slices.Concat(troublesOf(v.doubts), troublesOfLines(v.contents.BadLines()), v.holds.Troubles(), v.shortage())

	err := errors.Join(damage, r.remember(v, known, aliases))
	if err := r.keepNewIDs(v.contents); err != nil { // the lines have them too
		r.log.Error("can't keep the copy of the accounts' ids", "error", err)
	}
	if err == nil && !maps.Equal(recorded, v.history) { // somebody has deleted the file, or put an old one back
		err = r.files.edit(func(book) error { return nil })
	}
	if err != nil && !r.memory.unsaved {
		r.log.Error("can't keep the record of the accounts", "error", err)
	}
	r.memory.history, r.memory.unsaved = info, err != nil
	if err != nil {
		v.troubles = append(v.troubles, auth.Trouble{What: "the record of the accounts can't be kept: " + err.Error()})
	}
	r.view.Store(v)
	r.suspect(append(v.forgotten, v.lostSince(last)...))
	r.link.Changed()
	return v
}

// lostSince returns the keys of the lines that were in doubt, and so not among the known names, and have been replaced or deleted.
func (v *view) lostSince(last *view) (keys []string) {
	for name := range last.doubts {
		was, found := last.contents.Find(name)
		if now, _ := v.contents.Find(name); found && now.Key() != was.Key() {
			keys = append(keys, strings.Clone(was.Key()))
		}
	}
	return keys
}

func sameVersion(x, y os.FileInfo) bool {
	if x == nil || y == nil {
		return x == y
	}
	return os.SameFile(x, y) && x.Size() == y.Size() && x.ModTime().Equal(y.ModTime())
}

// judge holds the file against the history and the known names, and returns those as they now are.
func (v *view) judge(known names, peers map[string]listed) names {
	v.doubts, v.holds, v.removed, v.renamed = map[string]doubt{}, auth.Tally{}, v.history.removed(), v.history.renamed()
	v.unmatched, v.usurped = map[string]string{}, map[string]bool{}
	v.left = v.history.leftNames()
	firstMeeting := !strings.HasPrefix(string(known), compared)
	for name := range v.left {
		inherited := firstMeeting && peers[name].Key == name // a new machine has served nothing, so it goes by its peer
		if r, found := v.contents.Find(name); found && !inherited && v.history.usurps(r, v.left, known) {
			v.usurped[name] = true
			v.digests.add(name, usurpedDigest(name))
		}
	}
	expect := func(name, key string) {
		r, found := v.contents.Find(name)
		if v.unmatched[name] != "" || !v.history.allows(name, key) || found && (r.Key() == key || v.history[r.Key()].State == active) {
			return
		}
		name = strings.Clone(name)
		if v.unmatched[name], v.doubts[name] = key, missing; found {
			v.doubts[name] = rekeyed
		}
	}
	for _, e := range v.history {
		v.digests.add(e.Name, e.digest())
		expect(e.Name, e.Key)
		if r, found := v.contents.Find(e.Name); found && r.Key() != e.Key && v.history.gives(e.Name, e.Key) && v.history.gives(e.Name, r.Key()) {
			v.doubts[e.Name] = contested
		}
	}
	for name, key := range known.all {
		if r, _ := v.contents.Find(name); r.Key() == key {
			continue
		}
		expect(name, key)
		if v.unmatched[name] != key && v.history[key].Key == "" {
			v.forgotten = append(v.forgotten, strings.Clone(key))
		}
	}
	for name, l := range peers {
		if r, found := v.contents.Find(name); !found || v.history[r.Key()].gone() {
			expect(name, l.Key)
		}
	}

	var text strings.Builder
	if text.Grow(len(known)); v.compared {
		text.WriteString(compared)
	}
	for r, line := range v.contents.All() {
		v.lines++
		if r.Locked && auth.PasswordIn(line) == addedTwice {
			v.holds.Count(addedTwiceAdvice, r.Name)
		}
		v.digests.add(r.Name, digestOf(r)+quietDigestOf(r))
		v.holds.Note(r.Held.Advice(), r.Name)
		if !r.FromDatabase { // whose listing says so
			v.holds.Note(auth.CostAdvice(r.Password), r.Name)
		}
		objection := v.objection(r)
		if objection != "" {
			v.doubts[strings.Clone(r.Name)] = objection
		}
		if objection == "" || objection == unheld {
			writeName(&text, r.Name, r.Key())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.unmatched)) {
		writeName(&text, name, v.unmatched[name])
		if v.doubts[name] == missing {
			v.digests.add(name, missingDigest(name))
		}
	}
	return names(text.String())
}

func aliasesIn(lines map[string]listed) map[string]string {
	aliases := map[string]string{}
	for _, l := range lines {
		for _, alias := range l.Aliases {
			aliases[alias.Name] = l.Key
		}
	}
	return aliases
}

func (v *view) otherKeysIn(lines map[string]listed) map[string]bool {
	keys := map[string]bool{}
	for name, l := range lines {
		if ours, found := v.contents.Find(name); !found || ours.Key() != l.Key {
			keys[l.Key] = true
		}
	}
	return keys
}

// judgeAliases follows judge. An alias is remembered for as long as its account's line has it, or is in doubt.
func (v *view) judgeAliases(known names) names {
	inDoubt := map[string]string{} // the names, by key
	for name, key := range v.unmatched {
		inDoubt[key] = max(inDoubt[key], name)
	}
	var text strings.Builder
	for r := range v.contents.WithAliases() {
		for _, alias := range r.Aliases {
			writeName(&text, alias.Name, r.Key())
		}
	}
	v.lostAliases = map[string]string{}
	keep := func(alias, key string) {
		if name := inDoubt[key]; name != "" && v.lostAliases[alias] == "" {
			v.digests.add(name, missingDigest(alias))
			v.lostAliases[strings.Clone(alias)] = strings.Clone(key)
			writeName(&text, alias, key)
		}
	}
	for alias, key := range known.all {
		keep(alias, key)
	}
	for alias, key := range v.peersAliases {
		keep(alias, key)
	}
	return names(text.String())
}

func troublesOf(doubts map[string]doubt) (troubles []auth.Trouble) {
	for _, why := range []doubt{missing, revived, rekeyed, contested, unheld} {
		t := auth.Trouble{What: string(why)}
		for name, doubt := range doubts {
			if doubt == why {
				t.Count(name)
			}
		}
		if t.Accounts > 0 {
			troubles = append(troubles, t)
		}
	}
	return troubles
}

func troublesOfLines(bad []auth.BadLine) []auth.Trouble {
	if len(bad) == 0 {
		return nil
	}
	return []auth.Trouble{{Accounts: len(bad), Example: bad[0].Name,
		What: fmt.Sprintf("can't log in, as the line in this side's account file is bad (the first is line %d): run `twinbox config check`", bad[0].Number)}}
}

// remember writes the server's own files, where they have changed.
func (r *Roster) remember(v *view, known, aliases names) (err error) {
	h := v.history
	if known != r.memory.names || r.memory.unsaved {
		r.memory.names = known
		err = auth.Replace(r.files.namesPath(), string(known), nil)
	}
	if aliases != r.memory.aliases || r.memory.unsaved {
		r.memory.aliases = aliases
		err = errors.Join(err, auth.Replace(r.files.aliasesPath(), string(aliases), nil))
	}
	if !maps.Equal(v.held, r.view.Load().held) || r.memory.unsaved && r.database != nil {
		err = errors.Join(err, auth.Replace(r.files.holdsPath(), v.held.String(), nil))
	}
	if old, _ := os.ReadFile(r.files.historyCopyPath()); string(old) != h.String() {
		err = errors.Join(err, auth.Replace(r.files.historyCopyPath(), h.String(), nil))
	}
	return err
}
