package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Append is messages of one folder in a backup, for a server to add as new ones, in order.
type Append struct {
	Account string
	Entries []mailbox.Entry
	// The server chooses the folder from these three. Into is the one that the operator has named, or "".
	Batch merge.RestoreBatch
	Was   merge.Provenance
	Into  string
	// Folder is the one that the caller expects. A server of 1.3.0 goes by that alone.
	Folder string
	// The server adds none if the account has a message with one of the bodies in Absent. Nor does it if another
	// restore has brought one of the other bodies. The messages whose UIDLs are in Except don't count.
	Absent []mailbox.ContentID
	Except []string
}

// Append returns the name of the folder that has the last of them. fill writes their bytes.
func (c Client) Append(ctx context.Context, request Append, fill func(*Writer) error) (folder string, err error) {
	err = c.Call(ctx, "append", func(w *Writer) error {
		if err := w.Record(request); err != nil {
			return err
		}
		return fill(w)
	}, func(r Reader) error { return r.Read(&folder, nil) })
	return cmp.Or(folder, request.Folder), err
}

// appender adds one batch to an account at a time, so that of two restores only one finds a message absent.
type appender struct {
	mail
	busy sync.Map // by account
}

var errComeBack = errors.New("some of that mail is coming back already, as if another restore were running")

func (s *appender) append(ctx context.Context, r Reader, w *Writer) error {
	access.Describe(ctx, "restore")
	var request Append
	var bodies Bodies
	defer bodies.Release()
	if err := s.receive(ctx, r, &bodies, &request, &request.Account); err != nil {
		return err
	}
	if len(request.Entries) == 0 { // the run begins
		return s.replica.Change(ctx, request.Account, func(a replica.Editor) error {
			a.Returner(s.knows()).Begin(request.Batch)
			return nil
		})
	}
	access.Note(ctx, "folder", request.Folder)
	access.Note(ctx, "messages", len(request.Entries))
	if _, busy := s.busy.LoadOrStore(request.Account, true); busy {
		return errComeBack
	}
	defer s.busy.Delete(request.Account)
	var returned []mailbox.ContentID
	for _, e := range request.Entries {
		returned = append(returned, e.Content)
	}
	if uses, err := s.replica.UsesAny(ctx, request.Account, request.Absent, returned, request.Except); uses || err != nil {
		return cmp.Or(err, errComeBack)
	}
	if request.Batch.Folder == "" { // a command of 1.3.0 doesn't say who could read that mail
		request.Into = request.Folder
	}
	folder, err := s.appendInParts(ctx, request, &bodies)
	if err != nil || request.Batch.Folder == "" {
		return err
	}
	return w.Record(folder)
}

// appendInParts makes one change of many messages, as each change waits for both disks. Only keywords make their records large.
func (s *appender) appendInParts(ctx context.Context, request Append, bodies *Bodies) (folder string, _ error) {
	var pins []*body.Pin
	var keywords int64
	for i, e := range request.Entries {
		pin, err := bodies.Body(e.Content)
		if err != nil {
			return "", err
		}
		pins, request.Entries[i].Size = append(pins, pin), pin.Size()
		if keywords += mailbox.KeywordBytes(e.Flags...); keywords < mailbox.MaxKeywordBytes && i < len(request.Entries)-1 {
			continue
		}
		batch, part, knows := request.Batch, request.Entries[i+1-len(pins):i+1], s.knows()
		batch.Left += len(request.Entries) - 1 - i
		err = s.replica.Change(ctx, request.Account, func(a replica.Editor) (err error) {
			if folder, err = a.Returner(knows).Restore(batch, request.Was, request.Into, part); err != nil {
				return fmt.Errorf("creating its folder: %w", err)
			}
			return nil
		}, pins...)
		if err != nil {
			return "", err
		}
		pins, keywords = nil, 0
	}
	return folder, nil
}
