package accounts_test

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Only side b saw the row, and it then loses all but its data folder.
func TestBugQ20MailForARowThatOnlyALostSystemDiskKnewIsNamed(t *testing.T) {
	t.Parallel()
	if isolate.KnownBug(t) {
		return
	}
	ann := person{id: 2, name: "ann@x", password: "a"}
	s := startSite(t, "postgres", true, "100ms", first)
	s.A.Kill()
	s.db.put(ann)
	must.Await(t, "side b takes mail for the new row", func() bool { return deliver(s.B, ann.name) == 250 })
	s.B.Kill()
	s.db.delete(ann.id)
	for _, pattern := range []string{s.B.Witness + "*", copyOf(s.B) + "*"} {
		for _, path := range must.Value(filepath.Glob(pattern)) {
			must.Succeed(t, os.RemoveAll(path))
		}
	}
	write(t, copyOf(s.B), "")
	must.Succeed(t, s.Start(t.Context()))
	s.awaitStatus(ann.name)
}
