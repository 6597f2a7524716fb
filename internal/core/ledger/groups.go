package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Group is shorthand, in a verdict, for entries that both sides have, and that now have these flags at this modseq.
type Group struct {
	ModSeq mailbox.ModSeq
	Flags  []string      // sorted
	UIDs   []mailbox.UID // ascending
}

// Code implements codec.Record.
func (g *Group) Code(c *codec.Coder) {
	codec.Int(c, 1, &g.ModSeq)
	codec.Strings(c, 2, &g.Flags)
	codeAscending(c, 3, &g.UIDs)
}

// PutGroups is PutEntry for each of their entries. One that is missing stays so, which the digest shows.
func (ps Pages) PutGroups(f *Folder, groups []Group) {
	l := ps.of
	var uids []mailbox.UID
	for _, g := range groups {
		uids = append(uids, g.UIDs...)
	}
	slices.Sort(uids)
	all := ps.takeScanned(f, slices.Compact(uids)) // in one pass, as their UIDs interleave
	for _, g := range groups {
		w, stored := regrouping{l: l, f: f, modseq: g.ModSeq}, all
		for _, uid := range g.UIDs {
			for len(stored) > 0 && stored[0].UID < uid {
				stored = stored[1:]
			}
			if len(stored) > 0 && stored[0].UID == uid {
				e := w.shown(&stored[0])
				w.put(&stored[0], &e, g.Flags)
			}
		}
		w.end()
	}
}

// regrouping gives some of a folder's entries other flags at one modseq. It does what PutEntry would, but writes none of their records.
type regrouping struct {
	l      *Ledger
	f      *Folder
	modseq mailbox.ModSeq
	// agreedOnly keeps out of the pages an entry whose record the peer may lack, so that a verdict can name the others by their groups.
	agreedOnly bool

	// Those of the last entry.
	first   mailbox.UID
	page    *flagPage
	chunk   *chunk // nil until the page has changed
	changed bool
}

// shown returns an entry as it is now. It comes before put.
func (w *regrouping) shown(stored *mailbox.Entry) mailbox.Entry {
	if first := pageStart(stored.UID); w.page == nil || first != w.first {
		w.first, w.page, w.chunk = first, w.l.Pages().page(w.f, first), nil
	}
	e := *stored
	w.page.show(&e)
	return e
}

func (w *regrouping) put(stored, was *mailbox.Entry, flags []string) {
	l, f, uid := w.l, w.f, was.UID
	now := *was
	now.ModSeq, now.Flags = w.modseq, flags
	var g *pagedGroup
	if was.ModSeq < w.modseq && now.Weight() == 1 && (!w.agreedOnly || stored.ModSeq <= f.Agreed.ModSeq) {
		g = w.groupFor(flags)
	}
	if g == nil {
		l.PutEntry(f, now)
		*stored = now
		return
	}
	if old := w.page.groupOf(uid); old != nil {
		old.slots.remove(uid)
	}
	g.slots.add(uid)
	f.Digest += l.digest(&now) - l.digest(was)
	w.recount(uid, Unseen, &f.Unseen, !slices.Contains(was.Flags, mailbox.Seen), !slices.Contains(flags, mailbox.Seen))
	w.recount(uid, Deleted, &f.Deleted, slices.Contains(was.Flags, mailbox.Deleted), slices.Contains(flags, mailbox.Deleted))
	w.changed = true
}

// groupFor returns the present page's group for some flags, or nil if there is no room for it.
func (w *regrouping) groupFor(flags []string) *pagedGroup {
	if w.chunk == nil {
		k, at, _ := w.l.chunkOf(Place{w.f.ID(), w.first})
		w.l.chunks.put(at, k)
		w.page, w.chunk = w.l.Pages().changePage(w.f, w.first), k
	}
	p := w.page
	for i := range p.groups {
		if g := &p.groups[i]; g.modseq == w.modseq && slices.Equal(g.flags, flags) {
			return g
		}
	}
	if p.groups = slices.DeleteFunc(p.groups, func(g pagedGroup) bool { return g.slots == slots{} }); len(p.groups) >= maxPagedGroups {
		return nil
	}
	w.f.listKeywords(flags)
	p.groups = append(p.groups, pagedGroup{modseq: w.modseq, flags: flags})
	return &p.groups[len(p.groups)-1]
}

func (w *regrouping) recount(uid mailbox.UID, set int, count *uint32, was, is bool) {
	word, bit := &w.chunk[set][uid%chunkUIDs/64], uint64(1)<<(uid%64)
	if is && !was {
		*count, *word = *count+1, *word|bit
	} else if was && !is {
		*count, *word = *count-1, *word&^bit
	}
}

func (w *regrouping) end() {
	if w.changed {
		w.f.recent.forgetThrough(w.modseq)
		w.l.Touch(w.f)
	}
}

// A view's order of change has a key for each entry's record, and one for each modseq of a page's groups.

// changeKind says what a point in that order is.
type changeKind uint8

const (
	recorded changeKind = iota
	grouped
	outdated // a record whose entry has since joined a group, at a later point
)

// eachChange visits a view's entries in order of change, from a point on, until visit returns false.
func (ps Pages) eachChange(f *Folder, from point, visit func(point, changeKind) bool) {
	l := ps.of
	more := true
	records := func(from, to point, visit func(point, changeKind) bool) {
		l.kv.Scan(bytes.Clone(l.modSeqKey(modSeqKey, f, from.modseq, from.uid)), bytes.Clone(l.modSeqKey(modSeqKey, f, to.modseq, to.uid)), func(key, _ []byte) bool {
			at, kind := pointOf(key), recorded
			if ps.page(f, at.uid).groupOf(at.uid) != nil {
				kind = outdated
			}
			more = visit(at, kind)
			return more
		})
	}
	if f.paged {
		ps.flushPages()
		l.scan(l.modSeqKey(groupKey, f, from.modseq, pageStart(from.uid)), 1, func(key, _ []byte) bool {
			start := pointOf(key)
			var in slots
			for _, g := range ps.page(f, start.uid).groups {
				for i := 0; g.modseq == start.modseq && i < len(in); i++ {
					in[i] |= g.slots[i]
				}
			}
			uids := slices.DeleteFunc(in.uids(start.uid), func(uid mailbox.UID) bool { return point{start.modseq, uid}.before(from) })
			if len(uids) == 0 {
				return true
			}
			visitBefore := func(end point) bool {
				for ; more && len(uids) > 0 && (point{start.modseq, uids[0]}).before(end); uids = uids[1:] {
					more = visit(point{start.modseq, uids[0]}, grouped)
				}
				return more
			}
			end := point{start.modseq, uids[len(uids)-1] + 1}
			records(from, end, func(at point, kind changeKind) bool { return visitBefore(at) && visit(at, kind) })
			from = end
			return visitBefore(end)
		})
	}
	if more {
		records(from, point{modseq: ^mailbox.ModSeq(0)}, visit)
	}
}

func pointOf(key []byte) point { return point{mailbox.ModSeq(part(key, 1)), mailbox.UID(part(key, 2))} }

func (p point) before(o point) bool {
	return cmp.Or(cmp.Compare(p.modseq, o.modseq), cmp.Compare(p.uid, o.uid)) < 0
}

// addToGroups adds an entry that is in a page. It is given them in order of change.
func (ps Pages) addToGroups(groups []Group, f *Folder, at point) []Group {
	flags := ps.page(f, at.uid).groupOf(at.uid).flags
	for i := len(groups) - 1; i >= 0 && groups[i].ModSeq == at.modseq; i-- {
		if slices.Equal(groups[i].Flags, flags) {
			groups[i].UIDs = append(groups[i].UIDs, at.uid)
			return groups
		}
	}
	return append(groups, Group{at.modseq, flags, []mailbox.UID{at.uid}})
}
