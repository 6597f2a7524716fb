package protocol

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A registrar is a third party that stores a folder's higher limit while the sides are apart. It is etcd, or a lone pair's
// stand-in, and has no rules of its own: it keeps one Register for each pair, and answers only once Serve's change is durable.

// Errand is what a side asks of its registrar.
type Errand uint8

// The errands.
const (
	ToRaise Errand = iota + 1 // a side that is apart adds some raises
	ToFence                   // a side that goes on without its peer shuts that out, and reads all raises
	ToRenew                   // sides that have caught up begin a new term, which drops the raises and the fence
)

// Petition is a request to the registrar.
type Petition struct {
	Errand Errand
	Pair   uint64
	// The register's term must be one of these. Each meeting has named a higher one, and either side may have begun it.
	Oldest, Newest uint64
	Runs           History // the disk's latest, by which it knows its own fence
	Raises         []merge.Raise
	// Sealed says that both sides seal the raises that they leave with a stand-in. It is not sent.
	Sealed bool
}

// Code implements codec.Record.
func (p *Petition) Code(c *codec.Coder) {
	codec.Int(c, 1, &p.Errand)
	codec.Int(c, 2, &p.Pair)
	codec.Int(c, 3, &p.Oldest)
	codec.Int(c, 4, &p.Newest)
	codec.List(c, 5, (*[]ledger.Position)(&p.Runs))
	codec.List(c, 6, &p.Raises)
}

// Ruling is what came of a petition.
type Ruling uint8

// The rulings.
const (
	Silent    Ruling = iota // no answer came in time
	Granted                 // it is stored
	Forgotten               // the register is empty, or has been restored from before a term that the disk knows of
	Refuted                 // another disk has fenced this one out, or the pair has gone on without it
	Declined                // the register is full, or the petition makes no sense
)

func (r Ruling) String() string {
	names := [...]string{"silent", "granted", "forgotten", "refuted", "declined"}
	return names[min(r, Declined)]
}

// Reply answers a petition. The zero value stands for no answer.
type Reply struct {
	Ruling Ruling
	Term   uint64
	Raises []merge.Raise // for a fence
}

// Code implements codec.Record.
func (r *Reply) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Ruling)
	codec.Int(c, 2, &r.Term)
	codec.List(c, 3, &r.Raises)
}

// MaxRaises is how many of one pair's a register has room for, in one outage, and MaxRaiseBytes how long their names may be in all.
const MaxRaises, MaxRaiseBytes = 2048, 768 << 10

func fitRegister(raises []merge.Raise) bool {
	size := 0
	for _, r := range raises {
		size += len(r.Account)
	}
	return len(raises) <= MaxRaises && size <= MaxRaiseBytes
}

// Register is all that a registrar keeps of a pair. The zero value is that of an unknown one.
type Register struct {
	Term   uint64
	Fence  ledger.Position // of the disk that has shut the other out; or zero
	Raises []merge.Raise
	Latest uint64 // the Newest of the last petition to add either
}

// Code implements codec.Record.
func (r *Register) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Term)
	codec.Nested(c, 2, &r.Fence)
	codec.List(c, 3, &r.Raises)
	codec.Int(c, 4, &r.Latest)
}

// Serve carries out a petition. If it has changed the register, that must be durable before the reply leaves.
func (r *Register) Serve(p Petition) (reply Reply, changed bool) {
	if p.Errand == ToRenew && r.Term < p.Newest {
		if r.Latest < p.Newest { // or else the petition is late, and the sides have parted again
			*r = Register{}
		}
		r.Term, changed = p.Newest, true
	}
	reply = Reply{Ruling: r.admit(p), Term: r.Term}
	if reply.Ruling != Granted {
		return reply, changed
	}
	switch p.Errand {
	case ToRaise:
		raises := merge.WithRaises(r.Raises, p.Raises)
		if !fitRegister(raises) {
			return Reply{Ruling: Declined, Term: r.Term}, false
		}
		r.Raises = raises
	case ToFence:
		r.Fence = p.Runs.last()
		reply.Raises = slices.Clone(r.Raises)
	default:
		return reply, changed
	}
	r.Latest = max(r.Latest, p.Newest)
	return reply, true
}

func (r *Register) admit(p Petition) Ruling {
	switch {
	case p.Errand < ToRaise || p.Errand > ToRenew || p.Runs.last().Epoch == 0:
		return Declined
	case r.Term == 0 || r.Term < p.Oldest:
		return Forgotten
	case r.Term > p.Newest, r.Fence.Epoch != 0 && !p.Runs.has(r.Fence):
		return Refuted
	}
	return Granted
}

func (d *Disk) petition(errand Errand) (p Petition, ok bool) {
	runs := slices.Clone(d.Epochs[max(0, len(d.Epochs)-maxWitnessed):])
	return Petition{Errand: errand, Pair: d.Pair, Oldest: d.Limits.Oldest, Newest: d.Limits.Newest, Runs: runs, Sealed: d.PeerProtocol16}, d.Limits.Registrar != ""
}

// Renewal is only for as long as the sides are caught up, as both disks then hold every raise. Repeating it enrols the pair at an emptied registrar.
func (d *Disk) Renewal() (p Petition, ok bool) {
	p, ok = d.petition(ToRenew)
	return p, ok && !d.PeerGone
}

// Renewed takes the reply, and reports whether the disk has changed.
func (d *Disk) Renewed(p Petition, reply Reply) bool {
	l, was := &d.Limits, d.Limits
	switch {
	case p.Newest != l.Newest:
	case reply.Ruling == Granted:
		l.Oldest = reply.Term
	case reply.Ruling == Refuted:
		l.Foreign = reply.Term
	}
	return *l != was
}

// Raising is for a step's Ready.Raises. The reply goes to Account.Answer.
func (d *Disk) Raising(raises []merge.Raise) (p Petition, ok bool) {
	p, ok = d.petition(ToRaise)
	p.Raises = raises
	return p, ok && d.Limits.Oldest != 0
}

// Fencing comes before a declaration, and after ErrMustConsult. The disk's position must be durable.
// Each raise of the reply goes to Account.Hold, and once those steps are durable the reply goes to Consulted.
func (d *Disk) Fencing() (p Petition, ok bool) { return d.petition(ToFence) }

// Consulted takes that reply, or the zero one if none came. now is in Unix seconds.
func (d *Disk) Consulted(reply Reply, now uint32) {
	d.Limits.Ruling, d.Limits.RuledAt = reply.Ruling, now
	d.Limits.Superseded = reply.Ruling == Refuted && reply.Term > max(d.Limits.Newest, d.Limits.Foreign)
	d.Limits.Fenced = d.Limits.Fenced || reply.Ruling != Silent
}

// OwesFence reports whether the peer was declared gone while the registrar was silent. Until that has heard of it, it would vouch for the peer.
func (d *Disk) OwesFence() bool { return d.PeerGone && d.Limits.Registrar != "" && !d.Limits.Fenced }

// rulingLasts is in seconds. Meanwhile the pair may go on without a disk only by overriding the registrar.
const rulingLasts = 60

// ruling returns the last one, unless that is stale.
func (l *Limits) ruling(now uint32) (r Ruling, fresh bool) {
	if l.RuledAt == 0 || now-l.RuledAt > rulingLasts {
		return Silent, false
	}
	return l.Ruling, true
}
