package ledger

import (
	"math/bits"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A page has the flags that large changes have given to a run of a folder's UIDs. It lies over the records of their messages
// and entries: it is applied as one is read, and a UID leaves it when its record is written. So no rule sees a page.
// See journal/flags-in-pages.md.

const (
	pageUIDs = 256
	// A page with more than these costs a single STORE more than it saves a large one.
	maxPagedChanges, maxPagedGroups = 16, 32
	maxCachedPages                  = 64
)

// Pages is the part of a ledger that deals with pages, ranges and groups.
type Pages struct{ of *Ledger }

// Pages returns that part.
func (l *Ledger) Pages() Pages { return Pages{l} }

type flagPage struct {
	changes []pagedChange // of facts, oldest first
	groups  []pagedGroup  // of entries; no UID is in two

	listed []mailbox.ModSeq // its keys in the order of change
}

// pagedChange is one page's share of a Range.
type pagedChange struct {
	flags []mailbox.Flag
	all   slots  // those that it changed, which have consecutive lines
	left  slots  // those whose records have not been written since
	first uint64 // the line of the first
	own   bool
}

// pagedGroup is entries that have the same flags and modseq, whatever their records say.
type pagedGroup struct {
	slots  slots
	modseq mailbox.ModSeq
	flags  []string
}

// slots is a set of a page's UIDs.
type slots [pageUIDs / 8]byte

func slotOf(uid mailbox.UID) (index int, bit byte) { return int(uid % pageUIDs / 8), 1 << (uid % 8) }

func (s *slots) has(uid mailbox.UID) bool {
	i, bit := slotOf(uid)
	return s[i]&bit != 0
}

func (s *slots) add(uid mailbox.UID) {
	i, bit := slotOf(uid)
	s[i] |= bit
}

func (s *slots) remove(uid mailbox.UID) {
	i, bit := slotOf(uid)
	s[i] &^= bit
}

// below counts the members that come before a UID.
func (s *slots) below(uid mailbox.UID) uint64 {
	i, bit := slotOf(uid)
	n := bits.OnesCount8(s[i] & (bit - 1))
	for _, b := range s[:i] {
		n += bits.OnesCount8(b)
	}
	return uint64(n)
}

// uids returns the members, of the page that begins at first.
func (s *slots) uids(first mailbox.UID) []mailbox.UID {
	uids := make([]mailbox.UID, 0, s.count())
	for i, b := range s {
		for ; b != 0; b &= b - 1 {
			uids = append(uids, first+mailbox.UID(8*i+bits.TrailingZeros8(b)))
		}
	}
	return uids
}

func (s *slots) count() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

func (p *flagPage) Code(c *codec.Coder) {
	codec.List(c, 1, &p.changes)
	codec.List(c, 2, &p.groups)
}

func (ch *pagedChange) Code(c *codec.Coder) {
	codec.List(c, 1, &ch.flags)
	codec.Array(c, 2, ch.all[:])
	codec.Array(c, 3, ch.left[:])
	codec.Int(c, 4, &ch.first)
	codec.Bool(c, 5, &ch.own)
}

func (g *pagedGroup) Code(c *codec.Coder) {
	codec.Array(c, 1, g.slots[:])
	codec.Int(c, 2, &g.modseq)
	codec.Strings(c, 3, &g.flags)
}

func pageStart(uid mailbox.UID) mailbox.UID { return uid - uid%pageUIDs }

// noPage is that of every UID in a folder that has none. It is never changed.
var noPage flagPage

// page returns the one that has a UID, for reading.
func (ps Pages) page(f *Folder, uid mailbox.UID) *flagPage {
	l := ps.of
	if !f.paged {
		return &noPage
	}
	at := Place{f.ID(), pageStart(uid)}
	p := l.pages.items[at]
	if p == nil {
		p = l.pages.keep(at, new(flagPage))
		l.get(l.key(flagPageKey, uint64(at.Folder), uint64(at.UID)), p)
		p.listed = p.modSeqs()
	}
	return p
}

// changePage returns it for a change.
func (ps Pages) changePage(f *Folder, uid mailbox.UID) *flagPage {
	l := ps.of
	if !f.paged {
		f.paged, l.Paged = true, true
		l.PutFolder(f)
	}
	p := ps.page(f, uid)
	l.pages.put(Place{f.ID(), pageStart(uid)}, p)
	return p
}

func (p *flagPage) modSeqs() (all []mailbox.ModSeq) {
	for i := range p.groups {
		all = append(all, p.groups[i].modseq)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// dropEmpty drops what no UID is in any more.
func (p *flagPage) dropEmpty() {
	p.changes = slices.DeleteFunc(p.changes, func(ch pagedChange) bool { return ch.left == slots{} })
	p.groups = slices.DeleteFunc(p.groups, func(g pagedGroup) bool { return g.slots == slots{} })
}

func (ps Pages) flushPages() {
	l := ps.of
	l.pages.flush(ps.writePage)
}

func (ps Pages) writePage(at Place, p *flagPage) {
	l := ps.of
	p.dropEmpty()
	if key := l.key(flagPageKey, uint64(at.Folder), uint64(at.UID)); len(p.changes)+len(p.groups) == 0 {
		l.kv.Delete(key)
	} else {
		l.set(key, p)
	}
	listKey := func(modseq mailbox.ModSeq) []byte {
		return l.key(groupKey, uint64(at.Folder), uint64(modseq), uint64(at.UID))
	}
	now := p.modSeqs()
	for _, modseq := range p.listed {
		if !slices.Contains(now, modseq) {
			l.kv.Delete(listKey(modseq))
		}
	}
	for _, modseq := range now {
		if !slices.Contains(p.listed, modseq) {
			l.kv.Set(listKey(modseq), nil)
		}
	}
	p.listed = now
}

// findPages is for damaged records, whose head and folders may no longer say that there are any.
func (ps Pages) findPages() {
	l := ps.of
	l.scan(l.key(flagPageKey), 0, func(key, _ []byte) bool {
		l.Paged, l.Folder(mailbox.FolderID(part(key, 0))).paged = true, true
		return true
	})
}

// dropPages empties the cache, before the stored ones are deleted.
func (ps Pages) dropPages() {
	l := ps.of
	ps.flushPages()
	l.pages, l.scanned = cache[Place, flagPage]{}, nil
}

// groupOf returns the group that has a UID, or nil.
func (p *flagPage) groupOf(uid mailbox.UID) *pagedGroup {
	for i := range p.groups {
		if p.groups[i].slots.has(uid) {
			return &p.groups[i]
		}
	}
	return nil
}

// show turns an entry's record into what clients see, and reports whether that differs.
func (p *flagPage) show(e *mailbox.Entry) bool {
	g := p.groupOf(e.UID)
	if g != nil {
		e.ModSeq, e.Flags = g.modseq, slices.Clip(g.flags)
	}
	return g != nil
}

// showAll does so for records that ascend.
func (ps Pages) showAll(f *Folder, entries []mailbox.Entry) []mailbox.Entry {
	var p *flagPage
	for i := 0; f.paged && i < len(entries); i++ {
		if i == 0 || pageStart(entries[i].UID) != pageStart(entries[i-1].UID) {
			p = ps.page(f, entries[i].UID)
		}
		p.show(&entries[i])
	}
	return entries
}

// FindFlags is Find for a caller that reads only UIDs, modseqs and flags. It reads no record that a page lies over.
func (ps Pages) FindFlags(f *Folder, uids []mailbox.UID) []mailbox.Entry {
	l := ps.of
	if !f.paged {
		return l.records().findRecords(f, uids, new(flagsOnly).of)
	}
	found := make([]mailbox.Entry, len(uids))
	var p *flagPage
	var unpaged []mailbox.UID
	for i, uid := range uids {
		if i == 0 || pageStart(uid) != pageStart(uids[i-1]) {
			p = ps.page(f, uid)
		}
		if found[i].UID = uid; !p.show(&found[i]) {
			unpaged = append(unpaged, uid)
		}
	}
	if len(unpaged) == 0 {
		return found
	}
	stored := l.records().findRecords(f, unpaged, new(flagsOnly).of)
	for i := 0; len(stored) > 0; i++ {
		if found[i].UID == stored[0].UID {
			found[i], stored = stored[0], stored[1:]
		}
	}
	return slices.DeleteFunc(found, func(e mailbox.Entry) bool { return e.ModSeq == 0 })
}

// flagsOnly reads only that much of a record. Neighbours mostly have the same flags, which they then share.
type flagsOnly struct {
	entry *mailbox.Entry
	last  []string
}

func (r *flagsOnly) of(e *mailbox.Entry) codec.Record {
	r.entry = e
	return r
}

func (r *flagsOnly) Code(c *codec.Coder) {
	r.entry.CodeFlags(c, r.last)
	r.last = r.entry.Flags
}

// ungroup is for an entry whose record is written or deleted.
func (ps Pages) ungroup(f *Folder, uid mailbox.UID) {
	if g := ps.page(f, uid).groupOf(uid); g != nil {
		g.slots.remove(uid)
		ps.changePage(f, uid)
	}
}

// applyPages brings a message that has just been read up to date, as if each change had been made to its record.
func (ps Pages) applyPages(m *Message) {
	l := ps.of
	m.ranged = slices.DeleteFunc(m.ranged, func(v rangedVersion) bool { return v.line <= l.Covered })
	if !l.Paged {
		return
	}
	for _, place := range m.Places {
		changes := ps.page(l.Folder(place.Folder), place.UID).changes
		for i := range changes {
			if changes[i].left.has(place.UID) {
				ps.applyChange(m, &changes[i], place)
			}
		}
	}
}

func (ps Pages) applyChange(m *Message, ch *pagedChange, at Place) {
	l := ps.of
	m.pagedAt = at
	m.Flags, _ = mailbox.LaterFlags(m.Flags, ch.flags)
	if !ch.own {
		return
	}
	m.ChangedAt = ch.first + ch.all.below(at.UID)
	if m.ChangedAt > l.Covered {
		m.ranged = append(m.ranged, rangedVersion{m.ChangedAt, *l.VersionOf(&m.Message)})
	}
}

// unpage is for a message whose record is written or deleted.
func (ps Pages) unpage(m *Message) {
	l := ps.of
	at := m.pagedAt
	if at.UID == 0 {
		return
	}
	m.pagedAt = Place{}
	if f := l.Folder(at.Folder); f.paged {
		changes := ps.changePage(f, at.UID).changes
		for i := range changes {
			changes[i].left.remove(at.UID)
		}
	}
}

// makeRoom comes before a change is added to a page. It drops what later changes have replaced, and if need be has the records take in the smallest.
func (ps Pages) makeRoom(f *Folder, p *flagPage, first mailbox.UID) {
	l := ps.of
	// A line that may yet be spelled out needs the flags as it left them.
	inLog := func(ch pagedChange) bool { return ch.own && ch.first+uint64(ch.all.count())-1 > l.Covered }
	for i := 0; i < len(p.changes) && !slices.ContainsFunc(p.changes, inLog); i++ {
		for _, later := range p.changes[i+1:] {
			if p.changes[i].isReplacedBy(&later) {
				for k := range later.left {
					p.changes[i].left[k] &^= later.left[k]
				}
			}
		}
	}
	if p.dropEmpty(); len(p.changes) < maxPagedChanges {
		return
	}
	smallest := slices.MinFunc(p.changes, func(a, b pagedChange) int { return a.left.count() - b.left.count() })
	for _, e := range l.Find(f, smallest.left.uids(first)) {
		if m := l.Message(e.Message); m != nil {
			l.messages.put(m.ID, m)
		}
	}
	l.flushMessages()
	p.dropEmpty()
}

func (ch *pagedChange) isReplacedBy(later *pagedChange) bool {
	return (later.own || !ch.own) && !slices.ContainsFunc(ch.flags, func(f mailbox.Flag) bool {
		return !slices.ContainsFunc(later.flags, func(g mailbox.Flag) bool { return g.Name == f.Name })
	})
}
