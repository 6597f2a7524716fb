// Package protocol is everything that two servers say to each other, and every decision about waiting, as
// state machines with no I/O. The server and the simulator drive the same code.
//
//   - disk.go: how two disks meet.
//   - side.go and lease.go: links, leases and silence, for the whole server.
//   - seat.go: who leads each account on a link, and the notices about it.
//   - account.go: an account's rounds.
//   - ready.go: what a step asks of its driver.
//   - call.go, admit.go and confirm.go: when a client may be answered.
//   - slips.go and slipbox.go: what crosses before it is durable.
//   - claim.go: how two moves of one message take turns.
//
// Whoever drives them keeps these rules. Signals arrive in order. Messages may overtake each other or come twice, but
// none is lost unless the link ends. Each step returns a Ready, which says what to store, and what may leave when.
package protocol

import (
	"cmp"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Message is what one side says about one account. The first on a link is a bid. After that, a round
// is up to three: the follower's changes, the leader's changes with its verdict, and the acknowledgement.
type Message struct {
	Account string
	Attempt uint64 // how often the account has been set aside on this link
	Number  uint64 // counts the sender's messages, from 1
	Taken   uint64 // the last Number that the sender has received
	Term    uint64 // how often the lead has changed hands; it scopes all from Report on, but for Results and claims
	Urgent  bool   // a client is waiting

	Bid    *Bid
	Health merge.Health
	Owes   bool // the sender has stored that it must resupply the account

	// See snapshot.go for these.
	Ask         *merge.Views // a stale side's report, with which it asks for a snapshot
	ClientWaits bool         // for that, and not only for a change of its own to cross
	Extract     *ledger.Extract
	Closing     *Closing
	Refuses     bool

	Changes []merge.Change
	// Keywords has the names of their flags, if they come without.
	Keywords *Glossary

	Through uint64 // the sender's log has been sent up to here
	Backlog uint64 // up to here, that log is from before this link or is a rebuild's

	Slip *Slip // such a message has only its Account besides, and is for Side.Slips

	Holding *Holding

	Report   *merge.Views // from the follower, or from a stale side
	Verdict  *merge.Views // from the leader
	Presumed bool         // that verdict was made without a report; see presume.go
	More     bool         // the rest of that report or verdict is still to come
	// Glossary has the flags of that report's or verdict's entries, if they come without.
	Glossary *Glossary
	Draft    *Draft // from the leader, ahead of a long promotion
	Runs     []Run  // what that verdict comes without, as the draft had it
	Round    uint64 // numbers the verdict
	Ack      uint64 // the verdict that is durable on the sender
	// Absorbed and Mark come with Ack: how much of the leader's mark that verdict accounted for, and the follower's
	// own. A rebuild may have raised that since the report, but now that its views are the verdict's it isn't live.
	Absorbed, Mark uint64

	Requests []Request
	Results  []Result

	Claims             []Claim
	Conceded, Released []Clearance

	Raises, Raised []merge.Raise // they come by themselves; see raise.go

	Audit  bool               // asks for a verdict with every digest, or marks one
	Broken []mailbox.FolderID // their views differ, and need repair

	// live says that its changes or its verdict are new work, and so become the peer's debt. It doesn't travel.
	live bool
	// stored says that it answers a part of a verdict or of its draft, so the next is the leader's to send. It doesn't travel.
	stored bool
	// lingers is explained in catchup.go. It doesn't travel.
	lingers bool
	// Ticket must be durable before it leaves, and is 0 for a bid. An early message has one from the start, and comes first in its step. Neither field travels.
	Ticket Ticket
	early  bool
}

// Code implements codec.Record.
func (m *Message) Code(c *codec.Coder) {
	codec.String(c, 1, &m.Account)
	codec.Int(c, 2, &m.Attempt)
	codec.Int(c, 3, &m.Number)
	codec.Int(c, 4, &m.Taken)
	codec.Int(c, 5, &m.Term)
	codec.Bool(c, 6, &m.Urgent)
	codec.Optional(c, 7, &m.Bid)
	codec.Int(c, 8, &m.Health)
	codec.Bool(c, 9, &m.Owes)
	codec.List(c, 10, &m.Changes)
	codec.Int(c, 11, &m.Through)
	codec.Int(c, 12, &m.Backlog)
	codec.Optional(c, 13, &m.Holding)
	codec.Optional(c, 14, &m.Report)
	codec.Optional(c, 15, &m.Verdict)
	codec.Bool(c, 16, &m.More)
	codec.Int(c, 18, &m.Round)
	codec.Int(c, 19, &m.Ack)
	codec.Int(c, 20, &m.Absorbed)
	codec.List(c, 21, &m.Requests)
	codec.List(c, 22, &m.Results)
	codec.Bool(c, 23, &m.Audit)
	codec.Ints(c, 24, &m.Broken)
	codec.Int(c, 25, &m.Mark)
	codec.Optional(c, 26, &m.Glossary)
	codec.Optional(c, 27, &m.Draft)
	codec.List(c, 28, &m.Runs)
	codec.List(c, 29, &m.Claims)
	codec.List(c, 30, &m.Conceded)
	codec.List(c, 31, &m.Released)
	codec.Optional(c, 37, &m.Keywords)
	codec.Optional(c, 40, &m.Ask)
	codec.Bool(c, 41, &m.ClientWaits)
	codec.Optional(c, 42, &m.Extract)
	codec.Optional(c, 43, &m.Closing)
	codec.Bool(c, 44, &m.Refuses)
	codec.Bool(c, 80, &m.Presumed)
	codec.List(c, 220, &m.Raises)
	codec.List(c, 221, &m.Raised)
	codec.Optional(c, 330, &m.Slip)
}

// Bodies returns those that the message's changes bring into use. If the peer is streaming, it leaves out those that will only be awaited.
func (m *Message) Bodies(streaming bool) []mailbox.ContentID {
	var ids []mailbox.ContentID
	for i := range m.Changes {
		awaited := streaming && m.Changes[i].InBacklog(m.streamed())
		if m.Changes[i].NeedsBody() && !awaited {
			ids = append(ids, m.Changes[i].Message.Content)
		}
	}
	return ids
}

// AwaitsReply reports whether the account stays in memory until the peer has answered the message.
func (m *Message) AwaitsReply() bool {
	return m.Bid != nil || m.Through > 0 || len(m.Raises) > 0 || m.Report != nil || m.Verdict != nil || m.Draft != nil || m.ofSnapshot()
}

func (m *Message) ofSnapshot() bool { return m.Ask != nil || m.Extract != nil }

// OnlyHolding reports whether the message says nothing but what its sender holds.
func (m *Message) OnlyHolding() bool {
	return !m.AwaitsReply() && m.Ack == 0 && len(m.Results)+len(m.Claims)+len(m.Conceded)+len(m.Released)+len(m.Raised) == 0 && !m.MayTakeLong()
}

// Size counts the message, its changes and its entries.
func (m *Message) Size() int {
	n := 1 + len(m.Changes)
	if m.Draft != nil {
		n += len(m.Draft.Entries)
	}
	if m.Extract != nil {
		n += len(m.Extract.Records) / ledger.ExtractBytes
	}
	for _, r := range m.Runs {
		n += r.Count
	}
	if views := cmp.Or(m.Report, m.Verdict); views != nil {
		for i := range views.Folders {
			n += len(views.Folders[i].Entries) + len(views.Folders[i].Vanished)
		}
	}
	return n
}

// MayTakeLong reports whether taking the message may mean going through all of the account, however short it is.
func (m *Message) MayTakeLong() bool {
	long := m.Health != merge.Sound || m.Owes || m.Audit || len(m.Broken)+len(m.Requests) > 0 || m.More
	for i := range m.Changes {
		long = long || m.Changes[i].Vacates
	}
	return long
}

// Bid is what a side says of itself in an election. Nothing in it may change until the peer's has come,
// so that both sides work out the same from the same two.
type Bid struct {
	Old, Alone     bool
	Mark, Absorbed uint64
	// The sender's log has been confirmed up to From, and is durable up to Position. That makes the bid a notice too.
	From, Position uint64
	AfterSteering  uint64 // as in its ledger
	// Cedes says that the sender has given up the lead already. See cede.go.
	Cedes bool
	// Parted says that the sender has gone solo, and so must lead.
	Parted bool
	// Slow says that the sender has a live mark, and that its disk is lagging. See slowreport.go.
	Slow bool
	// Takes says that the sender leads already, as the account is not on the receiver's roll. See roll.go.
	Takes bool
	// Presumes says that it needs no report, unless that has something to say. See presume.go.
	Presumes bool

	Snapshot bool          // the sender can rebuild the account from one
	Renewed  mailbox.Stamp // the sender's, which names the last snapshot that it has installed
	Base     uint32        // likewise, of the default folders
}

// Code implements codec.Record.
func (b *Bid) Code(c *codec.Coder) {
	codec.Bool(c, 1, &b.Old)
	codec.Bool(c, 2, &b.Alone)
	codec.Int(c, 3, &b.Mark)
	codec.Int(c, 4, &b.Absorbed)
	codec.Int(c, 5, &b.From)
	codec.Int(c, 6, &b.Position)
	codec.Bool(c, 10, &b.Snapshot)
	codec.Int(c, 11, &b.Renewed)
	codec.Int(c, 12, &b.Base)
	codec.Bool(c, 15, &b.Cedes)
	codec.Int(c, 70, &b.AfterSteering)
	codec.Bool(c, 71, &b.Parted)
	codec.Bool(c, 80, &b.Slow)
	codec.Bool(c, 81, &b.Takes)
	codec.Bool(c, 82, &b.Presumes)
}

// Holding says how much of the receiver's log the sender has on its disk.
type Holding struct {
	Facts uint64 // all changes up to here
	Fresh uint64 // and the bodies of those that are no backlog, up to here
	Whole bool   // it has the backlog's bodies too
	Lacks ledger.Tally
	// Awaits counts the bodies that it has yet to look for. WholeOtherwise says that it is Whole once it has found those.
	Awaits         ledger.Tally
	WholeOtherwise bool
}

// Code implements codec.Record.
func (h *Holding) Code(c *codec.Coder) {
	codec.Int(c, 1, &h.Facts)
	codec.Int(c, 2, &h.Fresh)
	codec.Bool(c, 3, &h.Whole)
	codec.Nested(c, 4, &h.Lacks)
	codec.Nested(c, 5, &h.Awaits)
	codec.Bool(c, 6, &h.WholeOtherwise)
}

// Request is a conditional STORE, for the leader to decide.
type Request struct {
	ID     uint64
	Folder mailbox.Ref
	UIDs   []mailbox.UID
	Change mailbox.FlagChange
}

// Code implements codec.Record.
func (r *Request) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.ID)
	codec.Nested(c, 2, &r.Folder)
	codec.Ints(c, 3, &r.UIDs)
	codec.Nested(c, 4, &r.Change)
}

// Result answers a Request.
type Result struct {
	ID       uint64
	Refused  bool
	Modified []mailbox.UID
	Position uint64 // of the leader's log, after the change
}

// Code implements codec.Record.
func (r *Result) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.ID)
	codec.Bool(c, 2, &r.Refused)
	codec.Ints(c, 3, &r.Modified)
	codec.Int(c, 4, &r.Position)
}

// Kind is what a signal says.
type Kind uint8

// The kinds. Those from Notice to Cede are about one account.
const (
	Heartbeat Kind = iota // asks for a lease
	Grant                 // answers a heartbeat
	Goodbye               // hands the lease back, and ends the link
	Notice                // the sender is going ahead; show nothing without its log up to Position
	Receipt               // for a notice
	Take                  // the follower asks for the lead; it has absorbed the leader's mark up to Position
	Yield                 // the leader gives it up, and Term begins
	Aside                 // the sender can't deal with the account for now, and Attempt is over
	Hurry                 // the receiver's bid is late
	Cede                  // the sender's will lose, so the receiver leads
	Echo                  // the sender has heard that the receiver's disk has got to Position
)

// More kinds about one account, for a peer that has Interests.
const (
	Interest Kind = iota + 20 // the sender's clients are about to use it
	Heeded                    // answers that
	Disuse                    // they no longer do
	Part                      // the sender goes solo, and Attempt is over
)

// The kinds that answer slips.
const (
	Kept   Kind = iota + 30 // they are durable on the sender, with their bodies
	Unkept                  // it has no room for them
)

// Signal is what a side says from memory. Signals have a connection of their own, and wait for no disk and no account.
type Signal struct {
	Kind Kind

	Asked       Moment        // when the heartbeat was sent
	Lease       time.Duration // granted, counted from Asked
	Ready       bool          // the sender has stored the outcome of the meeting
	Through     bool          // it has joined every account that it had changes for when the link came up
	Slow        bool          // its disk is
	Lagging     bool          // its disk or its processor has lately held it up, if only for a fraction of a second
	Redial      bool          // in a goodbye: the network is at fault, and the sender is dialling again; it may overtake other signals
	Wish        Wish
	ShowedAlone bool   // the sender has served a client since it became alone
	Synced      uint64 // in a heartbeat, how far its disk has got; the driver fills that in, and takes it

	Account                 string
	Attempt, Term, Position uint64
	AfterSteering           uint64 // in a notice: the sender's, as of Position
	Late                    bool   // in a notice: it is of mail that waits for no receipt, and needs none
	Unused                  bool   // in Heeded: it is a Disuse too
	// Lodges says that a notice's answer will wait for a third machine. The driver fills that in, and takes it.
	Lodges bool

	// NamesDecision says that a yield's Position and Taken are those of the sender's last decision. See decide.go.
	NamesDecision bool
	Taken         uint64

	Slips []uint64 // their numbers
}

// Code implements codec.Record.
func (s *Signal) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Kind)
	codec.Int(c, 2, &s.Asked)
	codec.Int(c, 3, &s.Lease)
	codec.Bool(c, 4, &s.Ready)
	codec.Bool(c, 5, &s.Through)
	codec.String(c, 6, &s.Account)
	codec.Int(c, 7, &s.Attempt)
	codec.Int(c, 8, &s.Term)
	codec.Int(c, 9, &s.Position)
	codec.Bool(c, 10, &s.Slow)
	codec.Bool(c, 27, &s.Lagging)
	codec.Int(c, 29, &s.Synced)
	codec.Bool(c, 30, &s.Redial)
	codec.Int(c, 31, &s.Wish)
	codec.Bool(c, 32, &s.ShowedAlone)
	codec.Bool(c, 60, &s.NamesDecision)
	codec.Int(c, 61, &s.Taken)
	codec.Int(c, 70, &s.AfterSteering)
	codec.Bool(c, 71, &s.Late)
	codec.Bool(c, 72, &s.Unused)
	codec.Bool(c, 300, &s.Lodges)
	codec.Ints(c, 330, &s.Slips)
}
