package auth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug Q40.
func TestAUserRewritesAFileThatItMayWriteButNotGiveAway(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root to make another user's file")
	}
	const server, other, daemon = 61001, 61002, 1 // Debian's daemon is in the group of that number
	for name, c := range map[string]struct {
		uid, gid, writersGroup int
		mode                   os.FileMode
		want                   string
	}{
		"root's, in the server's group": {0, server, server, 0o660, "new 61001:61001 660"},
		"the server's, in root's group": {server, 0, server, 0o640, "new 61001:61001 600"},
		"a group that has no rights":    {server, other, server, 0o600, "new 61001:61001 600"},
		"an owner who is in the group":  {daemon, daemon, daemon, 0o660, "new 61001:1 660"},
		"an owner who would be out":     {other, server, server, 0o660, "old 61002:61001 660"},
		"a group that would be out":     {server, other, server, 0o640, "old 61001:61002 640"},
	} {
		dir := must.Get(os.MkdirTemp("", "replace"))(t) // only its owner gets into the test's own
		t.Cleanup(func() { os.RemoveAll(dir) })
		path := filepath.Join(dir, "passwd")
		must.Succeed(t, errors.Join(os.Chmod(dir, 0o777), os.WriteFile(path, []byte("old"), 0), os.Chown(path, c.uid, c.gid), os.Chmod(path, c.mode)))
		like := must.Get(os.Stat(path))(t)
		err := asUser(server, []int{c.writersGroup}, func() error { return Replace(path, "new", like) })
		text, info := string(must.Get(os.ReadFile(path))(t)), must.Get(os.Stat(path))(t)
		owner := info.Sys().(*syscall.Stat_t)
		got := fmt.Sprintf("%s %d:%d %o", text, owner.Uid, owner.Gid, info.Mode())
		if got != c.want || (err == nil) != (text == "new") {
			t.Errorf("%s: it is %q (%v), want %q", name, got, err, c.want)
		}
	}
}
