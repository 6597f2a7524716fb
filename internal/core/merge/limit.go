package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// No side shows a UIDNEXT above a folder's limit, as its peer or the registrar has stored that. So after a loss the survivor
// knows how far the lost side can have gone, and needs no wide jump. The limit is an allowance ahead of the agreed UIDNEXT, and the
// ceiling is twice as far. Both sides can work those out for the least allowance, so only a busy folder's are stored and sent.
// See journal/small-jumps.md.

// LeastAllowance returns the default. A pair that can't raise a limit while its sides are apart needs more room.
func LeastAllowance(registrar bool) uint64 {
	if registrar {
		return 1 << 15
	}
	return 1 << 18
}

// Limits is what the rules need to know of the pair's. Package protocol decides it.
type Limits struct {
	// Obeys is the least allowance that this side goes by, or 0 if it has no limits.
	Obeys uint64
	// Passed is how far the small jumps have gone in all, and Spared how much of the wide distance they have stood in for.
	// An account that has yet to jump is no longer spared the part up to Unspared.
	Passed, Spared, Unspared uint64
	// Early is the least allowance by which the last declaration went, or 0 if its jump was wide.
	Early uint64
	// Afresh is when the operator overrode a disk that has every account, until the next meeting. Its folders take new UIDVALIDITYs.
	Afresh  uint32
	Absence Absence
	// Term is the registrar's, if that takes raises. It is not stored.
	Term uint64
}

// AtLimit is what becomes of a folder that a call opens past its limit.
type AtLimit uint8

// The choices.
const (
	Unseen      AtLimit = iota // nothing, as no client is told of its numbers
	Waits                      // the call is noted as Overran, and is tried again after a raise
	StartsAgain                // it takes a new UIDVALIDITY
)

// Limiting is a call's part in that.
type Limiting struct {
	Glance  Glance
	AtLimit AtLimit
	Offers  bool // what it shows counts as on its way to the peer already, so that sending it will need no write
	Overran mailbox.FolderID
	Outrun  []string // the folders that have started again in this step
}

// uidsPerMessage allows for those of the other lane, which are passed over.
const uidsPerMessage = 2

func (a *Account) today() uint32 { return uint32(max(0, a.Self.Now.Unix()) / (24 * 60 * 60)) }

func (a *Account) noteUse(f *ledger.Folder, messages int) {
	f.Turnover = f.Turnover.On(a.today())
	f.Turnover.UIDs += uidsPerMessage * uint64(messages)
}

// allowance lets a folder go on for about as long again as it has been busy. More UIDs are about to be used.
func (a *Account) allowance(f *ledger.Folder, more uint64) uint64 {
	return min(max(f.Turnover.On(a.today()).UIDs+more, a.Self.Limits.Obeys), MaxUnagreed)
}

// outside returns where a folder's own UIDs begin, by the facts of its import.
func (a *Account) outside(f *ledger.Folder, announced bool) mailbox.UID {
	start := ledger.Folder{Fact: f.Fact, View: f.View}
	start.Next = 1
	passLanding(&start)
	if announced {
		a.passImport(&start)
		a.passFormerImport(&start)
	}
	return start.Next
}

// known returns the highest UIDNEXT that the peer is sure to count from.
func (a *Account) known(f *ledger.Folder) mailbox.UID {
	return max(f.Agreed.Next, f.Reach.Known, a.outside(f, a.Ledger.AnnouncedLine <= a.Ledger.Stored))
}

// unlimited reports whether the peer can't have a view. One that is being rebuilt has none, unless it has made up an account that never had records.
func (a *Account) unlimited(f *ledger.Folder) bool {
	return f.Reach.Unsent || a.resupplyDue() && a.Ledger.Covered > 0
}

// reach returns the highest UIDNEXT that a folder may show.
func (a *Account) reach(f *ledger.Folder) mailbox.UID {
	if a.Self.Limits.Obeys == 0 || a.unlimited(f) {
		return mailbox.MaxUID
	}
	stored := f.Reach.Stored.Max(mailbox.BoundsAt(a.known(f), a.Self.Limits.Obeys))
	if f.Reach.Upper != 0 {
		return stored.Ceiling
	}
	return stored.Limit
}

// PastLimit reports whether a folder has numbers that no client may see yet.
func (a *Account) PastLimit(id mailbox.FolderID) bool {
	f := a.Ledger.Folder(id)
	return f.Next > a.reach(f)
}

// keepLimit comes before a folder is shown, as its mail is numbered only then. It reports false if it must not be.
func (a *Account) keepLimit(f *ledger.Folder) bool {
	switch {
	case a.AtLimit == Unseen, f.Next == f.Agreed.Next:
	case a.Self.Limits.Obeys == 0: // the peer will have joined this view before it counts on any limit
		if f.Next > f.Reach.Known {
			f.Reach.Known = f.Next
			a.Ledger.PutFolder(f)
		}
	case f.Next <= a.reach(f):
	case a.AtLimit == Waits:
		a.Overran = f.ID()
		return false
	default:
		a.Outrun = append(a.Outrun, f.Name)
		a.renumber(f, nil)
	}
	return true
}

// sending comes before a view leaves for the peer, which may go by it from then on.
func (a *Account) sending(f *ledger.Folder) {
	was, bounds := f.Reach, f.Bounds
	if least := a.Self.Limits.Obeys; least != 0 && a.allowance(f, 0) > least {
		f.Bounds = f.Bounds.Max(mailbox.BoundsAt(f.Next, a.allowance(f, 0)))
	}
	if f.Reach.Unsent { // the peer can't get the view without these
		f.Reach = ledger.Reach{Known: f.Next}
		a.noteStored(f, f.Bounds)
	}
	if f.Next > max(f.Agreed.Next, f.Reach.Known) {
		f.Reach.Offered = max(f.Reach.Offered, f.Next)
	}
	if f.Reach != was || f.Bounds != bounds {
		a.Ledger.Mention(f)
	}
}

// noteStored is for bounds that the peer has. That of an earlier release drops them.
func (a *Account) noteStored(f *ledger.Folder, bounds mailbox.Bounds) {
	f.Bounds = f.Bounds.Max(bounds)
	if a.Self.Limits.Obeys != 0 {
		f.Reach.Stored = f.Reach.Stored.Max(bounds)
	}
}

// received is for the peer's view of the same era.
func (a *Account) received(f *ledger.Folder, v *mailbox.View) {
	f.Turnover, f.Reach.Known, f.Reach.Unsent = f.Turnover.Max(v.Turnover), max(f.Reach.Known, v.Next), false
	a.noteStored(f, v.Bounds)
}

// agreed follows a verdict with some bounds.
func (a *Account) agreed(f *ledger.Folder, bounds mailbox.Bounds) {
	a.noteStored(f, bounds)
	r := &f.Reach
	if r.Upper = 0; max(r.Known, r.Offered) <= f.Agreed.Next {
		r.Known, r.Offered = 0, 0
	}
}

// Raise asks for higher bounds.
type Raise struct {
	Account string
	Folder  mailbox.FolderID
	Era     uint32
	mailbox.Bounds
}

// Code implements codec.Record.
func (r *Raise) Code(c *codec.Coder) {
	codec.String(c, 1, &r.Account)
	codec.Int(c, 2, &r.Folder)
	codec.Int(c, 3, &r.Era)
	codec.Nested(c, 4, &r.Bounds)
}

// WithRaises returns a list that has some more, and each view once.
func WithRaises(have, more []Raise) []Raise {
	var all []Raise
	places := map[Raise]int{}
	for _, r := range slices.Concat(have, more) {
		view := Raise{Account: r.Account, Folder: r.Folder, Era: r.Era}
		if i, listed := places[view]; listed {
			all[i].Bounds = all[i].Bounds.Max(r.Bounds)
		} else {
			places[view], all = len(all), append(all, r)
		}
	}
	return all
}

// foreseen returns about where a folder's UIDNEXT will be once all its mail has numbers, and how many UIDs that takes.
func (a *Account) foreseen(f *ledger.Folder) (next mailbox.UID, more uint64) {
	more = uidsPerMessage * uint64(max(0, f.Holds-f.Lost-int64(f.Messages)))
	if more == 0 {
		return f.Next, 0
	}
	return a.inLane(max(f.Next, a.outside(f, true), a.skipsTo(f))).Plus(more), more
}

// DueRaises returns those of the folders that have half their allowance left. The registrar is asked only
// at a quarter, or a restart's skip would send it every folder in use.
func (a *Account) DueRaises(ofPeer bool) (raises []Raise) {
	for _, f := range a.Ledger.Folders() {
		next, more := a.foreseen(f)
		slack := a.allowance(f, 0) / 4
		if ofPeer {
			slack *= 2
		}
		// A view that an import has started again may not have crossed. The peer could not tell that a raise was for its own.
		shared := f.Agreed.Next != 0 || f.Reach.Known != 0
		if shared && next > f.Agreed.Next && next.Plus(slack) > a.reach(f) {
			f.Bounds = f.Bounds.Max(mailbox.BoundsAt(next, a.allowance(f, more)))
			a.Ledger.Mention(f) // so that the peer has it before the registrar drops it
			raises = append(raises, Raise{a.Key, f.ID(), f.Era, f.Bounds})
		}
	}
	return raises
}

// Hold stores a raise that the peer or the registrar has, even if the folder's fact has yet to come. It reports false for another era's.
func (a *Account) Hold(r Raise) bool {
	f := a.Ledger.Folder(r.Folder)
	if f.Era != r.Era {
		return false
	}
	a.noteStored(f, r.Bounds)
	a.Ledger.PutFolder(f)
	return true
}
