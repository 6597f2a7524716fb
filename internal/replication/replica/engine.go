package replica

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Engine is what every worker may ask of the replica. A worker's package adds to it the few other methods of Inside that it needs.
type Engine interface {
	// Context ends when the replica closes.
	Context() context.Context
	// Go runs work that Close waits for.
	Go(work func())
	// Enlist has Close wait for the caller until it calls Done, unless it is too late.
	Enlist() bool
	Done()

	Standing() Standing
	Status() Status

	Peek(name string, look func(*ledger.Ledger)) error
	// Step runs work as a step of an account. What it learns may leave the server only once the ticket is durable.
	Step(name string, work func(Account)) (store.Ticket, error)
	// Nudge is Step for work that will be done again if the server is stopping, or the account is set aside.
	Nudge(name string, work func(Account))
}

// Standing is how a side stands at one moment.
type Standing struct {
	Link *Link // nil if there is none
	// On that link: every account has joined; their bodies have crossed too.
	Current, Safe bool
	MayServe      bool // the disk is known to be current
	Fill          merge.Fill
	Carrying      bool            // there is a link, if only one that copies
	Replaced      bool            // this machine has been told that it has a successor
	Late          uint64          // see merge.Births
	PeerBirth     uint32          // likewise
	Changed       <-chan struct{} // is closed when any of that may have
}

func (s *state) standing() Standing {
	now := Standing{Current: s.current, Safe: s.safe, MayServe: s.mayServe, Fill: s.self.Fill, Changed: s.replaced}
	now.Carrying, now.Replaced, now.Late = s.carrying() != nil, s.retired(), s.self.Late
	now.PeerBirth = s.self.PeerBirth
	if s.link != nil {
		now.Link = s.link.lent
	}
	return now
}

// Account is an account for the length of one step.
type Account struct {
	Name     string
	Rounds   *protocol.Account
	Rules    *merge.Account
	Ledger   *ledger.Ledger
	Standing Standing // that the step works from
}

func (a *account) lend(s *state) Account {
	return Account{Name: a.name, Rounds: a.rounds, Rules: a.rules, Ledger: a.ledger, Standing: s.standing()}
}

// Link is one link's life, as a worker sees it. The next link is another pointer.
type Link struct{ l *link }

// Context ends with the link.
func (l *Link) Context() context.Context { return l.l.ctx }

// Done is closed as soon as the link has ended.
func (l *Link) Done() <-chan struct{} { return l.l.Done() }

// Err says why it has, if it has.
func (l *Link) Err() error { return l.l.Err() }

// Pull fetches bodies that no client waits for. One whose pin is nil has become lost.
func (l *Link) Pull(ctx context.Context, ids []mailbox.ContentID) ([]*body.Pin, error) {
	return l.l.pull(ctx, ids, 0, false)
}

// Inside is a replica as its workers see it. It implements Engine. Only New's caller has one, so its methods reach no front end.
type Inside struct{ *Replica }

// Context implements Engine.
func (r Inside) Context() context.Context { return r.ctx }

// Go implements Engine.
func (r Inside) Go(work func()) { r.workers.Go(work) }

// Enlist implements Engine.
func (r Inside) Enlist() bool { return r.enlist() }

// Done implements Engine.
func (r Inside) Done() { r.workers.Done() }

// Standing implements Engine.
func (r Inside) Standing() Standing { return r.state.Load().standing() }

// Step implements Engine.
func (r Inside) Step(name string, work func(Account)) (store.Ticket, error) {
	a := r.acquire(name)
	defer a.release()
	return a.step(func(s *state) { work(a.lend(s)) })
}

// Nudge implements Engine.
func (r Inside) Nudge(name string, work func(Account)) { _, _ = r.Step(name, work) }

// Obtain pulls one body that no client waits for. It waits for as long as the link lives.
func (r Inside) Obtain(ctx context.Context, id mailbox.ContentID) error {
	return r.obtain(ctx, id, false)
}

// Discard deletes a message whose body is lost, as a client's command would.
func (r Inside) Discard(ctx context.Context, name string, id mailbox.ID) error {
	h := r.OpenSession(name, nil)
	defer h.Close()
	return h.Write(Unrationed(ctx), func() error {
		h.a.rules.Discard(id)
		return nil
	}, nothing)
}

// Retain keeps an account in memory between a worker's steps.
func (r Inside) Retain(name string) (release func()) { return r.acquire(name).release }

// Pause waits for a change of Standing or an event, but for so long at most. It fails once the replica or its store has stopped.
func (r Inside) Pause(ctx context.Context, changed, event <-chan struct{}, most time.Duration) error {
	return r.pause(ctx, changed, event, most)
}
