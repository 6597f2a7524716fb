package ledger

import (
	"encoding/binary"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Range is one change of system flags in many of a folder's messages. It is only shorthand for a line about each:
// its line takes as many positions, and has the last of them.
type Range struct {
	Flags []mailbox.Flag
	// The messages, and the UIDs that they had at the time, which ascend. Those only help to find them.
	IDs  []mailbox.ID
	UIDs []mailbox.UID
}

// Add adds a message.
func (r *Range) Add(uid mailbox.UID, id mailbox.ID) {
	r.UIDs, r.IDs = append(r.UIDs, uid), append(r.IDs, id)
}

// Code implements codec.Record.
func (r *Range) Code(c *codec.Coder) {
	const size = len(mailbox.ID{})
	codec.List(c, 1, &r.Flags)
	codeAscending(c, 2, &r.UIDs)
	var ids []byte
	if !c.Decoding() {
		ids = make([]byte, 0, size*len(r.IDs))
		for i := range r.IDs {
			ids = append(ids, r.IDs[i][:]...)
		}
	}
	if codec.Bytes(c, 3, &ids); c.Decoding() && codec.Require(c, len(ids) > 0 && len(ids) == size*len(r.UIDs)) {
		r.IDs = make([]mailbox.ID, len(r.UIDs))
		for i := range r.IDs {
			r.IDs[i] = mailbox.ID(ids[i*size:])
		}
	}
}

// codeAscending codes UIDs by the gaps between them.
func codeAscending(c *codec.Coder, tag codec.Tag, uids *[]mailbox.UID) {
	var gaps []byte
	var last mailbox.UID
	for i := 0; !c.Decoding() && i < len(*uids); i++ {
		gaps, last = binary.AppendUvarint(gaps, uint64((*uids)[i]-last)), (*uids)[i]
	}
	if codec.Bytes(c, tag, &gaps); !c.Decoding() {
		return
	}
	for *uids = slices.Grow([]mailbox.UID(nil), len(gaps)); len(gaps) > 0; {
		gap, n := binary.Uvarint(gaps)
		if !codec.Require(c, n > 0 && gap > 0 && gap <= uint64(mailbox.MaxUID-last)) {
			return
		}
		last, gaps = last+mailbox.UID(gap), gaps[n:]
		*uids = append(*uids, last)
	}
}

// positions returns how many the line takes.
func (ch *Change) positions() uint64 {
	if ch.Range == nil {
		return 1
	}
	return uint64(len(ch.Range.IDs))
}

// Before returns the position that comes before all of the line's.
func (ch *Change) Before() uint64 { return ch.Seq - ch.positions() }

// Spell visits the lines above after that this one stands for, and reports whether visit took them all.
func (ch *Change) Spell(after uint64, visit func(*Change) bool) bool {
	if ch.Range == nil {
		return visit(ch)
	}
	line, before := *ch, ch.Before()
	line.Range, line.of = nil, ch
	for line.Seq = max(after, before) + 1; line.Seq <= ch.Seq; line.Seq++ {
		if line.Message = ch.Range.IDs[line.Seq-before-1]; !visit(new(line)) {
			return false
		}
	}
	return true
}

// rangedVersion is how a range of ours left a message. Its line keeps none.
type rangedVersion struct {
	line    uint64
	version Version
}

func (v *rangedVersion) Code(c *codec.Coder) {
	codec.Int(c, 1, &v.line)
	codec.Nested(c, 2, &v.version)
}

// versionAt returns how a line of ours left the message, or nil if it doesn't say.
func (m *Message) versionAt(line *Change) *Version {
	for i := 0; line.of != nil && i < len(m.ranged); i++ {
		if m.ranged[i].line == line.Seq {
			return &m.ranged[i].version
		}
	}
	return line.Version
}

// Unspelled returns a line that a range stands for as a range of its own, if there is no fact to spell it with. That takes a recovery. m may be nil.
func (ch *Change) Unspelled(m *Message) *Range {
	if ch.of == nil || m != nil && (m.Gone || m.versionAt(ch) != nil) {
		return nil
	}
	r, i := ch.of.Range, ch.Seq-ch.of.Before()-1
	return &Range{Flags: r.Flags, IDs: r.IDs[i : i+1], UIDs: r.UIDs[i : i+1]}
}

// mostRanged is how many ranges in the log may be about one message. Its record has a version for each, and is read to spell out each.
const mostRanged = 8

// Crowded reports whether some of a folder's entries, by a sample, are in so many of our ranges that the sides have yet to agree on.
func (ps Pages) Crowded(entries []mailbox.Entry) bool {
	const samples = 8
	l := ps.of
	if l.Seq-l.Covered < mostRanged*uint64(len(entries))/samples { // as while the peer keeps up
		return false
	}
	for i := 0; i < len(entries); i += 1 + len(entries)/samples {
		if m := l.Message(entries[i].Message); m != nil && len(m.ranged) >= mostRanged && m.ranged[len(m.ranged)-mostRanged].line > l.Covered {
			return true
		}
	}
	return false
}

// MayPage reports whether ranges may be put. 1.1.0's lines need their messages as those were; see keepForOldLines.
func (ps Pages) MayPage() bool {
	l := ps.of
	return l.Stored >= l.lastOldLine()
}

// PutRange changes the facts of a range's messages. Its line must be the next to be appended. Each message must be in the
// folder, under that UID, and have no later stamp on those flags. No pointer to a message lasts beyond this.
func (ps Pages) PutRange(f *Folder, r *Range, own bool) {
	l := ps.of
	l.flushMessages()
	ps.noteFlags(r.Flags)
	for i := 0; i < len(r.UIDs); {
		first := pageStart(r.UIDs[i])
		ch := pagedChange{flags: r.Flags, first: l.Seq + 1 + uint64(i), own: own}
		for ; i < len(r.UIDs) && pageStart(r.UIDs[i]) == first; i++ {
			ch.all.add(r.UIDs[i])
		}
		ch.left = ch.all
		p := ps.changePage(f, first)
		ps.makeRoom(f, p, first)
		p.changes = append(p.changes, ch)
	}
	for i := 0; len(l.messages.items)+len(l.messages.older) > 0 && i < len(r.IDs); i++ {
		delete(l.messages.items, r.IDs[i])
		delete(l.messages.older, r.IDs[i])
	}
}

func (ps Pages) noteFlags(flags []mailbox.Flag) {
	l := ps.of
	for _, flag := range flags {
		l.Flagged = max(l.Flagged, flag.Changed)
	}
}

// ShowRange gives the entries of a range's messages the flags that their facts now have, at a modseq, and reports whether any has changed.
// It leaves to the caller the messages that have been written since, or whose entries have.
func (ps Pages) ShowRange(f *Folder, line *Change, modseq mailbox.ModSeq) (rest []mailbox.ID, changed bool) {
	l := ps.of
	r, before := line.Range, line.Before()
	var due []mailbox.UID
	var ids []mailbox.ID
	var p *flagPage
	var share slots
	var flags flagsAfter
	for i, uid := range r.UIDs {
		if i == 0 || pageStart(uid) != pageStart(r.UIDs[i-1]) {
			p, share = ps.page(f, uid), slots{}
			if k := slices.IndexFunc(p.changes, func(ch pagedChange) bool { return ch.first == before+1+uint64(i) }); k >= 0 {
				share = p.changes[k].left
			}
		}
		if !share.has(uid) || l.messages.isUnwritten(r.IDs[i]) {
			rest = append(rest, r.IDs[i])
		} else if g := p.groupOf(uid); g == nil || !slices.Equal(g.flags, flags.of(p, uid, g.flags)) {
			due, ids = append(due, uid), append(ids, r.IDs[i])
		}
	}
	w := regrouping{l: l, f: f, modseq: modseq, agreedOnly: true}
	stored := ps.takeScanned(f, due)
	for i, uid := range due {
		if len(stored) == 0 || stored[0].UID != uid { // it is damaged
			rest = append(rest, ids[i])
			continue
		}
		e := w.shown(&stored[0])
		if now := flags.of(w.page, uid, e.Flags); !slices.Equal(now, e.Flags) {
			w.put(&stored[0], &e, now)
			changed = true
		}
		stored = stored[1:]
	}
	w.end()
	return rest, changed
}

// flagsAfter works out what a page's changes make of an entry's flags. Neighbours are mostly alike, so it remembers the last few answers.
type flagsAfter struct {
	page  *flagPage
	known []flagsAnswer
}

type flagsAnswer struct {
	changes  uint64 // a bit for each of the page's that has the UID
	was, now []string
}

func (a *flagsAfter) of(p *flagPage, uid mailbox.UID, was []string) []string {
	const kept = 8
	if a.page != p || len(a.known) > kept {
		a.page, a.known = p, a.known[:0]
	}
	var changes uint64
	for i := range p.changes {
		if p.changes[i].left.has(uid) {
			changes |= 1 << (i % 64)
		}
	}
	for _, k := range a.known {
		if k.changes == changes && slices.Equal(k.was, was) {
			return k.now
		}
	}
	now := slices.Clone(was)
	for i := range p.changes {
		for k := 0; p.changes[i].left.has(uid) && k < len(p.changes[i].flags); k++ {
			flag := p.changes[i].flags[k]
			if now = slices.DeleteFunc(now, func(name string) bool { return name == flag.Name }); flag.On {
				now = append(now, flag.Name)
			}
		}
	}
	slices.Sort(now)
	a.known = append(a.known, flagsAnswer{changes, was, now})
	return now
}
