package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs FH8, PB8 and US6.
func TestNoMailLandsOnABareMountPoint(t *testing.T) {
	s := found(t, 4)
	s.do("pair", "add", "p1")
	_, b := s.sidesOf("p1")
	must.Succeed(t, os.Rename(b.volume, b.volume+".dead"))
	must.Succeed(t, os.Mkdir(b.volume, 0o755))
	if pid, err := os.ReadFile(b.file("p1", "pid")); err == nil { // or it has ended by itself
		_ = syscall.Kill(must.Get(strconv.Atoi(strings.TrimSpace(string(pid))))(t), syscall.SIGKILL)
	}
	must.Await(t, "a start that is refused", func() bool {
		return strings.Contains(string(must.Value(os.ReadFile(s.path(b.name+".log")))), `process=p1 error="the volume`)
	})
	if left := must.Get(os.ReadDir(b.volume))(t); len(left) > 0 {
		t.Errorf("the mount point has %v", left)
	}

	b.lose()
	s.await(hosts.AllSafe(b.name))
	s.refuses("mount its disk, or leave it out", b.joining("--runner", "children")...)
	b.volume = t.TempDir()
	s.refuses("add --system-disk", b.joining("--runner", "children", "--address", "h.example.test", "--listen", b.address)...)
	if said := s.tell(b.joining("--runner", "children")...); !strings.Contains(said, "has joined") || !strings.Contains(said, "same file system") {
		t.Fatal(said)
	}
	b.start()
	s.await(hosts.AllAlive(4))
	s.do("side", "discard", "--yes", "p1", b.name)
	s.awaitCopy(b, "p1", func(c healing.Copy) bool { return c.State == healing.None })
}

// Bug PB6.
func TestASideFollowsItsDiskToAnotherMountPoint(t *testing.T) {
	s := found(t, 4)
	mail := s.addPair("p1")
	_, b := s.sidesOf("p1")
	b.stop()
	other := s.path(b.name, "other")
	must.Succeed(t, os.Mkdir(other, 0o755))
	s.do(b.joining("--runner", "children", "--volume", other)...)
	must.Succeed(t, errors.Join(os.Rename(other, other+".swap"), os.Rename(b.volume, other), os.Rename(other+".swap", b.volume)))
	b.start()
	mail.check()
	if there(filepath.Join(b.volume, "p1")) {
		t.Error("it has made a new folder")
	}
}
