package roster

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/replication/lodging"
)

// A command that the peer has not heard of would be lost with this machine. So it is lodged with the stand-ins, as what
// a round would have told the peer of that name, and the peer carries it out from there as it would have after that round.

// Memos is a roster as lodging.Memos.
type Memos struct{ *Roster }

// lodged is the part of a Roster that knows what the peer lacks.
type lodged struct {
	connected chan struct{}               // closed by Connect
	peerHad   atomic.Pointer[peerHistory] // nil until this run has compared

	memosMu  sync.Mutex
	memos    [][]byte // as of those below
	memosOf  *view
	memosFor *peerHistory
}

// peerHistory is the peer's history as of a round: ours then, but for the buckets that differed.
type peerHistory struct {
	ours, theirs history
	differ       [buckets]bool
}

func (r *Roster) notePeerHas(v *view, differ []int, theirs history) {
	had := &peerHistory{ours: v.history, theirs: maps.Clone(theirs)}
	for _, bucket := range differ {
		had.differ[bucket] = true
	}
	r.peerHad.Store(had)
}

func (p *peerHistory) lacks(e entry) bool {
	if p == nil {
		return true
	}
	theirs, listed := p.theirs[e.Key]
	if was := p.ours[e.Key]; !listed && !p.differ[bucketOf(was.Name)] {
		theirs = was
	}
	return theirs.shared() != e.shared() && theirs.merged(e).shared() != theirs.shared()
}

// Unshared returns a memo for each name. After a start that is of every name that a command has ever touched, if any has
// been run since the peer last answered.
func (m Memos) Unshared() [][]byte {
	had := m.peerHad.Load()
	if had == nil && !m.Roster.Unshared() {
		return nil
	}
	v := m.view.Load() // Sync, which follows each command, has made it
	m.memosMu.Lock()
	defer m.memosMu.Unlock()
	if m.memosOf != v || m.memosFor != had {
		m.memos, m.memosOf, m.memosFor = v.memosFor(had), v, had
	}
	return m.memos
}

func (v *view) memosFor(peer *peerHistory) (memos [][]byte) {
	byName := map[string]*answer{}
	for _, e := range v.history {
		if peer.lacks(e) {
			byName[e.Name] = &answer{History: history{}, New: !v.compared}
		}
	}
	if len(byName) == 0 {
		return nil
	}
	for key, e := range v.history { // with the name's earlier owners, whose removal must come first
		if a := byName[e.Name]; a != nil {
			e.Heard, e.Blind = false, false
			a.History[key] = e
		}
	}
	for r, line := range v.contents.All() {
		if a := byName[r.Name]; a != nil && !v.usurped[r.Name] && v.history[r.Key()].State == active {
			a.Lines = []listed{{r.Name, r.Key(), digestOf(r), r.Aliases, line}}
		}
	}
	// In the order of the commands, as a rename must free a name before that is given out again.
	latest := func(name string) entry {
		return slices.MaxFunc(slices.Collect(maps.Values(byName[name].History)), func(x, y entry) int { return x.At.Compare(y.At) })
	}
	for _, name := range slices.SortedFunc(maps.Keys(byName), func(x, y string) int { return latest(x).At.Compare(latest(y).At) }) {
		memo, _ := json.Marshal(byName[name]) // it holds nothing that could be refused
		memos = append(memos, memo)
	}
	return memos
}

// gatherMemos makes one answer of many, with each name's latest. So they cost one edit of the files, as a round would.
func gatherMemos(memos [][]byte) (all answer, lines map[string]listed, _ error) {
	all.History, lines = history{}, map[string]listed{}
	for _, memo := range memos {
		var a answer
		if err := json.Unmarshal(memo, &a); err != nil {
			return all, nil, fmt.Errorf("reading an account command that was lodged: %w", err)
		}
		var isNews bool
		for key, e := range a.History {
			had, seen := all.History[key]
			isNews = isNews || !seen || had.merged(e).shared() != had.shared()
		}
		if !isNews {
			continue
		}
		for key, e := range a.History {
			all.History[key] = e
			delete(lines, e.Name)
		}
		for _, l := range a.Lines {
			lines[l.Name] = l
		}
		all.New = all.New || a.New
	}
	return all, lines, nil
}

// Take carries out a lost side's commands. Those of what may be a drill stay out of the pair, as a spare's do, unless they only shut somebody out.
func (m Memos) Take(ctx context.Context, memos [][]byte, trust lodging.Trust) error {
	a, lines, err := gatherMemos(memos)
	if err != nil || len(a.History) == 0 {
		return err
	}
	if trust != lodging.TrustAll {
		for _, e := range a.History {
			m.log.Warn("an account command in a stream that may be a drill's is not carried out: admit that with its changes if it was real, or repeat it", "account", e.Name)
		}
	}
	if trust == lodging.NoTrust {
		return nil
	}
	select {
	case <-m.connected:
	case <-ctx.Done():
		return ctx.Err()
	}
	if trust == lodging.TrustMail {
		return m.takeRestrictions(a.History)
	}
	v := m.review()
	maps.DeleteFunc(a.History, func(key string, e entry) bool { return a.New && e.mayReuseKeyOf(v.history[key]) })
	m.reportReused(v, a.History)
	markReused(v.history, a.History)
	markOverruled(v.history, a.History, !v.compared)
	err = m.follow(v, a.History, lines)
	maps.DeleteFunc(a.History, func(_ string, e entry) bool { return !e.gone() }) // a removal counts even if our files can't be written
	if len(a.History) > 0 {
		m.reviewWith(&news{history: a.History})
	}
	m.review()
	return err
}
