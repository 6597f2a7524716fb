package mail_test

import (
	"log/slog"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/ops/junk"
)

// Bug PC1. A change has been committed by the time that its watcher hears of it.
func TestAMoveToJunkIsNotedOnceAndBeforeItIsCommitted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		ann := auth.Account{Name: "ann"}
		r.Must(rig.Deliver(r.T.Context(), r.Sides[a].Node, ann.Key(), "Subject: pills\r\n\r\n"))
		hook := junk.New(junk.Options{SpamURL: "never called", Dir: dir, Log: slog.New(slog.DiscardHandler)})
		notes := func() int { return len(must.Get(os.ReadDir(dir))(r.T)) }
		changes := 0
		watcher := func(deeds []mailbox.Deed) {
			if changes++; notes() != changes {
				r.T.Errorf("a crash after change %d would leave %d notes", changes, notes())
			}
			hook.Did(ann, deeds)
		}
		ctx := namespace.WithIntend(backend.WithWatcher(r.T.Context(), watcher), hook.Intend)
		s := namespace.Open(namespace.Options{}, r.Sides[a], ann, 100, func(auth.Account) func([]mailbox.Deed) { return watcher })
		defer s.Close()
		status, index, err := s.Select(ctx, mailbox.Inbox)
		r.Must(err)
		uids := []mailbox.UID{mailbox.UID(index.All.Minimum())}

		full := namespace.Open(namespace.Options{}, r.Sides[a], ann, 1, func(auth.Account) func([]mailbox.Deed) { return watcher })
		defer full.Close()
		if _, err := full.Copy(ctx, status.Ref, uids, "Junk", mailbox.Quota{}); err == nil || notes() != 0 {
			r.T.Errorf("a COPY that can't fit got %v, and left %d notes", err, notes())
		}

		must.Get(s.Copy(ctx, status.Ref, uids, "Junk", mailbox.Quota{}))(r.T)
		copier := must.Get(s.BeginCopy(ctx, status.Ref, "Junk"))(r.T)
		r.Must(copier.Add(ctx, uids))
		for more := true; more; r.Must(err) {
			_, more, err = copier.File(ctx)
		}
		copier.Close()
		must.Get(s.Move(ctx, status.Ref, uids, "Junk"))(r.T)
		if changes != 3 || notes() != 3 {
			r.T.Errorf("%d changes have left %d notes", changes, notes())
		}
	})
}
