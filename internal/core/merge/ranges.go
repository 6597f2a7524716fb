package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A large STORE is logged as a range: one line that stands for a line about each message, and that reads and writes none of their
// records. Whatever doesn't know of ranges gets those lines. A message whose entry may not tell all about its flags is dealt with singly.
// See journal/flags-in-pages.md.

// FewestInRange is Self.FewestInRange on a server. A page would cost fewer messages more than it saved them.
const FewestInRange = 65

const (
	// rangedPerChange is how many of a range's messages count for one change.
	rangedPerChange = 8
	// longestSurveyed is how many lines are read to find the messages that are ahead of their entries.
	longestSurveyed = 16 << 10
)

// Ranger has an account's rules for ranges.
type Ranger struct{ of *Account }

// Ranger returns them.
func (a *Account) Ranger() Ranger { return Ranger{a} }

// Range is a ledger.Range as it travels.
type Range struct {
	ledger.Range
	Folder mailbox.FolderID
	// Received is how much of the receiver's log the sender has had, unless it has confirmed more. That stands in for each fact's Moves.
	Received uint64
	// Recovered says that the sender can't tell that, as it has lost its fact. Such a range has one message.
	Recovered bool
}

// Code implements codec.Record.
func (r *Range) Code(c *codec.Coder) {
	codec.Nested(c, 1, &r.Range)
	codec.Int(c, 2, &r.Folder)
	codec.Int(c, 3, &r.Received)
	codec.Bool(c, 4, &r.Recovered)
}

func messagesIn(line *ledger.Change) []mailbox.ID {
	if line.Range != nil {
		return line.Range.IDs
	}
	return []mailbox.ID{line.Message}
}

func marks(flags []mailbox.Flag) bool {
	return slices.ContainsFunc(flags, func(f mailbox.Flag) bool { return f.Name == mailbox.Deleted })
}

// plannedRange is a range without its stamp, and its entries if the mail log needs them.
type plannedRange struct {
	ledger.Range
	marked []*mailbox.Entry
}

// planRanges returns a range for each different change that a STORE makes, and the UIDs that it must deal with singly.
func (rg Ranger) planRanges(f *ledger.Folder, uids []mailbox.UID, c mailbox.FlagChange) (ranges []plannedRange, rest []mailbox.UID) {
	a := rg.of
	l := a.Ledger
	if !rg.areMany(uids) || !c.MakesRanges() || !a.Self.Peer15 || !l.Pages().MayPage() {
		return nil, uids
	}
	ahead, known := rg.aheadOfView(f)
	if !known {
		return nil, uids
	}
	entries := l.Pages().FindForRange(f, uids)
	if l.Pages().Crowded(entries) {
		return nil, uids
	}
	var flags []mailbox.Flag
	for _, uid := range uids {
		if len(entries) == 0 || entries[0].UID != uid {
			rest = append(rest, uid)
			continue
		}
		e := &entries[0]
		entries, flags = entries[1:], flags[:0]
		eachFlagChange(e.Flags, c, func(name string, on bool) { flags = append(flags, mailbox.Flag{Name: name, On: on}) })
		switch {
		case ahead[e.Message], slices.ContainsFunc(flags, rg.needsFact):
			rest = append(rest, uid)
		case len(flags) > 0:
			i := slices.IndexFunc(ranges, func(r plannedRange) bool { return slices.Equal(r.Flags, flags) })
			if i < 0 {
				i, ranges = len(ranges), append(ranges, plannedRange{Range: ledger.Range{Flags: slices.Clone(flags)}})
			}
			if ranges[i].Add(uid, e.Message); a.deeds != nil && marks(flags) {
				ranges[i].marked = append(ranges[i].marked, e)
			}
		}
	}
	// A withdrawn UID may name a message that a range has under its new one.
	if len(ranges) > 0 && len(l.Find(f, rest)) < len(rest) && slices.ContainsFunc(rest, func(uid mailbox.UID) bool { return l.Promoted(f, uid) != nil || l.Hidden(f, uid) != nil }) {
		return nil, uids
	}
	return ranges, rest
}

// eachFlagChange visits the changes that a STORE makes to a message with these flags.
func eachFlagChange(on []string, c mailbox.FlagChange, change func(name string, on bool)) {
	had, listed := mailbox.FindNames(on), mailbox.FindNames(c.Flags)
	for i := 0; c.Op == mailbox.SetFlags && i < len(on); i++ {
		if !listed.Has(on[i]) && !c.Lacks.Has(mailbox.RightToChange(on[i])) {
			change(on[i], false)
		}
	}
	for i, name := range c.Flags {
		if wanted := c.Op != mailbox.RemoveFlags; listed.Index(name) == i && had.Has(name) != wanted && !c.Lacks.Has(mailbox.RightToChange(name)) {
			change(name, wanted)
		}
	}
}

// needsFact reports whether a change can't be part of a range. A keyword counts against the quota, later deletions
// may count on the removal of \Deleted, and whether that mark undoes a restore takes the sender's whole fact to tell.
func (rg Ranger) needsFact(flag mailbox.Flag) bool {
	a := rg.of
	return mailbox.KeywordBytes(flag.Name) > 0 || flag.Name == mailbox.Deleted && (!flag.On || a.Ledger.Replacements)
}

// aheadOfView returns the messages whose facts may be ahead of a folder's view, unless they are too many.
func (rg Ranger) aheadOfView(f *ledger.Folder) (ahead map[mailbox.ID]bool, known bool) {
	a := rg.of
	ahead, left := map[mailbox.ID]bool{}, longestSurveyed
	var ranges []*ledger.Range
	a.Ledger.Lines(f.Published, func(line *ledger.Change) bool {
		if line.Range == nil {
			ahead[line.Message] = true
		} else if line.To == f.ID() {
			ranges = append(ranges, line.Range)
		}
		left--
		return left > 0
	})
	for _, r := range ranges {
		for _, id := range r.IDs {
			ahead[id] = true
		}
	}
	return ahead, left > 0
}

// settledEntries returns the entries of many messages if those tell all that a COPY needs to know of their facts, or else nil.
func (rg Ranger) settledEntries(f *ledger.Folder, uids []mailbox.UID) []mailbox.Entry {
	a := rg.of
	l := a.Ledger
	if !rg.areMany(uids) || l.Missing().Messages > 0 || l.Awaited[ledger.In].All {
		return nil
	}
	ahead, known := rg.aheadOfView(f)
	entries := l.Find(f, uids)
	if !known || len(entries) < len(uids) || slices.ContainsFunc(entries, func(e mailbox.Entry) bool { return ahead[e.Message] }) {
		return nil
	}
	return f.Restamp(entries)
}

// RangesAreQuick reports whether a folder's ranges would probably not be spelled out, as they are for a stand-in. The second is for those that set \Deleted.
func (rg Ranger) RangesAreQuick(f *ledger.Folder) (flags, marks bool) {
	a := rg.of
	flags = a.Self.Peer15 && !a.Marked && f.Served == 0 && a.Health() == Sound
	return flags, flags && !a.Ledger.Replacements
}

// areMany reports whether it is worth finding out if a command can do with its messages' entries.
func (rg Ranger) areMany(uids []mailbox.UID) bool {
	a := rg.of
	return a.Self.FewestInRange > 0 && len(uids) >= a.Self.FewestInRange && a.Health() == Sound
}

func (rg Ranger) storeRanges(f *ledger.Folder, ranges []plannedRange) {
	a := rg.of
	for i := range ranges {
		r, stamp := &ranges[i], a.stamp()
		for k := range r.Flags {
			r.Flags[k].Changed = stamp
		}
		if a.deeds != nil {
			*a.deeds = slices.Grow(*a.deeds, len(r.marked))
		}
		for _, e := range r.marked {
			a.did(mailbox.FlaggedDeleted, &mailbox.Message{Content: e.Content, Size: e.Size}, f.ID(), 0)
		}
		rg.recordRange(f, new(r.Range), ours)
	}
}

func (rg Ranger) recordRange(f *ledger.Folder, r *ledger.Range, from origin) {
	a := rg.of
	a.Ledger.Pages().PutRange(f, r, bool(from))
	a.log(ledger.Change{Range: r, From: f.ID(), To: f.ID()}, from)
}

// crossesWhole reports whether a range of ours may travel as one. The peer takes \Deleted for set in view of all
// the moves and restores that we have heard of by now, so we must have heard of none since. A move that has
// met a later move or deletion of ours has no line, so there must be none of those either.
func (rg Ranger) crossesWhole(line *ledger.Change) bool {
	a := rg.of
	whole := a.Ranges && (!marks(line.Range.Flags) || !a.Ledger.Replacements)
	if whole && marks(line.Range.Flags) {
		a.Ledger.Lines(line.Seq, func(later *ledger.Change) bool {
			whole = !later.Moves && !(later.Own && later.Deletes)
			return whole
		})
	}
	return whole
}

// loadRange prepares for spelling out so many lines of a range, from after on.
func (rg Ranger) loadRange(line *ledger.Change, after uint64, most int) {
	a := rg.of
	if line.Range != nil {
		ids := line.Range.IDs[max(after, line.Before())-line.Before():]
		a.Ledger.LoadMessages(min(len(ids), most), func(i int) mailbox.ID { return ids[i] })
	}
}

// unspelled returns what crosses for a range's line about a message whose fact has been lost, or else nil.
func (rg Ranger) unspelled(line *ledger.Change) *Range {
	a := rg.of
	if !line.AboutMessage() {
		return nil
	}
	if r := line.Unspelled(a.Ledger.Message(line.Message)); r != nil {
		return &Range{Range: *r, Folder: line.To, Recovered: true}
	}
	return nil
}

// mergeRange does what the facts of its messages would.
func (rg Ranger) mergeRange(r *Range) {
	a := rg.of
	l, f := a.Ledger, a.Ledger.Folder(r.Folder)
	a.hearFlags(r.Flags)
	if r.Recovered {
		if m := l.Message(r.IDs[0]); m != nil {
			rg.mergeFlags(m.ID, m.StillApplying(r.Flags, r.Folder), 0)
		}
		return
	}
	logged, moves, left := map[mailbox.ID]bool{}, map[mailbox.ID]mailbox.Stamp{}, longestSurveyed
	lateMoves, received := map[mailbox.ID]bool{}, max(r.Received, l.Stored)
	l.Lines(l.Covered, func(line *ledger.Change) bool {
		if line.Range != nil {
			return true
		}
		if left--; left > 0 {
			logged[line.Message] = true
		}
		if line.Moves && !line.Own && line.Source != nil {
			lateMoves[line.Message] = true
		}
		if v := line.Version; v != nil && line.Seq > received && (line.Moves && v.Moved == v.Moves[a.Self.Side] || lateMoves[line.Message]) {
			moves[line.Message] = max(v.Moves[mailbox.A], v.Moves[mailbox.B])
		}
		return true
	})
	var entries []mailbox.Entry
	beaten := func(flag mailbox.Flag) bool { return flag.Changed <= l.Flagged || rg.needsFact(flag) }
	if left > 0 && l.Pages().MayPage() && !slices.ContainsFunc(r.Flags, beaten) {
		entries = l.Pages().FindForRange(f, r.UIDs)
	}
	paged := &ledger.Range{Flags: r.Flags}
	var rest []mailbox.ID
	for i, id := range r.IDs {
		var e mailbox.Entry
		if len(entries) > 0 && entries[0].UID == r.UIDs[i] {
			e, entries = entries[0], entries[1:]
		}
		if e.Message == id && !logged[id] {
			paged.Add(e.UID, id)
		} else {
			rest = append(rest, id)
		}
	}
	l.LoadMessages(len(rest), func(i int) mailbox.ID { return rest[i] })
	for _, id := range rest {
		rg.mergeFlags(id, r.Flags, moves[id])
	}
	if len(paged.IDs) > 0 {
		rg.recordRange(f, paged, theirs)
	}
}

// mergeFlags merges a range's change of one message. unheardMove is the stamp of its last move that the sender had not heard of, or 0.
func (rg Ranger) mergeFlags(id mailbox.ID, flags []mailbox.Flag, unheardMove mailbox.Stamp) {
	a := rg.of
	m := a.Ledger.Message(id)
	switch {
	case m == nil:
	case m.Gone && m.Escape != nil && !m.Escape.LastCopy:
		fact := m.Escape.Message
		fact.Flags, _ = mailbox.LaterFlags(fact.Flags, flags)
		rescuer{a}.meetTombstone(m, &fact, a.Ledger.Renewed, false)
	case m.Gone:
		a.forwardFlags(m, &mailbox.Message{Flags: flags})
	default:
		fact := m.Message
		fact.Flags = flags
		stale := marks(flags) && m.Restored != 0 && !deletedMark(&m.Message).On // had the sender heard of a restore, it would have made no range
		if unheardMove != 0 && unheardMove == m.LastMove() {
			fact.Flags = withoutDeleted(flags)
		}
		if a.mergeMessage(fact, false); stale {
			a.unmark(m)
		}
	}
}

// publishRanges is publish for those of some ranges that are the folder's. It returns the messages that it leaves to that.
func (rg Ranger) publishRanges(f *ledger.Folder, lines []ledger.Change, modseq mailbox.ModSeq) (rest []mailbox.ID, changed bool) {
	a := rg.of
	for i := range lines {
		if lines[i].To == f.ID() {
			left, shown := a.Ledger.Pages().ShowRange(f, &lines[i], modseq)
			rest, changed = append(rest, left...), changed || shown
		}
	}
	return rest, changed
}
