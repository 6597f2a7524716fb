package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

type counts struct{ deliveries, retries, repairs, revived, lateMail atomic.Int64 }

// Clocks is how long the sides took, from linking, to be current and to be safe.
type Clocks struct{ Current, Safe time.Duration }

// LossSummary counts the bodies that are damaged or lost.
type LossSummary struct {
	Damaged, Lost int64
	Accounts      []string // whose mail they are, sorted; the caller must not change it
}

// BinStatus is the deleted mail that a side keeps.
type BinStatus struct {
	ledger.Tally
	HeldBytes int64         // the part that is under legal holds
	Reach     time.Duration // it has all that was deleted within this time
}

// Status is how a side stands.
type Status struct {
	Side   mailbox.Side
	Linked bool
	Since  time.Time // when it last became linked, or apart
	// Trouble says why the sides are apart.
	Trouble error
	// CopyOnly says that they are apart because the network is bad, and that mail crosses it all the same.
	CopyOnly bool
	// Ready says that the disk is known to be current, so that IMAP is answered.
	Ready bool
	// Current says that both sides have joined every account that was dirty when the link came up, so that every mailbox is right.
	Current bool
	// CurrentHere says that the peer's dirty accounts have joined, so that every mailbox is right on this side at least.
	CurrentHere bool
	// CaughtUp says that those accounts' bodies are on both disks too.
	CaughtUp bool
	// Safe says that no other mail is on one disk either, but for the newest.
	Safe     bool
	Exposure Exposure
	Clocks   Clocks // of the last link that got so far
	// OnlyDeletedLeft says that it will be Safe once it has copied the peer's deleted mail.
	OnlyDeletedLeft bool
	// Rebuilding says that one side's disk was old or empty, and isn't refilled yet.
	Rebuilding bool
	// Behind is the age of the oldest new work that the peer has yet to confirm. KeepsUp says that it is under Wait, so that clients still wait for it.
	Behind, Wait, Lease time.Duration
	KeepsUp             bool
	// Aside is the accounts that could not be joined, and are being tried again.
	Aside   []string
	Backlog store.Queue
	// Uncrossed is about how many of the backlog's bytes have yet to be sent. Bodies go long before their messages leave it.
	Uncrossed int64
	// Unrebuilt is the share of this side's messages whose records a rebuild has yet to send.
	Unrebuilt float64
	// Carried rises with each piece of a rebuild that crosses.
	Carried int64
	Bodies  body.Stats
	Deleted BinStatus
	// Quarantines is the accounts that have mail in quarantine.
	Quarantines []string
	// Unserved is the accounts that this side refuses to serve alone, as they are being imported.
	Unserved []string
	// RegistrarTrouble says why the last petition to the registrar was in vain, if it was.
	RegistrarTrouble error
	// Service is what clients meet. The disk's record changes a few syncs earlier.
	Service protocol.Service
	// HandedOver says that this machine has been replaced, and that both of the pair's disks have its mail.
	HandedOver bool

	// Counted since the start.
	Deliveries, Links, RepairedFolders, RepairedBodies int64
	// Duplicates is how many of the Deliveries were retries, and made no message.
	Duplicates int64
	// Revived is how often mail has come into an account that had been emptied, as a replaced machine's may.
	Revived int64
	// LateMail is how often a late disk or a replaced machine has brought an account mail.
	LateMail int64

	Losses LossSummary
	// Checking says that Losses may lack something: the files have yet to be checked, or damage has only just been found.
	Checking bool

	crossed bool // Safe, for one who has just read the whole disk
}

// Status is cheap.
func (r *Replica) Status() Status {
	s, standing := r.state.Load(), r.side.Standing(r.now())
	status := Status{
		Side: s.self.Side, Linked: s.link != nil, Since: s.since, Ready: s.mayServe && !s.closed,
		Current: s.current && !s.self.Fill.Unfilled(), CaughtUp: s.safe, Rebuilding: s.rebuilding || s.self.Fill != merge.Rebuilt && (s.self.Base != 0 || s.self.Fill == merge.Old),
		Behind: standing.Behind, KeepsUp: standing.Behind < standing.Patience, Wait: standing.Patience, Lease: r.timing.Lease,
		CurrentHere: standing.PeerThrough, Service: s.service, Clocks: s.clocks, Aside: r.side.Aside(),
		Backlog: r.store.Queue(), Bodies: r.opts.Bodies.Stats(), Duplicates: r.counts.retries.Load(),
		Deliveries: r.counts.deliveries.Load(), Links: s.links, RepairedFolders: r.counts.repairs.Load(),
		Revived: r.counts.revived.Load(),
	}
	status.RegistrarTrouble = r.petitions.lastTrouble()
	status.LateMail = r.counts.lateMail.Load()
	var owed Debt
	if r.forwards.due.Load() > 0 || r.lodger.Allows(lodging.CatchUp) != nil {
		owed = OwesRecords
	}
	if s.current && !s.safe {
		s.link.discountStreamed(&status.Backlog)
	}
	status.Quarantines, status.Unserved = r.quarantines.list(), r.unserved(s)
	for _, w := range r.crew.All {
		var debt Debt
		status, debt = w.Report(s.standing(), status)
		owed |= debt
	}
	status.judge(owed)
	if status.Uncrossed = status.Backlog.Bytes; status.Linked && !status.CaughtUp {
		if planned := s.link.backfill.bytes.Load(); planned > 0 {
			status.Uncrossed = min(status.Uncrossed, max(0, planned-s.link.carrier.Sent()))
		}
	}
	if status.Linked && status.Rebuilding {
		status.Unrebuilt, status.Carried = s.link.census.left(s.current), r.snapshots.crossed.Load()+s.link.carrier.Sent()
	}
	if !status.Linked {
		status.Trouble = cmp.Or(r.rebuffed(), r.opts.Peer.LastError())
		if last := r.linkErr.Load(); last != nil && status.Trouble == nil { // a new link may clear it at any moment
			status.Trouble = *last
		}
	}
	if s.copyOnly != nil {
		status.CopyOnly, status.Trouble = true, errCopyOnly
	}
	return status
}

// TakeLate returns the accounts that Status.LateMail has counted since the last call.
func (r *Replica) TakeLate() (accounts []string) {
	for name := range r.late.Range {
		r.late.Delete(name)
		accounts = append(accounts, name.(string))
	}
	return accounts
}
