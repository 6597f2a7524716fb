package sim

import (
	"encoding/hex"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// rehearse comes when a rebuild is about to begin. It rebuilds copies of each account twice, with no faults and no
// clients: through the log, and from a snapshot. Both ways must end in the same records, on both sides.
func (w *world) rehearse() {
	for _, acc := range w.accounts {
		if acc.damaged || acc.judge.Waived(judge.Mail) {
			continue
		}
		byLog, bySnapshot := w.rebuildCopies(acc, false), w.rebuildCopies(acc, true)
		if bySnapshot[0].hasNumberAgain() {
			continue
		}
		w.stats["rehearsed_rebuilds"]++
		for side := range byLog {
			w.compareBounds(byLog[side], byLog[1-side])
			w.compareBounds(bySnapshot[side], bySnapshot[1-side])
			passing := passingCopies(w.servers[1-side].kvs[acc.index])
			want, got := byLog[side].records(passing), bySnapshot[side].records(passing)
			want, got = append(want, byLog[side].unheard(byLog[1-side])...), append(got, bySnapshot[side].unheard(bySnapshot[1-side])...)
			if !slices.EqualFunc(want, got, record.equal) {
				w.fail(Records, "%s on %v: only a rebuild through the log gives %q, and only one from a snapshot %q", acc.name, mailbox.Side(side), without(want, got), without(got, want))
			}
		}
	}
}

// compareBounds stands in for a comparison of the two ways, whose bounds may differ: a side must count on none that its peer lacks.
func (w *world) compareBounds(u, peer *understudy) {
	for _, f := range u.account.Ledger.Folders() {
		if held := peer.account.Ledger.Folder(f.ID()).Bounds; held.Max(f.Reach.Stored) != held {
			w.fail(Records, "after a rebuild of %s, a side counts on %+v for %s, and its peer holds %+v", u.name, f.Reach.Stored, f.Name, held)
		}
	}
}

// record is something that an account has.
type record struct {
	kind  string
	parts []any
}

func (r record) String() string { return fmt.Sprintf("%s %+v", r.kind, r.parts) }

// equal goes by the text, to which a nil list is an empty one. That is slow, so it comes last.
func (r record) equal(other record) bool {
	return r.kind == other.kind && slices.EqualFunc(r.parts, other.parts, func(a, b any) bool {
		return reflect.DeepEqual(a, b) || fmt.Sprintf("%+v", a) == fmt.Sprintf("%+v", b)
	})
}

func without(all, some []record) []record {
	return slices.DeleteFunc(slices.Clone(all), func(r record) bool { return slices.ContainsFunc(some, r.equal) })
}

// understudy is a copy of one side of an account, on a link of its own.
type understudy struct {
	*protocol.Side
	name    string
	kv, was *memkv.KV // the second is the side's own
	account *protocol.Account
	setting protocol.Setting
	link    uint64
}

// The clocks stand still in a rehearsal.
const rehearsalTime = time.Second

func (w *world) rebuildCopies(acc *account, snapshots bool) [2]*understudy {
	return joinCopies(w, acc, snapshots, func(*protocol.Message) {})
}

// joinCopies has each message pass through inTransit.
func joinCopies(w *world, acc *account, snapshots bool, inTransit func(*protocol.Message)) (pair [2]*understudy) {
	var due []func() // in order
	for side, s := range w.servers {
		u := &understudy{Side: protocol.NewSide(timing, 1, rehearsalTime), name: acc.name, kv: copyKV(s.kvs[acc.index]), was: s.kvs[acc.index]}
		u.account = protocol.Open(acc.name, u.kv, s.disk.Base, u.Side)
		u.setting = protocol.Setting{Self: s.self(), Trusted: s.disk.MayServe(), Synced: 1, Snapshots: snapshots, Room: true, MaxGathered: ampleMemory}
		u.setting.Holds = nil // bodies take no time either
		u.link = u.Connect(rehearsalTime, func(g *protocol.Signal) {
			due = append(due, func() { _, _ = pair[1-side].Hear(pair[1-side].link, rehearsalTime, g) })
		})
		u.Met(u.link, rehearsalTime, false)
		pair[side] = u
	}
	var step func(side int, work func(*protocol.Account))
	step = func(side int, work func(*protocol.Account)) {
		peer := pair[1-side]
		for _, m := range pair[side].step(work) {
			inTransit(m)
			due = append(due, func() {
				for _, m := range peer.Heard(peer.link, rehearsalTime, m) {
					step(1-side, func(a *protocol.Account) { a.Receive(peer.link, m) })
				}
			})
		}
	}
	drain := func() {
		for ; len(due) > 0; due = due[1:] {
			due[0]()
		}
	}
	drain()
	for side := range pair {
		step(side, func(a *protocol.Account) {
			a.Rules.LookForRefill(math.MaxInt)
			a.Want(false)
		})
	}
	drain()
	for side, u := range pair {
		if err := u.kv.Commit(); err != nil || !u.account.Settled() {
			w.fail(Stuck, "a rehearsal of %s on %v, with snapshots=%v: %v", acc.name, mailbox.Side(side), snapshots, err)
		}
	}
	return pair
}

// step returns its messages as the peer gets them.
func (u *understudy) step(work func(*protocol.Account)) (sent []*protocol.Message) {
	for more := true; more; work = func(*protocol.Account) {} {
		u.account.Begin(u.Place(u.name, rehearsalTime), u.setting)
		work(u.account)
		rd := u.account.End()
		_ = u.kv.Commit() // a copy has only what is committed; an error lasts until the rehearsal ends
		u.account.Committed(&rd, 1)
		for _, m := range slices.Concat(rd.Early, rd.Messages) {
			u.Sent(u.link, rehearsalTime, m)
			sent = append(sent, new(protocol.Message))
			_ = codec.Decode(codec.Append(nil, m), sent[len(sent)-1]) // it has never left memory
		}
		u.setting.Frozen = freeze(u.setting.Frozen, u.account, u.kv)
		more = rd.Events.Has(protocol.EventUnfinished)
	}
	return sent
}

// hasNumberAgain reports whether a message has, by chance, a UID that it once gave up in another folder. Only the log then renumbers it, for no gain.
func (u *understudy) hasNumberAgain() bool {
	l := ledger.Open(copyKV(u.kv), 0)
	return slices.ContainsFunc(l.Recount(), func(m *ledger.Message) bool {
		return m.Left.UID != 0 && m.Left == mailbox.Number{Era: l.Folder(m.Folder).Era, UID: m.UIDIn(m.Folder)}
	})
}

// unheard names the epochs of which the peer has heard more.
func (u *understudy) unheard(peer *understudy) (epochs []record) {
	for _, p := range peer.account.Ledger.AllHeard() {
		if !u.account.Ledger.HasHeard(p) {
			epochs = append(epochs, record{"unheard", []any{p.Epoch}})
		}
	}
	return epochs
}

// passingCopies returns the deleted messages that a side's log brings all the same, and then deletes. The rebuild itself may drop one, as a double.
func passingCopies(kv *memkv.KV) map[mailbox.ID]*ledger.Message {
	passing := map[mailbox.ID]*ledger.Message{}
	l := ledger.Open(copyKV(kv), 0)
	for _, m := range l.Recount() {
		if m.Lived != nil && m.DeletionAt > l.Stored || !m.Gone && m.CountedOn > l.Stored {
			passing[m.ID] = m
		}
	}
	return passing
}

// withoutPassingUIDs leaves out those that one part of a long verdict has brought, and a later one has withdrawn for a lost body. No client has seen them on this side.
func (u *understudy) withoutPassingUIDs(all []ledger.Promotion) []ledger.Promotion {
	was := ledger.Open(copyKV(u.was), 0)
	noted := was.Promotions()
	return slices.DeleteFunc(all, func(p ledger.Promotion) bool {
		_, had := was.Entry(was.Folder(p.Folder), p.UID)
		return p.Why == mailbox.NoBody && !had && !slices.Contains(noted, p)
	})
}

// records returns all that the account has, but for what comes of going through the peer's log and not straight to its
// end: positions, the order of flags, the most keywords that any message has had, and passing copies in the bin.
func (u *understudy) records(passing map[mailbox.ID]*ledger.Message) (all []record) {
	add := func(kind string, parts ...any) { all = append(all, record{kind, parts}) }
	encoded := func(r codec.Record) string { return hex.EncodeToString(codec.Append(nil, r)) }
	l := ledger.Open(copyKV(u.kv), 0)
	head := l.Head
	head.Seq, head.Own, head.Stored, head.Covered, head.Safe, head.Reborn, head.HeardForgotten, head.ImportingLine = 0, 0, 0, 0, 0, 0, 0, 0
	head.AfterSteering = 0
	head.Flagged, head.Paged = 0, false // they only bound what the messages have had, as the clock does
	head.Heard, head.Backlog.Since, head.Clock, head.TreeChanged = ledger.Heard{}, 0, 0, ledger.Position{}
	head.Bin = ledger.Bin{Tally: head.Bin.Tally, Held: head.Bin.Held, Last: head.Bin.Last}
	for _, b := range l.AllBinned() {
		if m := passing[b.ID]; m != nil && (m.Gone || b.Disposal == mailbox.Doubled) {
			head.Bin.Messages, head.Bin.Bytes, head.Bin.Last = head.Bin.Messages-1, head.Bin.Bytes-b.Charge(), head.Bin.Last-1
		}
	}
	head.VersionsFrom = 0
	head.UIDLsIndexed = false // a snapshot drops that index, which is made when it is needed
	add("head", head, l.Dirty())
	for _, f := range l.Folders() {
		view := f.View
		view.Bounds = mailbox.Bounds{} // a longer exchange has more occasions to raise them
		add("folder", f.Fact, view, f.Holds, f.Lost, f.Messages, f.Unseen, f.Deleted, f.Size, f.Keywords, l.Index(f))
		add("changes", f.ID(), l.Since(f, 0))
		for _, e := range l.Entries(f, 0, mailbox.MaxUID) {
			add("entry", f.ID(), e)
		}
	}
	for _, n := range l.Names() {
		add("name", n.Fact, l.Lookup(n.Fact.Name) != nil)
	}
	for _, n := range l.AllNotes() {
		if n.Kind == mailbox.Granted && !n.Exists { // a side forgets an entry that a revocation from all covers, and its stamp with it
			n.Changed = 0
		}
		add("note", encoded(&n))
	}
	rescued := map[mailbox.ID]bool{}
	for _, m := range l.Recount() {
		rescued[m.ID.Rescued()] = m.Gone
	}
	for _, m := range l.Recount() {
		if rescued[m.ID] && m.LastMove() != 0 { // by the log the old disk rescues it too, from a record that may know of an overruled move
			m.Moves[m.LastMove().Side().Peer()], m.Rivals = 0, nil
		}
		if d := m.Deletion; d != nil && m.Disposal == mailbox.Doubled { // the rebuild may drop it within a merge, or after one
			m.Deletion = &mailbox.Deletion{At: d.At, Stamp: d.Stamp, Marked: d.Marked, Flags: d.Flags}
		}
		slices.SortFunc(m.Flags, func(x, y mailbox.Flag) int { return strings.Compare(x.Name, y.Name) })
		add("weight", judge.Short(m.ID), m.KeywordBytes() <= l.Folder(m.Folder).Heaviest)
		add("message", judge.Short(m.ID), encoded(&m.Message), m.Places, m.Withdrawn, m.Escape != nil, u.kv.Content(m.ID))
		if m.Delivered {
			add("delivery", judge.Short(m.ID), m.Elapsed(u.setting.Age))
		}
	}
	add("lists", l.AllLost(), l.AllOmissions(), u.withoutPassingUIDs(l.Promotions()), u.kv.Keys(string(ledger.RepeatKey)), u.kv.Posts(), u.kv.Handoffs(), u.kv.Shares(), u.kv.Links())
	return all
}
