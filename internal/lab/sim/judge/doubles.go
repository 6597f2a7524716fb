package judge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A folder that gets one delivery under two identities drops one. That is the only
// mail which may go without a client's word, so each drop is judged by what its side knew.

// Buried notes that a side has deleted a message, in a step that began at that tick. If no client asked for that, it is a drop.
// shows says which messages the side still shows.
func (j *Account) Buried(side mailbox.Side, began Tick, id mailbox.ID, from mailbox.FolderID, shows func(mailbox.ID) bool) {
	m := j.messages[id]
	if m == nil {
		return
	}
	last := len(m.deletions) - 1
	if last < 0 || m.deletions[last].ran < began {
		m.drops = append(m.drops, placement{m.act(j.Change(j.Visit(side, began))), from})
		return
	}
	for _, double := range j.order {
		if j.doubles(double, m) && shows(double.id) {
			double.preferred = append(double.preferred, m.deletions[last])
		}
	}
}

// lastCopyRefuges returns the folders in which a double may be rescued, if it was dropped for a copy that was being deleted.
func (j *Account) lastCopyRefuges(m *message) (folders []mailbox.FolderID) {
	for _, kept := range j.order {
		crossed := func(drop placement) bool {
			return slices.ContainsFunc(kept.deletions, func(d placement) bool {
				return !d.before(drop.Visit) && !drop.before(d.Visit) && (d.Side != drop.Side || drop.lost)
			})
		}
		if !slices.ContainsFunc(j.dropsFor(m, kept), crossed) {
			continue
		}
		filedApart := slices.Min(kept.folder.initial) != slices.Max(kept.folder.initial) // so the deleting side had both
		if len(m.preferred)+len(m.moves)+len(kept.moves) > 0 || j.mayMerge(m) || filedApart {
			folders = slices.Concat(folders, m.folder.initial, kept.folder.initial)
			for _, w := range m.folder.writes {
				folders = append(folders, w.value)
			}
		}
	}
	return folders
}

// doubles reports whether two messages are one delivery's copies, of which only the second stays once they are in one folder.
func (j *Account) doubles(m, kept *message) bool {
	if m.content != kept.content || m.round != kept.round || len(m.folder.initial) == 0 || len(kept.folder.initial) == 0 {
		return false
	}
	from := m.folder.initial[0]
	return slices.ContainsFunc(kept.folder.initial, func(to mailbox.FolderID) bool {
		twins := j.twin(from) && entry(j.folders, from).born == entry(j.folders, to).born
		return twins && from > to && m.id.Beside(from, to) == kept.id || (twins || from == to) && m.id == kept.id.CopiedTo(from)
	})
}

// Namesakes reports whether two folders were made under one name.
func (j *Account) Namesakes(x, y mailbox.FolderID) bool {
	return entry(j.folders, x).born == entry(j.folders, y).born
}

// knew reports whether the side of a drop must have known of any of the changes.
func (drop placement) knew(changes []placement) bool {
	return slices.ContainsFunc(changes, func(c placement) bool { return c.sure() && c.before(drop.Visit) })
}

// dropsFor returns the drops of m that another copy justifies: no client had moved either, or deleted that one.
// But a copy that was filed in the very folder of a deleted one goes, as any retry would.
// So does one that gives way.
func (j *Account) dropsFor(m, kept *message) []placement {
	if len(m.drops) == 0 || m == kept || m.content != kept.content || m.round != kept.round {
		return nil
	}
	givesWay := func(drop placement) bool { return j.givesWay(drop, m, kept) }
	if !j.doubles(m, kept) {
		return slices.DeleteFunc(slices.Clone(m.drops), func(drop placement) bool { return j.doubles(kept, m) || !givesWay(drop) })
	}
	from := m.folder.initial[0]
	retry := m.id == kept.id.CopiedTo(from) && slices.ContainsFunc(kept.deletions, func(d placement) bool { return d.folder == from })
	return slices.DeleteFunc(slices.Clone(m.drops), func(drop placement) bool {
		return !j.Waived(Changes) && !givesWay(drop) && (drop.knew(m.moves) || drop.knew(kept.moves) || drop.knew(kept.deletions) && !retry)
	})
}

// givesWay reports whether a dropped copy was one side's alone, and the other side had filed another and moved that to its folder, and not on.
func (j *Account) givesWay(drop placement, m, kept *message) bool {
	byPeer := func(c *Change) bool { return c.Side != drop.Side && c.ran < drop.ran }
	if drop.knew(m.moves) || slices.ContainsFunc(m.acked, byPeer) || !slices.ContainsFunc(kept.acked, byPeer) {
		return false
	}
	for _, w := range slices.Backward(kept.folder.writes) {
		if byPeer(w.by) {
			return j.Namesakes(w.value, drop.folder)
		}
	}
	return false
}

// rightlyDropped reports whether another copy stands for a message that is in no folder.
func (j *Account) rightlyDropped(m *message, found map[mailbox.ID]bool) bool {
	accounted := func(m *message) bool { return m != nil && (found[m.id] || len(m.deletions) > 0) }
	if len(m.drops) > 0 && accounted(j.messages[m.id.Rescued()]) {
		return true
	}
	if j.movedFromDrops(m) || slices.ContainsFunc(m.preferred, placement.sure) && !j.Waived(Changes) {
		return false
	}
	return slices.ContainsFunc(j.order, func(kept *message) bool {
		return len(j.dropsFor(m, kept)) > 0 && (accounted(kept) || j.rightlyDropped(kept, found))
	})
}

// movedFromDrops reports whether a client has surely moved a double, and never to where it was dropped.
func (j *Account) movedFromDrops(m *message) bool {
	back := func(w write[mailbox.FolderID]) bool {
		return entry(j.folders, w.value).born == entry(j.folders, m.folder.initial[0]).born
	}
	leaves := func(move placement) bool { return move.sure() && move.left != move.folder }
	return !j.Waived(Changes) && slices.ContainsFunc(m.moves, leaves) &&
		!slices.ContainsFunc(m.folder.writes, back)
}

// mayInherit reports whether a double may have left a flag to a message: it had that value when it was dropped, and no later change has replaced it.
func (j *Account) mayInherit(m *message, name string, on bool) bool {
	return name != mailbox.Deleted && slices.ContainsFunc(j.bequests(m, name), func(w write[bool]) bool {
		return w.value == on && !slices.ContainsFunc(m.flag(name).writes, func(later write[bool]) bool { return later.replaces(w.by) })
	})
}

// bequests returns the changes of a flag that a message may have taken over from its doubles.
func (j *Account) bequests(m *message, name string) (writes []write[bool]) {
	if m.original != nil { // it has the flags that its side knew of
		writes = j.bequests(m.original, name)
	}
	for _, double := range j.order {
		for _, drop := range j.dropsFor(double, m) {
			own := double.flag(name).writes
			for _, w := range slices.Concat(own, j.bequests(double, name)) {
				replaces := func(later write[bool]) bool { return later.replaces(w.by) && later.by.before(drop.Visit) }
				if w.by.ran < drop.ran && !slices.ContainsFunc(own, replaces) {
					writes = append(writes, w)
				}
			}
		}
	}
	return writes
}
