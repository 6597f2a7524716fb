package manage

import (
	"context"
	"errors"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// A user may move mail from a folder that a command has yet to read to one that it has passed. Such mail has a new UID there.
// So the command goes on with the new UIDs of all its folders, until a round finds that there is nothing to do with them, and that none has left again.

// mostRounds ends the chase of a client that never rests.
const mostRounds = 10

var errRestless = errors.New("its mail is being moved all the time, so some that meets the conditions may have been missed: run the command again, or lock the account first")

// A sweep visits each message of some folders, wherever among them it is moved meanwhile.
type sweep struct {
	account   backend.Account
	inquiries []backend.Inquiry // it skips what any of them rules out
	// visit reports whether it has tried to change any of a batch, which its user may have moved just before.
	visit func(folder string, _ backend.Ref, _ []mailbox.Entry) (matched bool, _ error)

	began     int64
	reached   map[backend.Ref]mailbox.UID // the first that each folder had yet to issue
	failed    map[mailbox.FolderID]bool
	again     bool // the first round is over
	unsettled bool // by this round
}

// run tells fail of a folder's trouble, and goes on with the next. list returns the folders as they are by then.
func (s *sweep) run(ctx context.Context, folders []backend.Folder, list func() ([]backend.Folder, error), fail func(folder string, _ error)) (err error) {
	s.began, s.reached, s.failed = time.Now().Unix(), map[backend.Ref]mailbox.UID{}, map[mailbox.FolderID]bool{}
	for range mostRounds {
		s.unsettled = !s.again
		for _, f := range folders {
			switch err := s.folder(ctx, f); {
			case ctx.Err() != nil:
				return ctx.Err()
			case errors.Is(err, mailbox.ErrNoFolder) && s.again: // the next list has its new name
				s.unsettled = true
			case err != nil:
				s.failed[f.ID] = true
				fail(f.Name, err)
			}
		}
		if !s.unsettled {
			return nil
		}
		if folders, err = list(); err != nil {
			return err
		}
		s.again = true
	}
	return errRestless
}

func (s *sweep) folder(ctx context.Context, f backend.Folder) error {
	if s.failed[f.ID] {
		return nil
	}
	if s.again { // which spares reading the UIDs of a folder that is as it was
		if status, err := s.account.Status(ctx, f.Name); err != nil || status.Next <= s.reached[status.Ref] {
			return err
		}
	}
	status, index, err := s.account.Select(ctx, f.Name)
	if err != nil {
		return err
	}
	from := max(s.reached[status.Ref], 1)
	s.reached[status.Ref] = status.Next
	index.All.RemoveRange(0, uint64(from))
	s.unsettled = s.unsettled || index.All.GetCardinality() < uint64(status.Next-from)
	for _, q := range s.inquiries {
		index.All.AndNot(s.account.RuledOut(ctx, status.Ref, q))
	}
	unread := int(index.All.GetCardinality())
	err = eachBatch(ctx, s.account, status.Ref, index, func(entries []mailbox.Entry) error {
		unread -= len(entries)
		if s.again {
			entries = slices.DeleteFunc(entries, s.isNewMail)
		}
		matched, err := s.visit(f.Name, status.Ref, entries)
		s.unsettled = s.unsettled || matched
		return err
	})
	s.unsettled = s.unsettled || unread > 0
	return err
}

// isNewMail reports whether a message has been received since the command began. A busy folder gets such mail in every round.
func (s *sweep) isNewMail(e mailbox.Entry) bool {
	return e.Date > s.began && e.Date <= time.Now().Unix()+1
}

// batchSize bounds one change, which all accounts' mail waits behind.
const batchSize = 256

// eachBatch visits those of an index's messages that the folder still has, in order of UID, until visit fails.
func eachBatch(ctx context.Context, account backend.Account, ref backend.Ref, index backend.Index, visit func([]mailbox.Entry) error) (err error) {
	for all := index.All.Iterator(); all.HasNext() && err == nil; {
		var uids []mailbox.UID
		for all.HasNext() && len(uids) < batchSize {
			uids = append(uids, mailbox.UID(all.Next()))
		}
		var entries []mailbox.Entry
		if entries, err = account.Entries(ctx, ref, uids); err == nil {
			err = errors.Join(visit(entries), ctx.Err())
		}
	}
	return err
}
