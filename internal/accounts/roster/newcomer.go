package roster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// A new machine doesn't know who has had a name, so an `account add` there may give out the key of an account that has been renamed.
// It can't tell that it isn't the first side of a new pair, so it takes that name's mail. But a link would merge the two people's,
// and so it asks its peer first.

const (
	keysPerCall = 1000
	// For so long after a peer has turned up, the mail in question is deferred, and an answer that allows the link stands.
	// That spares the next attempt the question, in case the peer has given up waiting for our hello meanwhile.
	meetingTime = 10 * time.Second
)

// newcomer is the part of a Roster that matters only until it has first heard the peer's names.
type newcomer struct {
	reachedAt atomic.Pointer[time.Time] // when a peer last turned up
	heard     chan struct{}             // closed once it has answered a round
	clearedAt time.Time                 // only MayMeet uses it
	emptying  atomic.Int32              // commands; see WhileEmptying
}

var errEmptying = errors.New("a command is still taking mail out of this new side")

// WhileEmptying puts the first meeting off until a command has ended. The mail that the command removes may be all that
// keeps the sides apart, and a side that has been turned away would refuse the rest of it.
func (n *newcomer) WhileEmptying(command func()) {
	n.emptying.Add(1)
	defer n.emptying.Add(-1)
	command()
}

// mayHaveAnothersKey reports whether an account was added on a side that has never heard its peer, and MayMeet would not see its mail.
func (r *Roster) mayHaveAnothersKey(record auth.Record) bool {
	v := r.view.Load()
	e := v.history[record.Key()]
	if v.compared || !e.mayBeAStranger() {
		return false
	}
	if !r.link.New { // it began with a backup or a witness, so it knows that it has a peer to wait for
		return e.Blind && !r.link.PeerGone()
	}
	at := r.reachedAt.Load()
	return at != nil && time.Since(*at) < meetingTime || r.status().Linked
}

// MayMeet is replica.Options.MayMeet. It needs no Connect.
func (r *Roster) MayMeet(ctx context.Context, side *replica.Replica) error {
	if r.reachedAt.Store(new(time.Now())); time.Since(r.clearedAt) < meetingTime {
		return nil
	}
	ours, err := r.addedWithMail(side)
	if err != nil {
		return err
	}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(ours)), keysPerCall) {
		a, err := replica.AskTopicApart[answer](ctx, side, topic, question{Keys: keys})
		if err != nil {
			return fmt.Errorf("this new side has mail for accounts that were added on it, and must first ask at `peer.address` whose their names were: %w", err)
		}
		for _, key := range keys {
			if e, theirs := ours[key], a.History[key]; theirs.State == active && theirs.Name != e.Name && (e.isStrangerTo(theirs) || e.mayReuseKeyOf(theirs)) {
				return fmt.Errorf("%w: %s was added on this new side, and its mail would go to the name's earlier owner, who is now %s: "+
					"here, run `twinbox resume`, save that mail with `twinbox export`, and delete it with `twinbox mail expunge`; "+
					"restore the account first if you have removed it, and don't erase it",
					replica.ErrMayNotMeet, e.Name, theirs.Name)
			}
		}
	}
	if ours != nil && r.emptying.Load() > 0 {
		return errEmptying
	}
	r.clearedAt = time.Now()
	r.reachedAt.Store(new(r.clearedAt))
	return nil
}

// addedWithMail is nil if the peer's names have ever been heard.
func (r *Roster) addedWithMail(side *replica.Replica) (history, error) {
	known, err := r.files.readNames()
	if err != nil || strings.HasPrefix(string(known), compared) {
		return nil, err
	}
	all, _ := r.files.history() // a review reports any damage
	added := history{}
	for key, e := range all {
		if !e.mayBeAStranger() || e.State == erased {
			continue
		}
		if err := side.Consult(key, func(a replica.Reader) {
			has := a.Overview()
			if has.Messages > 0 && has.Unsent > 0 { // a backup's mail is the earlier owner's own
				added[key] = e
			}
		}); err != nil {
			return nil, err
		}
	}
	return added, nil
}
