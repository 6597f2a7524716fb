package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Joining is a join that is under way. No client may see the views meanwhile. But the link may end, so after each
// step they are as ApplyPart leaves them: fit to serve alone, and to be joined again.
type Joining struct {
	report    *Views // nil once it is absorbed
	stretches []stretch
	size      int  // of each
	renumbers bool // some numbers may be withdrawn, so the join lasts until they are replaced
	// Numbered is how much of the log it has turned into views.
	Numbered uint64
}

// rule joins a stretch; see join.go.
type rule func(f *ledger.Folder, own, peer mailbox.Delta)

// stretch is a few neighbouring UIDs of a folder, as they were when the join began.
type stretch struct {
	folder   mailbox.FolderID
	rule     rule
	changed  []mailbox.UID // our entries beyond the agreed point
	vanished []mailbox.Vanished
	peer     mailbox.Delta
}

const stretchSize = 64

// BeginJoin starts to make one view of ours and the follower's report, on the leader. All the follower's facts must be here.
func (a *Account) BeginJoin(report *Views, room int) *Joining {
	a.Stance = Joined
	a.raiseCounters(report)
	j := &Joining{report: report, size: min(room, stretchSize)}
	for i := range report.Folders {
		a.joinFolder(j, &report.Folders[i])
	}
	return j
}

// plan has each rule in turn go through a folder: through the UIDs that the peer speaks of and, if withdraws, through ours too.
func (a *Account) plan(j *Joining, f *ledger.Folder, peer mailbox.Delta, withdraws bool, rules ...rule) {
	if !withdraws && len(peer.Entries)+len(peer.Vanished) == 0 {
		return
	}
	var changed []mailbox.UID
	own, unread := a.Ledger.SinceAtMost(f, f.Agreed.ModSeq, 0)
	if j.renumbers = j.renumbers || withdraws; withdraws {
		changed = entryUIDs(own.Entries)
		if unread != nil {
			for _, uid := range unread.ToArray() {
				changed = append(changed, mailbox.UID(uid))
			}
		}
	}
	all := slices.Concat(changed, uidsOf(own.Vanished), entryUIDs(peer.Entries), uidsOf(peer.Vanished))
	slices.Sort(all)
	var stretches []stretch
	for uids := range slices.Chunk(slices.Compact(all), j.size) {
		last := uids[len(uids)-1]
		stretches = append(stretches, stretch{
			folder:   f.ID(),
			changed:  cut(&changed, func(uid mailbox.UID) bool { return uid > last }),
			vanished: cut(&own.Vanished, func(v mailbox.Vanished) bool { return v.UID > last }),
			peer: mailbox.Delta{
				Entries:  cut(&peer.Entries, func(e mailbox.Entry) bool { return e.UID > last }),
				Vanished: cut(&peer.Vanished, func(v mailbox.Vanished) bool { return v.UID > last }),
			},
		})
	}
	for _, rule := range rules {
		for _, s := range stretches {
			s.rule = rule
			j.stretches = append(j.stretches, s)
		}
	}
}

// cut takes from a list all that comes before the first to pass a test.
func cut[T any](list *[]T, beyond func(T) bool) (head []T) {
	n := slices.IndexFunc(*list, beyond)
	if n < 0 {
		n = len(*list)
	}
	head, *list = (*list)[:n:n], (*list)[n:]
	return head
}

func entryUIDs(entries []mailbox.Entry) []mailbox.UID {
	uids := make([]mailbox.UID, len(entries))
	for i, e := range entries {
		uids[i] = e.UID
	}
	return uids
}

// Join goes on through about room entries, and reports whether the join is then over.
func (a *Account) Join(j *Joining, room int) (done bool) {
	a.Stance = Joined
	for left := room; len(j.stretches) > 0; j.stretches = j.stretches[1:] {
		if left <= 0 {
			return false
		}
		s := &j.stretches[0]
		f := a.Ledger.Folder(s.folder)
		own := mailbox.Delta{Entries: a.Ledger.Find(f, s.changed), Vanished: s.vanished}
		if len(own.Entries) < len(s.changed) {
			f.ForgetRecent() // if one is damaged, the verdict must lack it too, so that the digests differ
		}
		due := slices.Concat(s.peer.Entries, own.Entries, a.Ledger.Find(f, uidsOf(s.peer.Vanished)))
		s.rule(f, own, s.peer)
		a.recheck(f, messagesOf(due))
		for i := range due {
			left -= due[i].Weight()
		}
		left -= 1 + len(s.vanished) + len(s.peer.Vanished)
	}
	if j.report != nil {
		a.absorb(j.report)
		a.publishTree()
		j.report = nil
	}
	if done = !j.renumbers; !done {
		j.Numbered, done = a.Number(j.Numbered, room)
	}
	return done
}
