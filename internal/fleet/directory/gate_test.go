package directory_test

import (
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug AC15. Bug FL8.
func TestAnOldCopyServesOnlyWhatTheDirectoryStillSays(t *testing.T) {
	d, path := start(t), filepath.Join(t.TempDir(), "share")
	add(t, d, "ann", "p")
	add(t, d, "bob", "p")
	f := follow(t, d, path)
	f.awaitAnswer(t, "bob", nil)
	f.stop()
	must.Get(d.Set(t.Context(), "ann", auth.Settings{Rules: auth.ChangeLock(true)}, false))(t)

	f.Portion = d.Portion("p", path, slog.New(slog.DiscardHandler))
	f.NoteStart()
	if r, err := f.Find("ann"); !errors.Is(err, auth.ErrBusy) {
		t.Errorf("before the copy has followed: got %q, %v", r.Line(), err)
	}
	f.awaitAnswer(t, "bob", nil)

	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	t.Cleanup(running.Wait)
	must.Await(t, "the copy has caught up", func() bool { return !f.CatchingUp() })
	if !must.Get(f.Current("ann"))(t).Rules.Lock {
		t.Error("the copy has caught up without the lock")
	}
}
