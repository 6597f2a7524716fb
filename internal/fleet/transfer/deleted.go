package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// packDeleted adds the deleted mail that either side keeps to a parcel, in folders that the account doesn't have, and its bodies to ids.
func (s mail) packDeleted(ctx context.Context, account string, p *merge.Parcel, ids []mailbox.ContentID) ([]mailbox.ContentID, error) {
	access.Note(ctx, "deleted", true)
	wasLinked := s.replica.Status().Linked
	deleted, err := s.bins.ReadAll(ctx, account)
	if errors.Is(err, replica.ErrApart) {
		p.OneSided = p.OneSided || wasLinked || s.isCutOff()
	} else if err != nil {
		return nil, err
	}
	top := "Deleted mail"
	for slices.ContainsFunc(p.Folders, func(f merge.Packed) bool { return strings.HasPrefix(f.Name, top) }) {
		top += "_"
	}
	folders := map[string][]mailbox.Entry{}
	for _, m := range deleted {
		e := m.Entry()
		e.UID = mailbox.UID(len(folders[m.Folder]) + 1)
		folders[m.Folder] = append(folders[m.Folder], e)
	}
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		f := merge.Packed{Messages: uint32(len(folders[name]))}
		f.Name, f.Entries = top+mailbox.Separator+name, folders[name]
		f.Validity, f.Next = 1, mailbox.UID(f.Messages+1)
		p.Folders = append(p.Folders, f)
		for _, e := range f.Entries {
			ids = append(ids, e.Content)
		}
	}
	return ids, nil
}

type holdRequest struct {
	Account string
	Held    bool
	// Remains is for what a pair has of an account that it doesn't own.
	Remains bool
	// ForPair asks for an answer that holds for the peer too.
	ForPair bool
}

// Held reports whether a server knows an account to be under a legal hold.
func (c Client) Held(ctx context.Context, account string) (held bool, err error) {
	err = c.Ask(ctx, "held", holdRequest{Account: account}, &held)
	return held, err
}

// HeldOnEitherSide is Held, but fails unless the server can speak for its peer too.
func (c Client) HeldOnEitherSide(ctx context.Context, account string) (held bool, err error) {
	err = c.Ask(ctx, "held", holdRequest{Account: account, ForPair: true}, &held)
	return held, err
}

func (s mail) held(ctx context.Context, r Reader, w *Writer) error {
	var request holdRequest
	if err := r.Read(&request, nil); err != nil {
		return err
	}
	access.Note(ctx, "account", request.Account)
	held, err := s.bins.Held(request.Account)
	if request.ForPair {
		held, err = s.replica.HeldOnEitherSide(ctx, request.Account)
	}
	if err != nil {
		return err
	}
	return w.Record(held)
}

// ErrOwnersHold refuses to take an account itself for what another pair has left of it.
var ErrOwnersHold = errors.New("that pair owns the account, and --pair releases only another pair's copy, so the hold stays")

// SetHold begins or lifts an account's legal hold. The account may have been removed.
func (c Client) SetHold(ctx context.Context, account string, held, remains bool) error {
	return c.Ask(ctx, "hold", holdRequest{Account: account, Held: held, Remains: remains}, nil)
}

func (s mail) setHold(ctx context.Context, r Reader, _ *Writer) error {
	var request holdRequest
	if err := r.Read(&request, nil); err != nil {
		return err
	}
	access.Describe(ctx, "legal hold")
	access.Note(ctx, "account", request.Account)
	access.Note(ctx, "held", request.Held)
	unknown := s.check(request.Account)
	set := func(a replica.Editor) error {
		if unknown != nil && !a.Overview().Held && !a.HasMail() {
			return unknown
		}
		if request.Remains && s.replica.Owns(request.Account) {
			return ErrOwnersHold
		}
		a.SetLegalHold(request.Held)
		return nil
	}
	var err error
	if unknown != nil || request.Remains {
		err = s.replica.ChangeUngated(ctx, request.Account, set)
	} else {
		err = s.replica.Change(ctx, request.Account, set)
	}
	if err == nil && request.Held {
		if err := s.bins.ListHolds(); err != nil {
			return fmt.Errorf("the hold is set, but a restore could lift it, as it can't be listed beside the witness: %w; put that right, and run this again", err)
		}
	}
	if err == nil && !s.replica.Status().Linked {
		return errors.New("this side has made the change, but its peer is away: run this again once `twinbox status` says OK")
	}
	return err
}
