package protocol

import (
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A delivery's lines cross twice. First they go as a slip, at once, which the peer stores beside the pushed body with no step. So the two
// sides' syncs overlap, and the answer waits for no join. Then they go in the log, as all lines do. See journal/slips.md.
//
//   - The answer needs our own sync, the peer's receipt, and the peer's echo of our sync. By that the peer can tell if our machine goes back.
//   - The peer takes the slip for a notice once it has heard of that sync, and before it echoes it. So its readers never wait for our disk.
//   - The step that hears the lines drops the slip. If the link ends first, the account's next step files it, before any other work.
//   - A peer that lags gets slips too, and the answer then waits only for the echo. Its memory is the second copy.
//   - No slip overtakes a script, a name or a right, unless the peer shows nothing before it has had all.
//
// This file has the sender's part, and slipbox.go the peer's.

// Slip is what a Message of that kind has, beside its account.
type Slip struct {
	Number uint64
	Ticket Ticket // the sender's sync that makes the lines durable
	Lines  merge.Slip
	Pull   bool // the body has not been pushed
}

// Code implements codec.Record.
func (s *Slip) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Number)
	codec.Int(c, 2, &s.Ticket)
	codec.List(c, 3, (*[]merge.Change)(&s.Lines))
	codec.Bool(c, 4, &s.Pull)
}

// sentSlip is one of ours. Receipts.mu guards its ticket and its flags.
type sentSlip struct {
	message               Message
	link                  uint64
	kept, refused, echoed bool
	state                 atomic.Int64
	// unheard is for a peer that lags, until the echo shows that it has the slip in memory.
	unheard atomic.Bool
}

// How a call stands with its slip.
const (
	unslipped int64 = iota // it has none, or the peer has refused it
	slipPending
	slipReceipted
)

func (s *sentSlip) standing() int64 {
	if s == nil {
		return unslipped
	}
	return s.state.Load()
}

// Receipted reports whether a delivery's answer rests on its slip.
func (c *Call) Receipted() bool { return c.slip.standing() == slipReceipted && c.stored }

// slipFor returns the slip of a delivery whose lines follow a position, or nil if it gets none.
func slipFor(a *Account, c *Call, after uint64) *sentSlip {
	p := &a.place
	if p.link == 0 || c.SlipOn != p.link || p.aside || p.silent {
		return nil
	}
	// The link may be narrow. Only mail that would be waited for anyway is pulled, and a flood's in the order of the log.
	lags := p.lagging || p.now >= p.overdue
	if !c.Pushed && (!c.onBoth || a.Flooded() || lags) {
		return nil
	}
	peerShowsNothing := !a.settled && (a.sound() && a.Rules.OwesResupply() || a.peer.health != merge.Sound)
	if a.Ledger.LastSteering() > a.Ledger.Stored && !peerShowsNothing {
		return nil
	}
	lines := merge.SlipAfter(&a.Rules, after)
	if lines == nil {
		return nil
	}
	s := &sentSlip{message: Message{Account: a.name, Slip: &Slip{Lines: lines, Pull: !c.Pushed}}, link: p.link}
	s.state.Store(slipPending)
	s.unheard.Store(lags)
	return s
}

// Receipts is the slips whose calls are waiting. Its lock is taken last.
type Receipts struct {
	mu       sync.Mutex
	numbered uint64
	waiting  map[uint64]*sentSlip
	link     uint64 // of the last echo
	echoed   Ticket
}

// expect numbers a slip whose step has been committed.
func (r *Receipts) expect(s *sentSlip, ticket Ticket) *Message {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.numbered++
	s.message.Slip.Number, s.message.Slip.Ticket = r.numbered, ticket
	s.echoed = s.link == r.link && ticket <= r.echoed
	if s.echoed {
		s.unheard.Store(false)
	}
	if r.waiting == nil {
		r.waiting = map[uint64]*sentSlip{}
	}
	r.waiting[r.numbered] = s
	return &s.message
}

// Forget must follow each delivery, answered or not.
func (r *Receipts) Forget(c *Call) {
	if c.slip.standing() != slipPending {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.waiting, c.slip.message.Slip.Number)
}

// IsAboutSlips reports whether a signal is for Receipts.Hear, and not for the Side.
func (g *Signal) IsAboutSlips() bool { return g.Kind == Echo || g.Kind == Kept || g.Kind == Unkept }

// Hear takes such a signal, and returns the accounts whose calls must look again.
func (r *Receipts) Hear(link uint64, g *Signal) (accounts []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	review := func(s *sentSlip) {
		switch {
		case s.refused:
			s.state.Store(unslipped)
		case s.kept && s.echoed:
			s.state.Store(slipReceipted)
		case s.echoed && s.unheard.Swap(false):
			accounts = append(accounts, s.message.Account)
			return
		default:
			return
		}
		delete(r.waiting, s.message.Slip.Number)
		accounts = append(accounts, s.message.Account)
	}
	for _, number := range g.Slips {
		if s := r.waiting[number]; s != nil && s.link == link {
			s.kept, s.refused = g.Kind == Kept, g.Kind == Unkept
			review(s)
		}
	}
	if g.Kind == Echo && (link != r.link || Ticket(g.Position) > r.echoed) {
		r.link, r.echoed = link, Ticket(g.Position)
		for _, s := range r.waiting {
			s.echoed = s.echoed || s.link == link && s.message.Slip.Ticket <= r.echoed
			review(s)
		}
	}
	return accounts
}
