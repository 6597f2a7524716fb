package move

import (
	"context"
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/accounts/lastlogin"
	"twinbox.dev/twinbox/internal/fleet/transfer"
)

const loginsPatience = 30 * time.Second

// passLogins tells the new pair when the account last logged in: before it is the owner, lest it say "never", and again after.
// No move fails for that.
func (t trip) passLogins(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, loginsPatience)
	defer cancel()
	_ = t.Logins.Hear(ctx, t.Key()) // we have all but its last few seconds anyway
	times := t.Logins.Get(t.Key())
	if times == (lastlogin.Times{}) {
		return
	}
	err := t.to[0].Call(ctx, "move/logins", func(w *transfer.Writer) error {
		return errors.Join(w.Record(callFor(t.Account)), w.Annex(times))
	}, func(r transfer.Reader) error { return r.Read(nil, nil) })
	if err != nil {
		t.Log.Warn("can't tell the new pair when an account last logged in", "account", t.Name, "error", err)
	}
}

func (s *Server) serveLogins(ctx context.Context, r transfer.Reader, _ *transfer.Writer) error {
	var c call
	var times lastlogin.Times
	if err := r.Checked(s.admit(ctx, &c)).WithAnnex(&times).Read(&c, nil); err != nil {
		return err
	}
	s.Logins.Put(c.Account, times)
	return nil
}
