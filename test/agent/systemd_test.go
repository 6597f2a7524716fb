package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/runner"
)

func TestSystemdTakesTheUnits(t *testing.T) {
	pairtest.Need(t, "systemd-analyze", "systemd")
	dir, program := t.TempDir(), pairtest.Program(t)
	p := runner.Process{Name: "p-1.x", Args: []string{"host", "side", "/a b/100%/$x"}, Folders: []string{"/srv/a b/p-1.x", "/var/lib/100%"}, Spare: []string{"/srv/c d"}, Memory: 1 << 30}
	must.Succeed(t, os.Mkdir(filepath.Join(dir, "twinbox@p-1.x.service.d"), 0o755))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "twinbox@p-1.x.service.d", "host.conf"), []byte((&runner.Systemd{Program: program}).Settings(p)), 0o644))
	for _, unit := range []string{"twinbox@.service", "twinbox-host.service", "twinbox-fleet.service"} {
		text := strings.ReplaceAll(string(must.Get(os.ReadFile("../../deploy/"+unit))(t)), "/usr/local/bin/twinbox", program)
		must.Succeed(t, os.WriteFile(filepath.Join(dir, unit), []byte(text), 0o644))
	}
	verify := exec.Command("systemd-analyze", "verify", "--man=no", "twinbox@p-1.x.service", "twinbox-host.service", "twinbox-fleet.service")
	verify.Env = append(os.Environ(), "SYSTEMD_UNIT_PATH="+dir+":")
	if out, err := verify.CombinedOutput(); err != nil || strings.Contains(string(out), "twinbox") {
		t.Errorf("%v\n%s", err, out)
	}
}

// systemctl runs a unit as its host.conf says, with none of systemd's confinement.
const systemctl = `#!/bin/sh
for unit; do :; done
conf=/etc/systemd/system/$unit.d/host.conf pid=$UNITS/$unit.pid
runs() { [ -e "$pid" ] && grep -qs . "/proc/$(cat "$pid")/cmdline"; }
case $1 in
start)
	runs && exit
	user=$(sed -n 's/^User=//p' "$conf")
	eval "set -- $(sed -n 's/^ExecStart=\(.\)/\1/p' "$conf")"
	setpriv --reuid "$user" --regid "$user" --init-groups "$@" --until-eof <"$UNITS/lifeline" >>"$UNITS/$unit.log" 2>&1 &
	echo $! >"$pid" ;;
stop) runs && kill "$(cat "$pid")"; while runs; do sleep 0.1; done; rm -f "$pid" ;;
try-reload-or-restart) runs && grep -q 'standing in' "$UNITS/$unit.log" && kill -HUP "$(cat "$pid")" ;;
esac
exit 0
`

// The host has an /etc of its own, in a namespace, for its users and units.
func TestEachSideOfAHostHasAUserOfItsOwn(t *testing.T) {
	pairtest.Need(t, "useradd", "passwd")
	if exec.Command("unshare", "--mount", "setpriv", "--reuid", "12345", "true").Run() != nil {
		t.Skip("this needs root, and the right to mount")
	}
	s := found(t, 3)
	h, units := s.machine(4), s.dir
	for _, dir := range []string{filepath.Dir(s.dir), s.dir, filepath.Dir(h.state)} {
		must.Succeed(t, os.Chmod(dir, 0o755))
	}
	must.Succeed(t, os.MkdirAll(s.path("bin"), 0o755))
	must.Succeed(t, os.WriteFile(s.path("bin", "systemctl"), []byte(systemctl), 0o755))
	must.Succeed(t, exec.Command("cp", "-a", "/etc", s.path("etc")).Run())
	must.Succeed(t, exec.Command("install", pairtest.Program(t), s.path("bin", "twinbox")).Run())
	must.Succeed(t, syscall.Mkfifo(s.path("lifeline"), 0o600))
	lifeline := must.Get(os.OpenFile(s.path("lifeline"), os.O_RDWR, 0))(t)
	pidOf := func(pair string) string {
		text, _ := os.ReadFile(filepath.Join(units, "twinbox@"+pair+".service.pid"))
		return strings.TrimSpace(string(text))
	}
	t.Cleanup(func() {
		lifeline.Close()
		for _, name := range []string{"p1", "p2", "_stand-in"} {
			must.Await(t, "the units' end", func() bool {
				command, _ := os.ReadFile("/proc/" + pidOf(name) + "/cmdline")
				return !strings.Contains(string(command), s.dir)
			})
		}
	})
	start := func() {
		agent := exec.Command("unshare", "--mount", "sh", "-c", `mount --bind "$UNITS/etc" /etc && exec twinbox "$@"`, "sh", "host", "run", "--state", h.state)
		agent.Env = append(s.env[:len(s.env):len(s.env)], "UNITS="+units, "PATH="+s.path("bin")+":/usr/sbin:"+os.Getenv("PATH"))
		h.agent = s.start(h.name, agent)
	}
	mail := s.addPair("p1")
	s.addPair("p2")
	s.do(h.joining()...)
	start()
	s.await(hosts.AllAlive(4))
	s.do("host", "drain", "h2") // the only other in its site, so both pairs come here by seeds
	s.await(hosts.AllSafe("h2"))

	owner := func(path string) string {
		return strconv.Itoa(int(must.Get(os.Stat(path))(t).Sys().(*syscall.Stat_t).Uid))
	}
	group := strconv.Itoa(int(must.Get(os.Stat(h.file("p1", "")))(t).Sys().(*syscall.Stat_t).Gid))
	user := owner(filepath.Join(h.volume, "p1"))
	if user == "0" || user == owner(filepath.Join(h.volume, "p2")) || user != owner(h.file("p1", "own/witness")) {
		t.Fatalf("p1 runs as %s", user)
	}
	for path, may := range map[string]bool{h.file("p1", "pair.key"): true, filepath.Join(h.volume, "p1"): true, h.file("p2", "pair.key"): false, h.file("p2", "directory.pem"): false,
		h.file("p2", "own"): false, filepath.Join(h.volume, "p2"): false, filepath.Join(h.state, "host.key"): false, filepath.Join(h.state, "directory.pem"): false, filepath.Join(h.state, "stand-in", "pairs"): false} {
		if err := exec.Command("setpriv", "--reuid", user, "--regid", group, "--clear-groups", "test", "-r", path).Run(); (err == nil) != may || !there(path) {
			t.Errorf("p1's user, reading %s: %v", path, err)
		}
	}

	// Bug US2.
	private := s.path("private")
	must.Succeed(t, os.Mkdir(private, 0o700))
	must.Succeed(t, os.WriteFile(filepath.Join(private, "masters"), nil, 0o644))
	s.refuses("permission denied", "fleet", "settings", "--pair", "p1", s.write("settings", fmt.Sprintf("login.masters = '%s/masters'", private)))

	pid := pidOf("p1")
	h.agent.end(syscall.SIGKILL)
	start()
	mail.under(func() {
		if s.awaitOK("p1"); pidOf("p1") != pid {
			t.Error("a side has ended with its agent")
		}
		s.do("fleet", "rotate-keys", "p1", "--pause", "0s")
		s.do("host", "resume", "h2")
		s.do("side", "move", "p2", fmt.Sprint(s.board.View().Hosts[h.name].Report.Copies["p2"].Side))
		s.awaitCopy(h, "p2", func(c healing.Copy) bool { return c.State == healing.None })
	})
	if users := string(must.Value(os.ReadFile(s.path("etc", "passwd")))); strings.Contains(users, "twinbox-p-p2") || !strings.Contains(users, "twinbox-p-p1") || there(s.path("etc/systemd/system/twinbox@p2.service.d")) {
		t.Errorf("a side that was wiped has left its user or its unit:\n%s", users)
	}
}
