package imapimport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/client"
)

// A message that the source lists but can't read is left out, and the folder goes on as if the source didn't have it.
// The pair remembers its UID, or a later run could take it for one that was deleted here. Each run asks for it again, and fails
// until it comes or the source no longer lists it. If it comes late it gets a new UID, as clients may have seen higher ones.

// maxUnreadable is how many a folder may have before the whole source is taken to be at fault.
const maxUnreadable = 100

// persist imports a folder, and tries again while the source changes, or shows another message to be unreadable.
// It returns what the pair has, or nil if it can't tell.
func (j *job) persist(ctx context.Context, f folder, have *merge.Parcel) (*merge.Parcel, error) {
	var reason error // the latest for which a message was left out
	leaveOut := func(uid mailbox.UID) bool {
		if uid == 0 || slices.Contains(f.unreadable, uid) || len(f.unreadable) == maxUnreadable {
			return false
		}
		why := j.readAlone(f, uid)
		if why != nil {
			reason, f.unreadable = why, append(f.unreadable, uid)
			slices.Sort(f.unreadable)
		}
		return why != nil
	}
	for _, uid := range skippedIn(find(have, f.here).last) {
		leaveOut(uid)
	}
	failure := j.folder(ctx, f, have)
	for try := 1; errors.Is(failure, errChanged) || errors.Is(failure, merge.ErrDiverged); try++ {
		w, _ := errors.AsType[withheld](failure)
		if w.isNew(find(have, f.here).last) && leaveOut(w.uid) {
			try = 0
		}
		if try == tries || j.source.revive() != nil {
			break
		}
		var err error
		if have, err = j.have(ctx); err != nil {
			return nil, err
		}
		failure = j.noteInUse(ctx, have)
		if failure == nil {
			failure = j.folder(ctx, f, have)
		}
	}
	if failure == nil && len(f.unreadable) > 0 {
		failure = fmt.Errorf("left out %s that the source can't read (UID %s): %w; repair or delete that mail there, and run again",
			amount.Count(len(f.unreadable), "message"), uidList(f.unreadable), reason)
	}
	return have, failure
}

// isNew reports whether no run can have brought the message. One that is here must never be left out, as it would pass for deleted.
func (w withheld) isNew(last mailbox.Arrival) bool {
	return last.Validity == 0 || w.uid >= last.Next || slices.Contains(skippedIn(last), w.uid)
}

func skippedIn(last mailbox.Arrival) (uids []mailbox.UID) {
	set, _ := client.ParseSet(last.Skipped) // "" is no set
	for _, r := range set {
		for uid := uint64(r.First); uid <= uint64(r.Last); uid++ {
			uids = append(uids, mailbox.UID(uid))
		}
	}
	return uids
}

// readAlone returns why a message can't be had, if the source lists it and answers otherwise. So a bad connection leaves nothing out.
func (j *job) readAlone(f folder, uid mailbox.UID) error {
	if !j.lists(f, uid) {
		return nil
	}
	alone := []mailbox.Entry{{UID: uid}}
	why := j.source.fetch(fmt.Sprintf("UID FETCH %d %s", uid, description), func(r client.Response) error {
		alone[0].Size = max(alone[0].Size, sizeIn(r))
		return nil
	})
	if why == nil {
		why = j.identify(alone)
	}
	if why == nil || !j.lists(f, uid) {
		return nil
	}
	if w, ok := errors.AsType[withheld](why); ok && w.why != nil {
		return w.why
	}
	return why
}

func (j *job) lists(f folder, uid mailbox.UID) (listed bool) {
	_, err := j.source.examine(f.there)
	if err == nil {
		err = j.source.fetch(fmt.Sprintf("UID FETCH %d (UID)", uid), func(r client.Response) error {
			listed = listed || mailbox.UID(r.Message().UID) == uid
			return nil
		})
	}
	return listed && err == nil
}

// gaps is what a folder's import does apart from the order of UIDs.
type gaps struct {
	unreadable []mailbox.UID
	late       []mailbox.Entry // an earlier run has left them out, and they can now be read
}

// takeLate moves those out of the source's messages.
func (g *gaps) takeLate(theirs []mailbox.Entry, last mailbox.Arrival) []mailbox.Entry {
	for _, uid := range skippedIn(last) {
		if e := entryAt(theirs, uid); e != nil {
			g.late = append(g.late, *e)
		}
	}
	return slices.DeleteFunc(theirs, func(e mailbox.Entry) bool { return entryAt(g.late, e.UID) != nil })
}

// tell adds them to a batch. The late ones come with the last, so that all others keep their UIDs.
func (g *gaps) tell(in *merge.Import, isLast bool) {
	skipped := slices.DeleteFunc(slices.Clone(g.unreadable), func(uid mailbox.UID) bool { return uid >= in.Through })
	for _, e := range g.late {
		if isLast {
			in.Late, in.Census = append(in.Late, e), counting(in.Census, e)
		} else {
			skipped = append(skipped, e.UID)
		}
	}
	slices.Sort(skipped)
	in.Skipped = uidList(skipped)
}

// counting returns a census with one more message.
func counting(c mailbox.Census, e mailbox.Entry) mailbox.Census {
	c.Count, c.Newest = c.Count+1, max(c.Newest, e.Date)
	if e.UID > c.Last {
		c.Last, c.LastDate = e.UID, e.Date
	}
	return c
}
