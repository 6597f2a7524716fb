package transfer

import (
	"cmp"
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Ruling is what becomes of an account's quarantined mail.
type Ruling string

// The rulings.
const (
	Leave   Ruling = "leave"
	Release Ruling = "release"
	Discard Ruling = "discard"
)

// Quarantined is one such message.
type Quarantined struct {
	Folder     string // where it was, or has been released to
	Date, Size int64
}

type quarantineRequest struct {
	Account, Into string
	Ruling        Ruling
}

// Quarantine returns an account's quarantined mail, and rules on it. into names a folder for what is released, unless that is to go where it was.
func (c Client) Quarantine(ctx context.Context, account string, ruling Ruling, into string) (listed []Quarantined, err error) {
	err = c.Ask(ctx, "quarantine", quarantineRequest{account, into, ruling}, &listed)
	return listed, err
}

func (s mail) quarantine(ctx context.Context, r Reader, w *Writer) error {
	var request quarantineRequest
	if err := r.Read(&request, nil); err != nil {
		return err
	}
	access.Note(ctx, "account", request.Account)
	access.Note(ctx, "ruling", request.Ruling)
	err := s.check(request.Account)
	look := s.replica.Look
	if err != nil { // it may have been removed, and status names it all the same
		if !slices.Contains(s.replica.Status().Quarantines, request.Account) {
			return err
		}
		look = func(_ context.Context, key string, read func(replica.Reader)) error {
			return s.replica.Consult(key, read)
		}
	}
	var listed []Quarantined
	list := func(a replica.Reader) []merge.Handed {
		all := a.Quarantined()
		listed = make([]Quarantined, len(all))
		for i, h := range all {
			listed[i] = Quarantined{cmp.Or(a.FolderName(h.To), mailbox.Inbox), h.Date, h.Size}
		}
		return all
	}
	switch request.Ruling {
	case Release:
		knows := s.knows()
		err = s.replica.Amend(ctx, request.Account, func(a replica.Editor) error {
			folders, err := a.Returner(knows).Release(list(a), request.Into)
			for i, name := range folders {
				listed[i].Folder = name
			}
			return err
		})
	case Discard:
		if err := s.replica.StandIn().Allows(lodging.Destroy); err != nil {
			return err
		}
		err = s.replica.Amend(ctx, request.Account, func(a replica.Editor) error { return a.DiscardQuarantined(list(a)) })
	default:
		err = look(ctx, request.Account, func(a replica.Reader) { list(a) })
	}
	if err != nil {
		return err
	}
	return w.Record(listed)
}
