package roster

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A side that was down, paused, apart or new may have an old line for any name. Every login and every recipient
// passes awaitNews, which is the one place that decides whether a line may be acted on. See journal/accounts-gate.md.

// recheckEvery is how often a lookup that waits looks at the link.
const recheckEvery = 5 * time.Millisecond

// purpose says how much of a line must be right.
type purpose int

const (
	forMail  purpose = iota // whose the name is
	forLogin                // all of it
)

// informed reports whether the peer has been heard on the present link, or can't be.
func (r *Roster) informed() bool {
	c := r.contact()
	informed := r.informedBy(c)
	if (informed || c.Back) && r.returning.Load() == informed {
		r.returning.Store(!informed)
	}
	return informed
}

func (r *Roster) informedBy(c replica.Contact) bool {
	heard := r.hadRoundOn(c.Links) || r.quietOn.Load() == c.Links
	if c.Linked {
		return c.Leased && heard
	}
	// A side that has only just lost its link knows as much as it will once it is alone.
	return c.Alone || !c.Back && c.Links > 0 && heard
}

// CatchingUp reports whether there is a link on which the sides have yet to compare their accounts.
func (r *Roster) CatchingUp() bool {
	c := r.contact()
	return c.Linked && !r.hadRoundOn(c.Links)
}

func (r *Roster) hadRoundOn(link int64) bool {
	return r.heardOn.Load() == link || r.fleetOn.Load() == link
}

// inFleet crosses the link as an error's text, which any release takes for a round that has failed.
const inFleet = "the peer has joined a fleet, and keeps no account file"

// AnswerFromFleet tells a peer that is still a lone pair's side that there is no news to wait for.
func AnswerFromFleet(side *replica.Replica) {
	replica.Topic(side, topic, func(context.Context, question) (answer, error) { return answer{}, errors.New(inFleet) })
}

// awaitNews returns once the peer has nothing newer for a name. If it has, or doesn't say in time, the error is auth.ErrBusy.
func (r *Roster) awaitNews(name string, why purpose) error {
	if !r.informed() && !r.askAbout(name, why) {
		return auth.ErrBusy
	}
	if r.peerListedLater(name, why) && !r.database.Failing() {
		r.database.CatchUp(context.Background(), "")
	}
	if r.knownToBeOld(name, why) {
		return auth.ErrBusy
	}
	return nil
}

// AwaitMissed implements auth.Returner. A side that was only apart has served its sessions all along, and goes on until the news has come.
func (r *Roster) AwaitMissed(name string) error {
	if !r.informed() && r.returning.Load() && !r.askAbout(name, forLogin) {
		return auth.ErrBusy
	}
	return nil
}

// askAbout spares a name the wait for a whole round, which may have to carry every account. It reports whether
// the peer has no news of the name, or this side has come to be informed meanwhile.
//
// On a network that flaps, a link may end or fall silent before its round. A side that has stayed up then
// goes by its own line, as it did a moment ago and will once it is alone, unless it has been told of news.
func (r *Roster) askAbout(name string, why purpose) bool {
	limit := max(newsPatience, r.lease+2*lookEvery) // only the lease tells a silent link from a slow peer
	if r.contact().Back {                           // it waits for a link for three leases at most
		limit = newsPatience + 3*r.lease
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	noNews := make(chan struct{})
	var toldOfNews atomic.Bool
	go func() {
		// A peer that is starting can't answer yet. Most rounds are over before the first question.
		for pause := recheckEvery; sleep.For(ctx, pause); pause = min(2*pause, lookEvery) {
			switch news, err := r.peerHasNews(ctx, name, why); {
			case err != nil:
			case news:
				toldOfNews.Store(true)
				sleep.For(ctx, newsPatience)
				cancel()
			default:
				close(noNews)
				return
			}
		}
	}()
	for looked := time.Now(); !r.informed(); {
		limit -= min(time.Since(looked), lookEvery) // our own pause is no silence of the peer's
		looked = time.Now()
		c := r.contact()
		// Mail goes on beside a silent peer, as it would if the link had ended.
		peerLost := !c.Linked || limit <= 0 && !c.Leased || why == forMail && c.Doubtful && r.informedBy(replica.Contact{Links: c.Links, Alone: c.Alone})
		if peerLost && !c.Back && !r.returning.Load() && !toldOfNews.Load() {
			return true
		} else if limit <= 0 {
			return false
		}
		if r.CatchingUp() {
			r.prompt()
		}
		select {
		case <-noNews:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(recheckEvery):
		}
	}
	return true
}

// peerHasNews goes by what the peer has and we lack, so the side that stayed up is not held back by the one that is behind.
func (r *Roster) peerHasNews(ctx context.Context, name string, why purpose) (bool, error) {
	ours, _ := r.file.Resolve(name)
	q := question{Name: name, Keys: []string{name}}
	if ours.Name != "" {
		q.Keys = append(q.Keys, ours.Key())
	}
	a, err := r.ask(ctx, q)
	if err != nil {
		return false, err
	}
	v := r.view.Load()
	for key, theirs := range a.History {
		if theirs.Key != "" && v.history[key].learnsFrom(theirs, ours, why) {
			return true, nil
		}
	}
	for _, l := range a.Lines {
		// The first round replaces a new machine's lines from before the database.
		theirs, _, _ := auth.ParseLine(l.Line)
		adopts := !v.compared && !a.New && theirs.FromDatabase && digestOf(theirs) != digestOf(ours)
		if adopts || r.outdates(theirs, a.listedAt(), name, why) {
			return true, nil
		}
	}
	return a.Claimed && !r.knows(name), nil
}

// learnsFrom reports whether the peer's entry changes e in a way that matters. line is ours for the name in question, or zero.
func (e entry) learnsFrom(theirs entry, line auth.Record, why purpose) bool {
	next := e.merged(theirs)
	switch {
	case next.shared() == e.shared():
		return false
	case e.reusesKeyOf(theirs), why == forLogin && !e.admitsAs(next, line):
		return true
	case next.Key == line.Key():
		return next.gone() || next.Name != line.Name
	}
	return next.State != e.State || next.Name != e.Name
}

// admitsAs reports whether a later entry has no more than new quotas. 1.1.0 dates those and the members together.
func (e entry) admitsAs(later entry, line auth.Record) bool {
	return e.compare(later) == 0 && e.PasswordAt.Equal(later.PasswordAt) && e.Began.Equal(later.Began) &&
		later.Rules.beyond(e.Rules).OnlyQuotas() && (len(line.Members) == 0 || e.SetAt.Equal(later.SetAt))
}

// about answers a question on one name. It takes no lock and reads no file, as the peer's clients are waiting.
// Only a name with a "+" is denied by the file as it is now, since the peer then gives its mail to another account.
func (r *Roster) about(q question) answer {
	if strings.Contains(q.Name, "+") && !r.knows(q.Name) {
		r.file.Look()
	}
	v := r.view.Load()
	a := answer{History: history{}, New: !v.compared, Claimed: r.knows(q.Name)}
	if ours, err := r.file.Resolve(q.Name); err == nil {
		q.Keys = append(q.Keys, ours.Key())
	}
	for _, key := range q.Keys {
		a.History[key] = v.history[key].shared()
		if line, err := r.file.Current(r.NameNow(key)); err == nil && line.FromDatabase {
			a.Lines = append(a.Lines, listed{Name: line.Name, Key: line.Key(), Line: line.Line()})
		}
	}
	return a
}
