package judge

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

const work, twin, other mailbox.FolderID = 100, 101, 102

var (
	keptID   = mailbox.ID{1}.CopiedTo(work)
	doubleID = mailbox.ID{1}.CopiedTo(twin)
)

// tale has a delivery in twins: a has the copy that is kept, and b the double.
type tale struct{ *Account }

// on returns a change that its side has acknowledged alone.
func (s tale) on(side mailbox.Side) *Change {
	c := s.Change(s.Visit(side, s.clock.Tick()))
	c.Acked(false)
	return c
}

func (s tale) drop(side mailbox.Side) { s.Buried(side, s.clock.Tick(), doubleID, work, nil) }

// ends has one folder show one message, or none.
func (s tale) ends(in mailbox.FolderID, id mailbox.ID, flags ...string) {
	var c Copy
	if in != 0 {
		c.Views = []*View{{Ref: mailbox.Ref{Folder: in}, Entries: []mailbox.Entry{{UID: 1, Message: id, Flags: flags}}}}
	}
	s.Converged(c, c)
}

func TestTheJudgeOnDoublesAndMarks(t *testing.T) {
	const a, b, none = mailbox.A, mailbox.B, Promise("")
	markedAgain := func(s tale) {
		s.drop(b)
		mark := s.on(a)
		mark.Flagged(keptID, mailbox.Deleted, true)
		s.Told(a, keptID)
		mark.Acked(true)
		s.on(b).Moved(keptID, other)
		s.on(a).Flagged(keptID, mailbox.Deleted, false)
		s.on(a).Flagged(keptID, mailbox.Deleted, true)
	}
	lostDeletion := func(s tale, told bool) {
		s.drop(b)
		if s.on(a).Deleted(keptID, work); told {
			s.ToldGone(keptID)
		}
		s.DiskLost(a, 0, func(mailbox.ID) bool { return true })
	}
	// Bug E16.
	markedRescue := func(s tale, diskTurnsUp bool) {
		s.on(b).Moved(doubleID, other)
		copied := s.clock.Tick()
		s.drop(a)
		s.on(a).Deleted(keptID, work)
		s.DiskLost(b, 0, func(mailbox.ID) bool { return true })
		s.on(a).Flagged(doubleID.Rescued(), mailbox.Deleted, true)
		if diskTurnsUp {
			s.HandedOver(b, copied)
		}
		s.ends(other, doubleID.Rescued())
	}
	deleted := func(s tale) { s.on(a).Deleted(keptID, work) }
	waived := func(s tale) { s.Waive(Changes) }
	stays := func(steps ...func(tale)) func(tale) {
		return func(s tale) {
			s.drop(b)
			for _, step := range steps {
				step(s)
			}
			s.ends(work, keptID)
		}
	}
	for name, c := range map[string]struct {
		broken Promise
		story  func(tale)
	}{
		"a double is dropped": {none, func(s tale) { s.drop(a); s.ends(work, keptID) }},
		"it just vanishes":    {Lost, func(s tale) { s.ends(work, keptID) }},
		"the other copy is deleted afterwards": {none, func(s tale) {
			s.drop(a)
			s.on(a).Deleted(keptID, work)
			s.ends(0, keptID)
		}},
		"it comes back when the peer, which knew of the drop, deletes the other": {Undeleted, func(s tale) {
			s.drop(a)
			s.messages[doubleID].drops[0].spread = s.clock.Tick()
			s.on(b).Deleted(keptID, work)
			s.message(doubleID.Rescued())
		}},
		"it comes back when the disk that dropped it and deleted the other is lost": {Undeleted, func(s tale) {
			s.drop(a)
			s.on(a).Deleted(keptID, work)
			s.DiskLost(a, 0, func(mailbox.ID) bool { return true })
			s.message(doubleID.Rescued())
		}},
		"it had been deleted before": {Lost, func(s tale) {
			s.on(a).Deleted(keptID, work)
			s.drop(a)
			s.ends(0, keptID)
		}},
		"it is deleted on a side that shows both": {Lost, func(s tale) {
			s.drop(a)
			began := s.clock.Tick()
			s.on(b).Deleted(keptID, work)
			s.Buried(b, began, keptID, work, func(mailbox.ID) bool { return true })
			s.ends(0, keptID)
		}},
		"a double leaves its flag": {none, func(s tale) {
			s.on(b).Flagged(doubleID, mailbox.Seen, true)
			s.drop(b)
			s.ends(work, keptID, mailbox.Seen)
		}},
		"it leaves one that it no longer had": {Unmerged, func(s tale) {
			s.on(b).Flagged(doubleID, mailbox.Seen, true)
			s.on(b).Flagged(doubleID, mailbox.Seen, false)
			s.drop(b)
			s.ends(work, keptID, mailbox.Seen)
		}},
		"its flag undoes a later change": {Unmerged, func(s tale) {
			s.on(b).Flagged(doubleID, mailbox.Seen, true)
			s.drop(b)
			s.on(b).Flagged(keptID, mailbox.Seen, false)
			s.ends(work, keptID, mailbox.Seen)
		}},
		"a moved double is rescued": {none, func(s tale) {
			s.on(b).Moved(doubleID, other)
			s.drop(a)
			s.on(a).Deleted(keptID, work)
			s.message(doubleID.Rescued())
			s.ends(other, doubleID.Rescued())
		}},
		"a late disk's move takes the mark from its rescued copy": {none, func(s tale) { markedRescue(s, true) }},
		"the mark goes, and no disk has turned up":                {Unmerged, func(s tale) { markedRescue(s, false) }},
		"it is not": {Lost, func(s tale) {
			s.on(b).Moved(doubleID, other)
			s.drop(a)
			s.ends(work, keptID)
		}},
		"a deletion is lost with its disk, and the mail stays":  {none, func(s tale) { lostDeletion(s, false); s.ends(work, keptID) }},
		"the mail is gone all the same":                         {Lost, func(s tale) { lostDeletion(s, false); s.ends(0, keptID) }},
		"its tombstone may have crossed":                        {none, func(s tale) { lostDeletion(s, true); s.ends(0, keptID) }},
		"a removal that was taken back leaves the mover's mark": {none, func(s tale) { markedAgain(s); s.ends(other, keptID, mailbox.Deleted) }},
		"a waiver covers a deletion until the pair is whole":    {none, stays(waived, deleted, tale.Repaired)},
		"it covers no later one":                                {Undeleted, stays(waived, tale.Repaired, deleted)},
		"the next waiver does":                                  {none, stays(waived, tale.Repaired, deleted, waived)},
		"it goes along all the same":                            {Unmerged, func(s tale) { markedAgain(s); s.ends(other, keptID) }},
	} {
		var broken []Promise
		s := tale{New(new(Clock), func(p Promise, _ string) { broken = append(broken, p) })}
		s.FolderChanged(work, "Work", true)
		s.FolderChanged(twin, "Work", true)
		s.FolderChanged(other, "Play", true)
		s.on(a).Created(keptID, mailbox.ContentID{}, work, nil)
		s.on(b).Created(doubleID, mailbox.ContentID{}, twin, nil)
		c.story(s)
		if broken = slices.Compact(broken); len(broken) > 1 || append(broken, none)[0] != c.broken {
			t.Errorf("%s: the judge found %q, want %q", name, broken, c.broken)
		}
	}
}
