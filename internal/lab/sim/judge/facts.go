package judge

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Change is what one delivery or command did.
type Change struct {
	Visit
	// Forwarded says that the peer carried it out, at some time after the visit.
	Forwarded bool
	// Logged is how far its side's log must cross for the peer to have it.
	Logged uint64

	j      *Account
	acked  Tick
	spread Tick // since when both sides have it
	due    Tick // see InSilence
	lost   bool // perhaps, with a disk

	HandsOff   bool // its deletions are a MOVE to another account
	WithFolder bool // or a DELETE of their folder

	cover Cover
	swept Tick // when it was lodged, if that was after its answer

	disowned bool // its side was admitted as a spare before the peer had heard of it

	// If its disk was taken away before the peer had heard of it, and turned up again, nobody knew of it in between.
	heard, missing bool
	away, back     Tick
}

// Change starts the record of a change.
func (j *Account) Change(v Visit) *Change {
	c := &Change{Visit: v, j: j}
	j.changes = append(j.changes, c)
	return c
}

// Acked notes that the client was told of success, and whether that vouched for both disks.
func (c *Change) Acked(onBoth bool) {
	c.cover = c.j.covers[c.Side]
	if c.acked = c.j.clock.Tick(); onBoth && c.spread == 0 {
		c.spread = c.acked
	}
}

func (c *Change) sure() bool { return c.acked != 0 && !c.lost }

// before reports whether the side of a visit must have known of c when it was asked.
func (c *Change) before(v Visit) bool {
	if c.away < v.ran && v.ran < c.back {
		return false
	}
	return c.Side == v.Side && !c.Forwarded && c.ran < v.asked || c.spread != 0 && c.spread < v.asked
}

// knownTo reports whether what a visit shows must reflect c.
func (c *Change) knownTo(v Visit) bool {
	return c.sure() && c.acked < v.asked && (c.before(v) || !v.Alone && !c.excused(v))
}

// InSilence is for new mail that was acknowledged while the peer was silent. It may be missing there until the function is called, a lease later.
func (c *Change) InSilence() (over func()) {
	c.due = math.MaxUint64
	return func() { c.due = c.j.clock.Tick() }
}

func (c *Change) excused(v Visit) bool { return v.Side != c.Side && v.asked < c.due }

// Heard notes that the peer has stored a side's log up to through, as that was at the tick sent.
func (j *Account) Heard(side mailbox.Side, sent Tick, through uint64) {
	for _, c := range j.changes {
		c.heard = c.heard || c.Side == side && c.ran < sent && c.Logged <= through && (!c.missing || sent < c.away)
	}
}

// follow notes that c's side now has an empty disk, or one that was copied at that tick.
func (c *Change) follow(copied, now Tick) {
	holds := c.ran < copied && (c.away == 0 || copied < c.away)
	switch {
	case c.heard:
	case c.missing && holds:
		c.missing, c.back, c.spread = false, now, 0 // what a disk without it showed proves nothing
	case c.spread == 0 && !holds:
		c.missing, c.away = true, cmp.Or(c.away, now)
	}
}

// register is a value that changes can race for.
type register[V comparable] struct {
	initial []V
	writes  []write[V]
}

type write[V comparable] struct {
	value V
	by    *Change
}

// replaces reports whether w was acknowledged, and knew of another change. Nil stands for the first value.
func (w write[V]) replaces(c *Change) bool {
	return w.by.sure() && !w.by.Forwarded && (c == nil || c.before(w.by.Visit))
}

// allowed returns the values that no acknowledged change has knowingly replaced.
func (r *register[V]) allowed() (values []V) {
	replaced := func(c *Change) bool {
		return slices.ContainsFunc(r.writes, func(w write[V]) bool { return w.replaces(c) })
	}
	if !replaced(nil) {
		values = slices.Clone(r.initial)
	}
	for _, w := range r.writes {
		if !replaced(w.by) {
			values = append(values, w.value)
		}
	}
	return values
}

func (r *register[V]) set(value V, by *Change) { r.writes = append(r.writes, write[V]{value, by}) }

type message struct {
	id         mailbox.ID
	content    mailbox.ContentID
	born       []string           // its first flags
	handed     [][]string         // or those of each side, if it came from another account
	first      *Change            // its first creation, unless it is a rescued copy
	acked      []*Change          // the creations that count once they are acknowledged
	stranded   []*Change          // those that no disk held at a loss
	followedTo []mailbox.FolderID // where lodged moves have put its rescued copy
	// At the last loss of a disk it had been acknowledged, and a disk held it. That may be one that has turned up late.
	taken, held bool
	deletions   []placement
	drops       []placement // the deletions that no client asked for; see doubles.go
	preferred   []placement // the deletions of another copy by a side that went on showing this one
	withdrawn   Tick
	bodyLost    bool
	quarantined bool
	takenBack   bool // its first rescued copy
	folder      register[mailbox.FolderID]
	flags       map[string]*register[bool]

	moves    []placement // those writes of folder that were a client's MOVE
	marks    []act       // the writes of \Deleted
	told     [2]Tick     // when each side last told its peer of the message as alive
	passed   [2]Tick     // or of a move without it
	toldGone Tick        // and when either last told of it as deleted
	original *message    // if this is a rescued copy
	former   *message    // if it is back from another account
	shown    bool
	numbered numbered
	round    int // how often the same mail had been delivered before, in earlier retry windows
}

// Created notes a new message, or a retry of its delivery.
func (c *Change) Created(id mailbox.ID, content mailbox.ContentID, in mailbox.FolderID, flags []string) {
	m := entry(c.j.messages, id)
	if m.flags == nil {
		*m = message{id: id, content: content, first: c, born: flags, flags: map[string]*register[bool]{}}
		c.j.order, c.j.rescuable[id.Rescued()] = append(c.j.order, m), m
	} else if m.content != content {
		c.j.fail(0, Doubled, "%s was created with two contents", Short(id))
	}
	m.acked, m.folder.initial = append(m.acked, c), append(m.folder.initial, in)
}

// Handed notes a message that has come from another account. Both sides may have moved it, each with the flags that it knew.
func (c *Change) Handed(id mailbox.ID, content mailbox.ContentID, in mailbox.FolderID, flags []string) {
	c.Created(id, content, in, flags)
	m := c.j.messages[id]
	m.handed = append(m.handed, flags)
}

// Flagged notes the change of a flag.
func (c *Change) Flagged(id mailbox.ID, flag string, on bool) {
	m := c.j.message(id)
	m.flag(flag).set(on, c)
	if flag == mailbox.Deleted {
		m.marks = append(m.marks, m.act(c))
	}
}

func (m *message) flag(name string) *register[bool] {
	r := entry(m.flags, name)
	r.initial = []bool{slices.Contains(m.born, name)}
	for _, flags := range m.handed {
		r.initial = append(r.initial, slices.Contains(flags, name))
	}
	if m.original != nil { // it has the flags that its side knew of
		from := m.original.flag(name)
		r.initial = from.initial
		for _, w := range from.writes {
			r.initial = append(r.initial, w.value)
		}
	}
	return r
}

// Subscribed notes the change of a subscription.
func (c *Change) Subscribed(name string, on bool) { entry(c.j.names, name).subscribed.set(on, c) }

// swap is a conditional STORE on one state of one message.
type swap struct {
	mailbox.Ref
	uid    mailbox.UID
	modseq mailbox.ModSeq
}

// Swapped notes that a conditional STORE changed an entry while the sides were linked.
func (j *Account) Swapped(ref mailbox.Ref, e mailbox.Entry) {
	s := swap{ref, e.UID, e.ModSeq}
	if j.swapped[s] {
		j.fail(Numbers|Changes|Swaps, BothSwapped, "UID %d at modseq %d", e.UID, e.ModSeq)
	}
	j.swapped[s] = true
}

// unsettled reports whether a lost disk, or a spare that was admitted, may have taken with it the message's leaving a folder.
func (j *Account) unsettled(id mailbox.ID) bool {
	m := j.messages[id]
	return m != nil && (slices.ContainsFunc(m.deletions, func(d placement) bool { return d.lost || d.disowned }) ||
		slices.ContainsFunc(m.folder.writes, func(w write[mailbox.FolderID]) bool { return w.by.lost || w.by.disowned }))
}

// lastDeletion returns the last one that counts, or nil.
func (m *message) lastDeletion(counts func(*Change) bool) *Change {
	for _, d := range slices.Backward(m.deletions) {
		if counts(d.Change) {
			return d.Change
		}
	}
	return nil
}

// checkFresh checks that a view reflects what its side must have known.
func (j *Account) checkFresh(v *View) {
	known := func(c *Change) bool { return c.knownTo(v.Visit) }
	seen := map[mailbox.ID]bool{}
	for _, e := range v.Entries {
		m := j.message(e.Message)
		switch {
		case m == nil || m.content != e.Content || seen[m.id]:
			j.fail(0, Doubled, "%s as UID %d", Short(e.Message), e.UID)
		case m.lastDeletion(known) != nil:
			j.fail(j.covering(m.lastDeletion(known), Changes|Numbers), Undeleted, "%s as UID %d", Short(m.id), e.UID)
		default:
			m.shown = true
		}
		seen[e.Message] = true
	}
	if v.Folder != mailbox.InboxID {
		return
	}
	for _, m := range j.order {
		if !seen[m.id] && !m.quarantined && !m.deletedWhileAway() && !m.mayHide(v.Visit) && !slices.Contains(v.Bodiless, m.id) && len(m.deletions)+len(m.folder.writes) == 0 && slices.ContainsFunc(m.acked, known) &&
			slices.Max(m.folder.initial) == mailbox.InboxID {
			j.fail(Mail|Numbers|Changes, Lost, "%v does not show %s", v.Side, Short(m.id))
		}
	}
}

// Copy is all that one side shows of an account.
type Copy struct {
	Views      []*View // by name
	Subscribed []string
}

// Converged checks the two copies at the end of a run.
func (j *Account) Converged(a, b Copy) {
	if !slices.Equal(a.Subscribed, b.Subscribed) || !slices.EqualFunc(a.Views, b.Views, (*View).equal) {
		j.fail(0, Different, "a has %v, b has %v", a, b)
	}
	j.checkRenames(a.Views)
	found := map[mailbox.ID]bool{}
	for _, v := range a.Views {
		for _, e := range v.Entries {
			if found[e.Message] {
				j.fail(0, Doubled, "%s is in two folders", Short(e.Message))
			}
			found[e.Message] = true
			if m := j.messages[e.Message]; m != nil {
				j.checkMerged(m, v.Folder, e.Flags)
			}
		}
	}
	for _, m := range j.order {
		if !found[m.id] && !m.quarantined && !m.mayBeDeleted() && !m.deletedWhileAway() && !j.rightlyDropped(m, found) && (m.taken && m.held || slices.ContainsFunc(m.acked, func(c *Change) bool { return c.acked != 0 })) {
			j.fail(Mail, Lost, "%s is in no folder", Short(m.id))
		}
		j.checkRescued(m, found)
	}
	for _, text := range slices.Sorted(maps.Keys(j.names)) {
		n, on := j.names[text], slices.Contains(a.Subscribed, text)
		if n.subscribed.initial = []bool{on}; !slices.Contains(n.subscribed.allowed(), on) && !suffixed(text) {
			j.fail(Changes, Unmerged, "the subscription to %s is %v", text, on)
		}
	}
}

func (j *Account) checkMerged(m *message, in mailbox.FolderID, flags []string) {
	if d := m.lastDeletion((*Change).sure); d != nil {
		j.fail(j.covering(d, Changes), Undeleted, "%s", Short(m.id))
	}
	waiver := Changes
	if m.first != nil {
		waiver = j.covering(m.first, Changes)
	}
	here := entry(j.folders, in)
	hereOrMerged := func(id mailbox.FolderID) bool {
		// A folder that was renamed keeps its mail, unless its twin had been renamed with that mail in it.
		f := entry(j.folders, id)
		return id == in || j.twin(id) && f.born == here.born && (!f.surelyRenamed() || len(here.name.writes) > 0)
	}
	if allowed := m.folder.allowed(); !slices.ContainsFunc(allowed, hereOrMerged) {
		j.fail(waiver, Unmerged, "%s is in folder %x, not %x", Short(m.id), in, allowed)
	}
	names := slices.Clone(flags)
	for from := m; from != nil; from = from.original {
		names = slices.Concat(names, from.born, slices.Sorted(maps.Keys(from.flags)))
	}
	for _, flag := range names {
		on := slices.Contains(flags, flag)
		if !slices.Contains(j.allowedFlag(m, flag), on) && !j.mayInherit(m, flag, on) {
			broken := Unmerged
			if on && flag == mailbox.Deleted {
				broken = Marked
			}
			j.fail(waiver, broken, "%s has %s %v", Short(m.id), flag, on)
		}
	}
}

// twin reports whether another folder was created under the same name, so that the two may have merged.
func (j *Account) twin(id mailbox.FolderID) bool {
	return len(entry(j.names, entry(j.folders, id).born).created) > 1
}

// mayMerge reports whether the message was ever in such a folder.
func (j *Account) mayMerge(m *message) bool {
	return slices.ContainsFunc(m.folder.initial, j.twin) ||
		slices.ContainsFunc(m.folder.writes, func(w write[mailbox.FolderID]) bool { return j.twin(w.value) })
}
