// Package protocol is the peer protocol as state machines with no I/O: how two disks meet
// (disk.go), when a side may serve (lease.go), and an account's rounds (account.go).
//
// Whoever drives them must keep three rules. One account's messages arrive in order, or
// not at all once the link has ended. Nothing that a step returns is sent or shown before
// the step's writes are durable. A message's bodies are durable before it is received.
package protocol

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Message is what one side says about one account. A round is up to three: the other
// side's changes, home's changes with its verdict, and the acknowledgement.
type Message struct {
	Account string
	status

	Changes []merge.Change
	Through uint64 // the sender's log has been sent up to here
	Stored  uint64 // the receiver's log is durable on the sender up to here

	// A report comes from the other side, or from a stale one. Round numbers it.
	Report *merge.Views
	// A verdict comes from home. Round numbers it, and Answers names the report that it joins.
	Verdict        *merge.Views
	Partial        bool // more verdicts must follow before the views reflect the facts
	Round, Answers uint64
	Ack            uint64 // the verdict that is durable on the sender

	Requests []Request
	Results  []Result

	Audit  bool               // asks for a verdict with every digest, or marks one
	Broken []mailbox.FolderID // their views differ, and need repair
}

// status is how the sender stands. Until it has joined, it says so whenever that changes.
type status struct {
	Health merge.Health
	Joined bool
	More   bool // much is still to come; a report that was sent before this is void
	Urgent bool // a client is waiting
	Called bool // somebody needs the account joined, and not only a delivery stored
	Ahead  bool // it may acknowledge deliveries before we have them, so we must show nothing yet
	Owes   bool // it has stored that it must resupply the account
}

// Request is a conditional STORE, for home to decide.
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
}

// Code implements codec.Record.
func (r *Result) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.ID)
	codec.Bool(c, 2, &r.Refused)
	codec.Ints(c, 3, &r.Modified)
}

// Bodies returns what the receiver must hold before it takes the message.
func (m *Message) Bodies() []mailbox.ContentID {
	var ids []mailbox.ContentID
	for i := range m.Changes {
		if m.Changes[i].NeedsBody() {
			ids = append(ids, m.Changes[i].Message.Content)
		}
	}
	return ids
}

// ServedAlone reports whether the message has a view that its sender has served alone.
func (m *Message) ServedAlone() bool {
	views := cmp.Or(m.Report, m.Verdict)
	return views != nil && slices.ContainsFunc(views.Folders, func(v merge.FolderView) bool { return v.Served != 0 })
}

// BodyBytes returns the size of its Bodies, as mail.
func (m *Message) BodyBytes() int64 { return bodyBytes(m.Changes) }

func bodyBytes(changes []merge.Change) (bytes int64) {
	for i := range changes {
		if changes[i].NeedsBody() {
			bytes += changes[i].Message.Size
		}
	}
	return bytes
}

// MayTakeLong reports whether taking the message may mean going through all of the account, however short it is.
func (m *Message) MayTakeLong() bool {
	return m.Health != merge.Sound || m.Owes || m.Audit || len(m.Broken)+len(m.Requests) > 0 || m.Partial ||
		slices.ContainsFunc(m.Changes, func(ch merge.Change) bool { return ch.Vacates })
}

// Code implements codec.Record.
func (m *Message) Code(c *codec.Coder) {
	codec.String(c, 1, &m.Account)
	codec.Int(c, 2, &m.Health)
	codec.Bool(c, 3, &m.Joined)
	codec.Bool(c, 4, &m.More)
	codec.Bool(c, 5, &m.Urgent)
	codec.Bool(c, 6, &m.Called)
	codec.Bool(c, 7, &m.Ahead)
	codec.Bool(c, 8, &m.Owes)
	codec.List(c, 9, &m.Changes)
	codec.Int(c, 10, &m.Through)
	codec.Int(c, 11, &m.Stored)
	codec.Optional(c, 12, &m.Report)
	codec.Optional(c, 13, &m.Verdict)
	codec.Bool(c, 14, &m.Partial)
	codec.Int(c, 15, &m.Round)
	codec.Int(c, 16, &m.Answers)
	codec.Int(c, 17, &m.Ack)
	codec.List(c, 18, &m.Requests)
	codec.List(c, 19, &m.Results)
	codec.Bool(c, 20, &m.Audit)
	codec.Ints(c, 21, &m.Broken)
}
