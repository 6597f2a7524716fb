package move

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/storage/body"
)

// deletedPerCall is large, as the new pair reads all that it has of the account's deleted mail at each call.
const deletedPerCall = 16 << 10

// passDeleted ends a pass. It sends the deleted mail that either of our sides has, and that no earlier pass has sent.
func (t trip) passDeleted(ctx context.Context, outlines []*merge.Parcel) error {
	held, err := t.Replica.Bins().Held(t.Key())
	if err != nil {
		return err
	}
	deleted, err := t.deleted.Read(ctx)
	if err != nil {
		return err
	}
	if !outlines[0].KnowsBins || !outlines[1].KnowsBins {
		if held || len(deleted) > 0 {
			return errors.New("the account has deleted mail or a legal hold, and a side of the new pair runs a release that keeps neither: upgrade it")
		}
		return nil
	}
	for some := range slices.Chunk(deleted, deletedPerCall) {
		if err := t.sendDeleted(ctx, some, held); err != nil {
			return err
		}
	}
	return nil
}

func (t trip) sendDeleted(ctx context.Context, deleted []ledger.Binned, held bool) error {
	pins, err := t.Replica.Bins().Pin(ctx, deleted)
	if err != nil {
		return err
	}
	defer body.ReleaseAll(pins)
	var readable []ledger.Binned
	for i, pin := range pins {
		if pin != nil {
			readable = append(readable, deleted[i])
		}
	}
	if len(readable) < len(deleted) && (held || !t.Replica.Status().Linked) {
		return errors.New("some of the account's deleted mail can't be read: see `twinbox status` and `twinbox loss`")
	}
	return t.to[0].Call(ctx, "move/deleted", func(w *transfer.Writer) error {
		err := errors.Join(w.Record(callFor(t.Account)), w.Annex(readable))
		sent := map[mailbox.ContentID]bool{}
		for _, m := range readable {
			if err == nil && !sent[m.Content] {
				sent[m.Content], err = true, transfer.SendBody(ctx, t.Replica, w, m.Content, m.Size)
			}
		}
		return err
	}, func(r transfer.Reader) error { return r.Read(nil, nil) })
}

func (s *Server) serveDeleted(ctx context.Context, r transfer.Reader, _ *transfer.Writer) error {
	var c call
	var deleted []ledger.Binned
	var bodies transfer.Bodies
	defer bodies.Release()
	admit := s.admit(ctx, &c)
	if err := bodies.Receive(ctx, s.Replica, r.Checked(admit).WithAnnex(&deleted), &c); err != nil {
		return err
	}
	if err := admit(); err != nil { // the move may have ended while the bodies came
		return err
	}
	if record, _ := s.Share.WithKey(c.Account); record.Pair == s.Pair {
		return errNoMove
	}
	return s.Replica.Bins().Adopt(ctx, c.Account, deleted)
}
