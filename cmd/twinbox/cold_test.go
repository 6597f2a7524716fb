package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

// goCold restarts side b with a cold volume, and waits until all its mail is there.
func (p *spreadPair) goCold() {
	must.Succeed(p.t, os.MkdirAll(p.path("cold"), 0o700))
	p.settings = fmt.Sprintf("cold_volumes = [%q]\ncold_after = \"1s\"", p.path("cold"))
	p.use("one")
	p.start()
	p.awaitB("all has gone down", func(b status.Side) bool { return b.Volumes[1].Stored == 0 && b.Volumes[2].Stored > 0 })
}

func TestABackupCopiesMovedMailOnceMoreAtMost(t *testing.T) {
	p, backups := newSpreadPair(t, "one"), t.TempDir()
	for i := range 5 {
		must.Succeed(t, deliver(p.B.LMTP, pair.User(0), fmt.Sprint("small ", i)))
		p.sent++
	}
	seen := map[string]bool{}
	backUp := func() (files, large int) {
		expect(t, p.B, "backup "+backups, 0)
		for _, path := range must.Get(filepath.Glob(backups + "/*/bodies/*.seg"))(t) {
			if name := filepath.Base(path); !seen[name] {
				seen[name], files = true, files+1
				large += int(must.Get(os.Stat(path))(t).Size() / letterSize)
			}
		}
		return files, large
	}
	backUp()
	p.goCold()
	expect(t, p.B, "config check", 0, "cold takes old mail")
	expect(t, p.A, "status", 0, "/cold +none +cold, ")
	if files, large := backUp(); files != 1 || large > 0 {
		t.Errorf("after the move it copied %d files, with %d large messages", files, large)
	}
	p.stop()
	p.wantWhole(0)
	if files, _ := backUp(); files > 0 {
		t.Errorf("the next backup copied %d files", files)
	}
	p.stop()
	for _, name := range []string{"data", "one", "cold"} {
		p.unmount(name)
	}
	expect(t, p.B, "restore server "+backups, 0)
	p.wantWhole(0)
}

func TestASeedKeepsOldAndNewMailApart(t *testing.T) {
	p := newSpreadPair(t, "one")
	p.goCold()
	old := p.files("cold")
	p.settings = fmt.Sprintf("cold_volumes = [%q]", p.path("cold"))
	p.use("one")
	p.start()
	p.send()
	p.awaitSafe()
	hot, cold := t.TempDir(), t.TempDir()
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe(), p.A.Configure(fmt.Sprintf("volumes = [%q]\ncold_volumes = [%q]", hot, cold))))
	young := p.files("one") // on a machine whose disk is crowded, it may have gone down too
	expect(t, p.A, "seed", 0, "side b's mail")
	seeded := func(dir string) int { return len(must.Get(filepath.Glob(dir + "/*/*.seg"))(t)) }
	if seeded(cold) < old || seeded(hot) > young || seeded(hot) < p.files("one") || seeded(hot)+seeded(cold) != p.sent {
		t.Errorf("of %d old and %d new files, %d are cold and %d hot", old, young, seeded(cold), seeded(hot))
	}
	must.Succeed(t, p.A.Start())
	awaitCalm(t, p.Pair)
	expect(t, p.A, "verify", 0, "side a: .* 0 bodies repaired, 0 lost", "whole and the same")
}
