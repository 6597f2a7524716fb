package judge

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// View is a folder as a client was shown it.
type View struct {
	Visit
	Name string
	mailbox.Ref
	mailbox.HighWater
	Entries []mailbox.Entry
	// Stored says that the peer had by then confirmed all that the side had done before it was asked.
	Stored bool
	// Bodiless are the messages whose bodies its side lacked, and had no link to fetch.
	Bodiless []mailbox.ID

	answered Tick
}

// Short abbreviates an identity for a trace.
func Short(id mailbox.ID) string { return fmt.Sprintf("m%04x", crc32.ChecksumIEEE(id[:])&0xffff) }

// List describes entries for a trace.
func List(entries []mailbox.Entry) string {
	var all []string
	for _, e := range entries {
		all = append(all, fmt.Sprintf("%d=%s@%d%s", e.UID, Short(e.Message), e.ModSeq, strings.Join(e.Flags, "")))
	}
	return "[" + strings.Join(all, " ") + "]"
}

func (v *View) String() string {
	return fmt.Sprintf("%s validity=%d next=%d modseq=%d %s", v.Name, v.Validity, v.Next, v.ModSeq, List(v.Entries))
}

func (v *View) equal(o *View) bool {
	return v.Name == o.Name && v.Ref == o.Ref && v.HighWater == o.HighWater && slices.EqualFunc(v.Entries, o.Entries, func(a, b mailbox.Entry) bool {
		return a.UID == b.UID && a.ModSeq == b.ModSeq && a.Message == b.Message && a.Date == b.Date && a.Saved == b.Saved && slices.Equal(a.Flags, b.Flags)
	})
}

// Entry returns the entry with a UID.
func (v *View) Entry(uid mailbox.UID) (e mailbox.Entry, ok bool) {
	i, ok := slices.BinarySearchFunc(v.Entries, uid, func(e mailbox.Entry, uid mailbox.UID) int { return int(e.UID) - int(uid) })
	if ok {
		e = v.Entries[i]
	}
	return e, ok
}

// name is what is known of a folder name.
type name struct {
	views      []*View // the last few
	meant      map[number]meaning
	meantAt    map[number]Tick    // when each was last shown
	created    []mailbox.FolderID // the folders that were created under it
	churned    excuse             // a command gave cause for a new UIDVALIDITY
	subscribed register[bool]
}

type number struct {
	validity uint32
	uid      mailbox.UID
}

type meaning struct {
	message mailbox.ID
	date    int64
}

type folder struct {
	born    string
	made    bool // by a client
	churned excuse
	deleted bool // by a client, at any time
	name    register[string]
	told    bool    // by either side to its peer
	served  [2]Tick // when each side last showed it under a mark

	facts    []folderFact // its own
	succeeds []folderFact // of those whose mail it has taken over
}

// Served notes that a visit depended on a folder's view, whether or not it was answered.
func (j *Account) Served(v Visit, id mailbox.FolderID) {
	if v.Marked {
		entry(j.folders, id).served[v.Side] = v.ran
	}
}

// FolderChanged notes that a folder was created under a name, or else renamed or deleted.
func (j *Account) FolderChanged(id mailbox.FolderID, text string, created bool) {
	n, f := entry(j.names, text), entry(j.folders, id)
	if !created {
		j.excuse(&n.churned, &f.churned)
	} else if len(n.created) > 0 {
		j.excuse(&n.churned)
	}
	if created && !slices.Contains(n.created, id) {
		f.born, f.made, n.created = text, true, append(n.created, id)
	}
}

// FolderRemade notes that a new folder comes of a RENAME, which is a cause for a new UIDVALIDITY like any other.
func (j *Account) FolderRemade(id mailbox.FolderID) { j.excuse(&entry(j.folders, id).churned) }

// FolderDeleted notes a client's DELETE.
func (j *Account) FolderDeleted(id mailbox.FolderID) { entry(j.folders, id).deleted = true }

// Renamed notes a client's RENAME. If each side renames a folder that it made, and that neither
// has told the other of, then to the user those are two folders, and they can't have one id.
func (c *Change) Renamed(id mailbox.FolderID, to string) {
	f := entry(c.j.folders, id)
	f.name.set(to, c)
	if f.made && !f.told && slices.ContainsFunc(f.name.writes, func(w write[string]) bool { return w.by.Side != c.Side }) {
		c.j.fail(Changes, Unrenamed, "the folders that each side made and renamed are both %x", id)
	}
}

// ToldFolder notes that a side sends its peer the fact of a folder. It may never arrive.
func (j *Account) ToldFolder(id mailbox.FolderID) { entry(j.folders, id).told = true }

func (f *folder) surelyRenamed() bool {
	return slices.ContainsFunc(f.name.writes, func(w write[string]) bool { return w.by.sure() })
}

// checkRenames checks that each folder that was renamed ends under such a name, unless it was deleted.
func (j *Account) checkRenames(views []*View) {
	for _, id := range slices.Sorted(maps.Keys(j.folders)) {
		f, shown := j.folders[id], ""
		if i := slices.IndexFunc(views, func(v *View) bool { return v.Folder == id }); i >= 0 {
			shown = views[i].Name
		}
		fits := func(name string) bool {
			return shown == name || strings.HasPrefix(shown, name+suffix) || shown == "" && f.deleted
		}
		if f.surelyRenamed() && !slices.ContainsFunc(f.name.allowed(), fits) {
			j.fail(Changes, Unrenamed, "folder %x is called %q, not %q", id, shown, f.name.allowed())
		}
	}
}

const suffix = " (conflict"

// suffixed reports whether a server may give a folder this name by itself, when renames collide.
func suffixed(name string) bool { return strings.Contains(name, suffix) }

// FewLeft is the UIDNEXT above which a folder may run out of UIDs, and so take a new UIDVALIDITY (docs/limits.md, 3).
const FewLeft = mailbox.MaxUID / 2

// history is how many earlier views of a name each new one is compared with.
const history = 24

// Shown checks a view that a client has just been sent.
func (j *Account) Shown(v *View) {
	v.answered = j.clock.Tick()
	j.checkFresh(v)
	n := entry(j.names, v.Name)
	if n.meant == nil {
		n.meant, n.meantAt = map[number]meaning{}, map[number]Tick{}
	}
	if v.Validity == 0 || v.Next > mailbox.MaxUID || v.ModSeq > mailbox.MaxModSeq {
		j.fail(0, Backwards, "out of range: %v", v)
	}
	for _, e := range v.Entries {
		key, now := number{v.Validity, e.UID}, meaning{e.Message, e.Date}
		if was, ok := n.meant[key]; ok && was != now {
			j.failSince(n.meantAt[key], WrongMessage, "%s UID %d was %s, and is %s", v.Name, e.UID, Short(was.message), Short(e.Message))
		}
		n.meant[key], n.meantAt[key] = now, v.ran
		if e.UID >= v.Next || e.ModSeq > v.ModSeq {
			j.failSince(v.ran, Backwards, "an entry lies above the high water: %v", v)
		}
	}
	if v.Next > FewLeft {
		j.FolderRemade(v.Folder)
	}
	j.countUIDs(v)
	for _, earlier := range n.views {
		if earlier.answered < v.asked && !j.apart(v.Visit, earlier.Visit) {
			j.checkFollows(n, earlier, v)
		}
	}
	n.views = append(n.views[max(0, len(n.views)-history):], v)
	if v.Stored {
		for _, c := range j.changes {
			if c.spread == 0 && c.Side == v.Side && c.ran < v.asked && !c.Forwarded {
				c.spread = v.answered
			}
		}
	}
}

// numbered is the UIDs under which a message has been shown, on either side.
type numbered struct {
	numbers []number
	// private is when it was first shown, if its side had not told the peer of it by then.
	private Tick
	slipped bool // the peer has filed its slip, so both sides held it when they parted
}

// SlipFiled notes that a side has taken a delivery from its peer's slip.
func (j *Account) SlipFiled(id mailbox.ID) {
	if m := j.messages[id]; m != nil {
		m.numbered.slipped = true
	}
}

// countUIDs checks that mail which one side showed before it crossed gets one new UID at most, until the sides part again.
// Mail that both sides held when they parted is another matter: each has to show it, under a UID of its own. A filed slip excuses that one UID, and no more.
func (j *Account) countUIDs(v *View) {
	for _, e := range v.Entries {
		m, now := j.messages[e.Message], number{v.Validity, e.UID}
		if m == nil || slices.Contains(m.numbered.numbers, now) {
			continue
		}
		n := &m.numbered
		if n.numbers = append(n.numbers, now); len(n.numbers) == 1 && m.told == [2]Tick{} {
			n.private = v.ran
		}
		most := 2
		if n.slipped { // the peer's own
			most++
		}
		bothTook := slices.ContainsFunc(m.acked, func(c *Change) bool { return c.Side != m.acked[0].Side })
		oneValidity := !slices.ContainsFunc(n.numbers, func(o number) bool { return o.validity != now.validity })
		if len(n.numbers) > most && oneValidity && n.private > max(j.parted[0], j.parted[1], j.diskLost) && !j.repairing && !bothTook && j.Stayed(m.id) {
			j.failSince(n.private, ThirdUID, "%s has had %v in %v", Short(m.id), n.numbers, v)
		}
	}
}

// NameRaised notes that a spare has given a name a new UIDVALIDITY.
func (j *Account) NameRaised(text string) { j.excuse(&entry(j.names, text).churned) }

// ImportForsaken notes that a side serves an account alone during its import, as it has declared its peer gone. A delivery's UID then takes a new UIDVALIDITY.
func (j *Account) ImportForsaken() {
	if len(j.deliveries) > 0 {
		j.NameRaised(mailbox.Inbox)
	}
}

// checkFollows compares a view with one that a client could have cached before it asked.
func (j *Account) checkFollows(n *name, old, v *View) {
	lostDisk := j.repairing || j.diskLost > old.ran
	cause := suffixed(v.Name) || n.churned.covers(old.ran) || entry(j.folders, v.Folder).churned.covers(old.ran) || j.validities.covers(old.ran)
	switch {
	case v.Validity < old.Validity:
		if !cause || !lostDisk || !old.Marked { // else the cause was lost with the disk
			j.failSince(old.ran, Backwards, "%v after %v", v, old)
		}
		return
	case v.Validity > old.Validity:
		if !cause && !(lostDisk && (old.Marked || j.losses > 1) && entry(j.folders, v.Folder).made) { // else a lost disk numbered it too
			j.failSince(old.ran, NewValidity, "%v after %v", v, old)
		}
		return
	case v.Next < old.Next || v.ModSeq < old.ModSeq:
		j.failSince(old.ran, Backwards, "%v after %v", v, old)
	}
	for _, e := range v.Entries {
		was, kept := old.Entry(e.UID)
		if kept {
			if !slices.Equal(e.Flags, was.Flags) && e.ModSeq <= old.ModSeq {
				j.failSince(old.ran, LowModSeq, "UID %d in %v after %v", e.UID, v, old)
			}
			continue
		}
		if e.UID < old.Next && !j.unsettled(e.Message) {
			j.failSince(old.ran, LowNumber, "UID %d in %v after %v", e.UID, v, old)
		}
		// A number that was shown while linked is final, so a break renumbers a message at most once.
		bothAlone := old.Marked && j.split(old.Visit) && entry(j.folders, old.Folder).served[old.Side.Peer()] > min(old.joined[0], old.joined[1])
		if m := j.messages[e.Message]; !bothAlone && !lostDisk && m != nil && !m.mayHide(old.Visit) && j.stayed(m) &&
			slices.ContainsFunc(old.Entries, func(o mailbox.Entry) bool { return o.Message == e.Message }) {
			j.failSince(old.ran, Renumbered, "%s in %v after %v", Short(m.id), v, old)
		}
	}
}

// Stayed reports whether a message has only ever been in one folder, and listed there.
func (j *Account) Stayed(id mailbox.ID) bool {
	m := j.message(id)
	return j.stayed(m) && m.withdrawn == 0 && !m.bodyLost
}

func (j *Account) stayed(m *message) bool {
	return m.round == 0 && m.original == nil && len(m.folder.writes) == 0 && slices.Min(m.folder.initial) == slices.Max(m.folder.initial) && !j.mayMerge(m)
}
