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

// maxUnreadable is after how many the source must show that it can read any. One that can't, as for want of a key, would have all its mail renumbered.
const maxUnreadable = 100

// unlisted is errChanged for messages that the source counts, and doesn't name. If two tries find the same, the folder goes on without them.
type unlisted struct {
	count int
	uids  client.Set // that they can have
}

func (u unlisted) Error() string {
	return fmt.Sprintf("the source counts %s that it doesn't list", amount.Count(u.count, "message"))
}

func (u unlisted) Unwrap() error { return errChanged }

func (u unlisted) isLike(other unlisted) bool {
	return u.count == other.count && slices.Equal(u.uids, other.uids)
}

// persist imports a folder, and tries again while the source changes, or shows more messages to be unreadable.
// It returns what the pair has, or nil if it can't tell.
func (j *job) persist(ctx context.Context, f folder, have *merge.Parcel) (*merge.Parcel, error) {
	var reason error // the latest for which a message was left out
	failure := j.folder(ctx, f, have)
	for try := 1; errors.Is(failure, errChanged) || errors.Is(failure, merge.ErrDiverged); try++ {
		errors.As(failure, &f.unlisted)
		if why := j.leaveOut(&f, failure); why != nil {
			reason, try = why, 0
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
	if failure != nil {
		return have, failure
	}
	if len(f.unreadable) > 0 {
		failure = fmt.Errorf("passed over %s that the source can't read (UID %s): %w; repair or delete that mail there, and run again",
			amount.Count(len(f.unreadable), "message"), spell(setOf(f.unreadable)), reason)
	}
	if f.unlisted.count > 0 {
		failure = errors.Join(failure, fmt.Errorf("%w, so the rest has come, but nothing was deleted here; repair the folder there, and run again", f.unlisted))
	}
	return have, failure
}

// leaveOut notes which of the messages that a try has lacked are unreadable. It returns why the last is, or nil if none is.
func (j *job) leaveOut(f *folder, failure error) (reason error) {
	for {
		w, known := errors.AsType[*withheld](failure)
		if !known {
			return reason
		}
		uid := w.entries[0].UID
		at, noted := slices.BinarySearch(f.unreadable, uid)
		if noted || j.readsNone(*f) {
			return reason
		}
		why := j.readAlone(*f, uid)
		if why == nil {
			return reason
		}
		reason, f.unreadable = why, slices.Insert(f.unreadable, at, uid)
		failure = w.again(w.entries[1:])
	}
}

// readsNone tries a sample of the folder's other messages, at each maxUnreadable.
func (j *job) readsNone(f folder) bool {
	const sample = 20
	if len(f.unreadable) == 0 || len(f.unreadable)%maxUnreadable != 0 {
		return false
	}
	l := listing{job: j, folder: f, numbered: map[uint32]mailbox.UID{}}
	_ = j.source.fetch(listUIDs, l.take) // any that it lists will do
	others := slices.Concat(l.mentioned, l.entries)
	for i := len(others) - 1; i >= 0; i -= len(others)/sample + 1 {
		if j.identify(others[i:i+1]) == nil && others[i].Size > int64(len("NIL")) {
			return false
		}
	}
	return true
}

// readAlone returns why a message can't be had, if the source lists it and answers otherwise. So a bad connection leaves nothing out.
func (j *job) readAlone(f folder, uid mailbox.UID) error {
	if !j.lists(f, uid) {
		return nil
	}
	alone := []mailbox.Entry{{UID: uid}}
	why := j.measure(alone)
	if why == nil {
		why = j.identify(alone)
	}
	if why == nil || !j.lists(f, uid) {
		return nil
	}
	if w, ok := errors.AsType[*withheld](why); ok && w.why != nil {
		return w.why
	}
	return why
}

func (j *job) lists(f folder, uid mailbox.UID) (listed bool) {
	_, err := j.source.examine(f.there)
	if err == nil {
		err = j.source.fetch(fmt.Sprintf("UID FETCH %d (UID)", uid), func(r client.Response) error {
			listed = listed || uidIn(r) == uid
			return nil
		})
	}
	return listed && err == nil
}
