package protocol

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The merge makes one message of two moves within an account, but no merge sees a message that has gone to another. So on a link:
//
//  1. A MOVE to another account first claims its messages.
//  2. The peer holds back its own moves of those, and concedes, saying how far its log had got.
//  3. Once it has that much, the MOVE runs on whichever are still there, and releases them.
//  4. The peer's moves go on once it has the log up to the release, and find them gone.
//
// If two claims cross, home's goes first. A MOVE that has waited too long for either answer is refused, unless its claim is behind the account's own records.
// A claim is in memory: if it is lost with the link, both moves are made, as they are on sides that are apart.
//
// A delivery claims the memos that its scripts found missing in the same way, so that only one of two at once is the first.

// Claim names messages that the sender is about to move to another account.
type Claim struct {
	ID     uint64
	Folder mailbox.Ref
	UIDs   []mailbox.UID // in order
}

// Code implements codec.Record.
func (cl *Claim) Code(c *codec.Coder) {
	codec.Int(c, 1, &cl.ID)
	codec.Nested(c, 2, &cl.Folder)
	codec.Ints(c, 3, &cl.UIDs)
}

// Clearance concedes or releases a claim. It counts once the receiver has the sender's log up to Position.
type Clearance struct{ ID, Position uint64 }

// Code implements codec.Record.
func (cl *Clearance) Code(c *codec.Coder) {
	codec.Int(c, 1, &cl.ID)
	codec.Int(c, 2, &cl.Position)
}

// claims is those that are open on a sitting.
type claims struct {
	turns []*Turn // ours
	holds []hold  // the peer's
}

// Turn is one command's claim. The zero value has yet to be made.
type Turn struct {
	id     uint64
	queued bool // it has left behind more than anybody should wait for
	wait
}

type hold struct {
	Claim
	wait
}

// claimTime outlasts a silence, so that a MOVE beside a peer that has died is made alone, and not refused.
func (t Timing) claimTime() time.Duration { return t.Lease + t.Interval() }

// wait is for a clearance.
type wait struct {
	lapses   Moment
	heard    bool
	position uint64
}

func (a *Account) cleared(w wait) bool { return w.heard && a.received >= w.position }
func (a *Account) over(w wait) bool    { return a.cleared(w) || a.place.now >= w.lapses }

// Claimed reports whether a MOVE has to wait, as the peer is moving one of the messages to another account.
// With no UIDs and no UIDVALIDITY it is for all of a folder's, as in a RENAME of INBOX.
func (a *Account) Claimed(folder mailbox.Ref, uids []mailbox.UID) bool {
	return a.held(folder, uids, a.over)
}

// Contested reports whether the peer may still be doing that. A MOVE that has done its waiting must then be refused.
func (a *Account) Contested(folder mailbox.Ref, uids []mailbox.UID) bool {
	return a.held(folder, uids, a.cleared)
}

func (a *Account) held(folder mailbox.Ref, uids []mailbox.UID, ended func(wait) bool) bool {
	whole := uids == nil && folder.Validity == 0
	return slices.ContainsFunc(a.holds, func(h hold) bool {
		if whole || ended(h.wait) {
			return h.Folder.Folder == folder.Folder && !ended(h.wait)
		}
		return h.Folder == folder && slices.ContainsFunc(withPromoted(a.Ledger, folder, uids), func(uid mailbox.UID) bool {
			_, found := slices.BinarySearch(h.UIDs, uid)
			return found
		})
	})
}

// withPromoted adds the present UIDs of the messages that a session names by withdrawn ones, in a new list.
func withPromoted(l *ledger.Ledger, folder mailbox.Ref, uids []mailbox.UID) []mailbox.UID {
	all := slices.Clone(uids)
	if folder.Folder == 0 { // they are memos
		return all
	}
	f := l.Folder(folder.Folder)
	if len(l.Find(f, uids)) == len(uids) {
		return all
	}
	for _, uid := range uids {
		if m := l.Promoted(f, uid); m != nil && m.UIDIn(f.ID()) != 0 {
			all = append(all, m.UIDIn(f.ID()))
		}
	}
	return all
}

// TakeTurn reports whether a MOVE to another account has done its waiting, and claims the messages if that is due. EndTurn must follow either way.
func (a *Account) TakeTurn(t *Turn, folder mailbox.Ref, uids []mailbox.UID) bool {
	p := &a.place
	if p.link == 0 || p.aside {
		return true
	}
	if !slices.Contains(a.turns, t) && !a.Claimed(folder, uids) {
		a.requests++
		*t = Turn{a.requests, a.busy(), wait{lapses: p.now + a.side.claimTime()}}
		if a.behind() { // the peer's clients are waiting for those records too
			t.lapses = p.now + p.patience
		}
		a.turns = append(a.turns, t)
		a.next.Claims, a.due = append(a.next.Claims, Claim{t.id, folder, slices.Sorted(slices.Values(withPromoted(a.Ledger, folder, uids)))}), true
		a.Want(true)
	}
	return !a.AwaitsTurn(t, folder, uids)
}

// AwaitsTurn reports whether it is too early to try TakeTurn again. Time alone may change that.
func (a *Account) AwaitsTurn(t *Turn, folder mailbox.Ref, uids []mailbox.UID) bool {
	if !slices.Contains(a.turns, t) {
		return a.Claimed(folder, uids)
	}
	return !a.over(t.wait) || !a.Rules.Home && a.Claimed(folder, uids)
}

// HasTurn reports, after TakeTurn, whether the messages may go. If not, the MOVE must be refused.
func (a *Account) HasTurn(t *Turn, folder mailbox.Ref, uids []mailbox.UID) bool {
	switch {
	case a.place.link == 0:
		return true
	case !slices.Contains(a.turns, t):
		return false
	case a.cleared(t.wait):
		return a.Rules.Home || !a.Contested(folder, uids)
	}
	return t.queued && !a.Contested(folder, uids)
}

// busy reports whether a long backlog, verdict, report or snapshot is crossing.
func (a *Account) busy() bool {
	return a.behind() || a.Ledger.Seq-a.Ledger.Covered > uint64(a.sizes().chunk)
}

// MemoTurn is a delivery's claim. The zero value has yet to be made.
type MemoTurn struct {
	Turn
	hashes []mailbox.UID // of the memos' names; two that collide only wait for each other
}

// TakeMemoTurn reports whether a delivery may leave its memos in this step, and claims them if that is due. EndTurn must follow either way.
// A second copy is better than deferred mail, so it waits only for a peer that keeps up, and its caller may give up.
func (a *Account) TakeMemoTurn(t *MemoTurn, want mailbox.Filing) bool {
	var hashes []mailbox.UID
	for _, name := range a.Rules.NewMemos(want) {
		hashes = append(hashes, mailbox.UID(xxhash.Sum64String(name)))
	}
	if !slices.Equal(hashes, t.hashes) {
		a.EndTurn(&t.Turn)
		t.hashes = hashes
	}
	if len(hashes) == 0 || !a.Trusted() || a.behind() || a.place.now >= a.place.overdue || a.place.silent {
		return true
	}
	return a.TakeTurn(&t.Turn, mailbox.Ref{}, hashes)
}

// AwaitsMemoTurn is AwaitsTurn for that.
func (a *Account) AwaitsMemoTurn(t *MemoTurn) bool {
	return a.AwaitsTurn(&t.Turn, mailbox.Ref{}, t.hashes)
}

// EndTurn releases a claim, if it is open.
func (a *Account) EndTurn(t *Turn) {
	if i := slices.Index(a.turns, t); i >= 0 {
		a.turns = slices.Delete(a.turns, i, i+1)
		a.next.Released, a.due = append(a.next.Released, Clearance{t.id, a.Ledger.Own}), true
	}
}

func (a *Account) hearClaims(m *Message) {
	for _, c := range m.Claims {
		a.holds = append(a.holds, hold{c, wait{lapses: a.place.now + a.side.claimTime()}})
		a.next.Conceded, a.due = append(a.next.Conceded, Clearance{c.ID, a.Ledger.Own}), true
	}
	for _, c := range m.Conceded {
		if i := slices.IndexFunc(a.turns, func(t *Turn) bool { return t.id == c.ID }); i >= 0 {
			a.turns[i].heard, a.turns[i].position = true, c.Position
		}
	}
	for _, c := range m.Released {
		if i := slices.IndexFunc(a.holds, func(h hold) bool { return h.ID == c.ID && !h.heard }); i >= 0 {
			a.holds[i].heard, a.holds[i].position = true, c.Position
		}
	}
	a.holds = slices.DeleteFunc(a.holds, func(h hold) bool { return a.cleared(h.wait) })
}
