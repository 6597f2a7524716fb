package main

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// withKeyFiles returns a pair whose sides each have a key file of their own. It starts no server.
func withKeyFiles(t *testing.T, key string) (p *pair.Pair, files [2]string) {
	p = pairtest.New(t, pair.Options{})
	for i, s := range p.Servers() {
		files[i] = fileOf(t, key)
		must.Succeed(t, s.Configure(fmt.Sprintf("peer.lease = '4s'\npeer.key_file = %q\nadmin.peer = %q", files[i], p.Servers()[1-i].Admin)))
	}
	return p, files
}

func TestTheKeyIsRotatedWithNoBreak(t *testing.T) {
	t.Parallel()
	const old, next = "the key that the pair began with", "the key that replaces it"
	p, files := withKeyFiles(t, old)
	must.Succeed(t, p.Start(t.Context()))
	awaitCalm(t, p)
	oldToken, links, delivered := printed(t, p.A, "config token"), 1, 0
	for step := range 4 {
		if file := files[step%2]; step < 2 {
			must.Succeed(t, os.WriteFile(file+".new", []byte(next), 0o600))
		} else {
			must.Succeed(t, os.Rename(file+".new", file))
		}
		for _, s := range p.Servers() {
			must.Succeed(t, deliver(s.LMTP, pair.User(0), fmt.Sprint(step, s.Side)))
			delivered++
			expect(t, s, "inspect "+pair.User(0), 0)
			if _, metrics := page(t, "GET", "http://"+s.Admin+"/metrics"); !strings.Contains(metrics, fmt.Sprintf("\ntwinbox_links_total %d\n", links)) {
				t.Fatalf("step %d has broken the link", step)
			}
		}
		if step == 1 {
			expect(t, p.A, "status", 0, `key +\S+, replacing \S+ +\S+, replacing`)
		}
		// Should the link break by chance at this step, the sides must still know each other.
		relink(t, p)
		links++
	}
	if got := inbox(p.B.IMAP, pair.User(0), pair.Password); got != delivered {
		t.Errorf("b has %d of %d messages", got, delivered)
	}
	if code, _ := pageWithToken(t, "GET", "http://"+p.A.Admin+"/api/inspect?account="+pair.User(0), oldToken); code != http.StatusUnauthorized {
		t.Errorf("the old key's token: %d", code)
	}
	must.Succeed(t, p.B.Stop())
	must.Succeed(t, os.WriteFile(files[1], []byte(old), 0o600))
	must.Succeed(t, p.B.Start())
	awaitStatus(t, p.A, "the old key is refused", func(p status.Pair) bool { return strings.Contains(p.Sides[0].Trouble, "different key") })
}

func TestWeakKeys(t *testing.T) {
	t.Parallel()
	p, files := withKeyFiles(t, "fifteen bytes..\n")
	expect(t, p.A, "config check", 1, "too short")
	expect(t, p.A, "serve", 1, "too short")

	for _, file := range files {
		must.Succeed(t, os.WriteFile(file, []byte("sixteen bytes...\n"), 0))
	}
	must.Succeed(t, os.Chmod(files[1], 0o644))
	must.Succeed(t, p.Start(t.Context()))
	awaitCalm(t, p)
	const warning = "the pair's key is world-readable"
	if out := expect(t, p.A, "status", 0, "^OK", "warning for side b: "+warning); strings.Count(string(out), "warning") != 1 {
		t.Errorf("only b has cause for a warning:\n%s", out)
	}
	if strings.Contains(p.A.Log(), warning) || !strings.Contains(p.B.Log(), warning) {
		t.Error("b, and only b, must warn at its start")
	}
	if root := os.Geteuid() == 0; strings.Contains(p.A.Log(), "running as root") != root {
		t.Errorf("root is %v, and the log says otherwise", root)
	}

	// A slip in a running server's file costs nothing but a warning.
	must.Succeed(t, os.WriteFile(files[1], []byte("oops"), 0))
	expect(t, p.A, "status", 0, "warning for side b: .*too short")
	relink(t, p)

	// Nor does a file that can't be read for a long time, as on a disk that hangs.
	must.Succeed(t, syscall.Mkfifo(files[1]+".new", 0o600))
	relink(t, p)
	expect(t, p.A, "status", 0)
}

func relink(t *testing.T, p *pair.Pair) {
	p.Wire.Cut()
	awaitStatus(t, p.A, "a sees b without a link", func(p status.Pair) bool {
		return !p.Sides[0].Linked && !p.Sides[1].Linked && p.Sides[1].Error == ""
	})
	p.Wire.Heal()
	awaitCalm(t, p)
}

func TestDataFilesArePrivateWhateverTheUmask(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	must.Succeed(t, os.Chmod(p.A.Data, 0o777))
	careless := exec.CommandContext(t.Context(), "sh", "-c", `umask 0 && exec "$0" serve --config "$1"`, pairtest.Program(t), p.A.ConfigFile)
	careless.Env = command(t).Env
	must.Succeed(t, careless.Start())
	t.Cleanup(func() { careless.Wait() })
	must.Await(t, "it takes mail", func() bool { return deliver(p.A.LMTP, pair.User(0), "private") == nil })
	start(t, p.B)
	awaitCalm(t, p)
	backups := filepath.Join(t.TempDir(), "backups")
	must.Succeed(t, exec.Command("sh", "-c", `umask 0 && exec "$0" backup --config "$1" "$2"`, pairtest.Program(t), p.A.ConfigFile, backups).Run())
	must.Succeed(t, careless.Process.Signal(os.Interrupt))
	must.Succeed(t, careless.Wait())
	for _, root := range []string{p.A.Data, p.A.Witness, backups} {
		must.Succeed(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
			return err
		}))
	}
}
