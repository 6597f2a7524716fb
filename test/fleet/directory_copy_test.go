package fleet_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// Bug G1. A pipe that nobody reads stands for a disk that hangs.
func TestAStopEndsThoughTheCopyOfTheDirectoryCannotBeSaved(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	side := f.Pairs[0].A
	must.Eventually(t, func() error { return syscall.Mkfifo(side.Witness+".share.new", 0o600) })
	must.Get(f.Run(t.Context(), "secret-enough\n", "account", "add", "new@example.test"))(t)
	must.Succeed(t, side.Stop())
}

// Bug L8. An account is removed, a snapshot of etcd is taken, and the account is restored. Then etcd is put back to that snapshot. The servers
// refuse it, as it is older than their copies, and go on serving the account. But their list of removed accounts has no copy to compare:
// after a restart it follows that directory, and once keep_removed is over they erase the live account, and all mail that it gets.
func TestADirectoryThatIsRefusedErasesNoLiveAccount(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]bool{"control": false, "etcd is put back": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
			p, user := f.Pairs[0], pair.User(0)
			twinbox := func(line string) { must.Get(f.Run(t.Context(), "x\n", strings.Fields(line)...))(t) }
			etcd, snapshot := filepath.Join(filepath.Dir(filepath.Dir(p.A.Dir)), "directory"), filepath.Join(t.TempDir(), "snapshot")
			must.Eventually(t, func() error { return delivers(p.A, user, 250) })
			twinbox("account remove " + user)
			f.StopDirectory()
			must.Succeed(t, errors.Join(exec.Command("cp", "-a", etcd, snapshot).Run(), f.StartDirectory()))
			twinbox("account restore " + user)
			for range 40 { // the fleet's life goes on
				twinbox("account passwd --scheme SSHA " + user)
			}
			for _, s := range p.Servers() {
				must.Eventually(t, func() error { return holds(s, user, "x", 1) })
			}

			must.Succeed(t, p.Stop())
			overdue := f.Config(0) + `keep_removed = "1ms"`
			must.Succeed(t, errors.Join(p.A.Configure(overdue), p.B.Configure(overdue)))
			f.StopDirectory()
			if putBack {
				must.Succeed(t, errors.Join(os.RemoveAll(etcd), os.Rename(snapshot, etcd)))
			}
			must.Succeed(t, errors.Join(f.StartDirectory(), p.Start(t.Context()), watch.AwaitSafe(t.Context(), p.A.Admin)))
			must.Succeed(t, delivers(p.B, user, 250))
			time.Sleep(4 * time.Second) // removed accounts are seen to every second
			must.Succeed(t, delivers(p.B, user, 250))
			time.Sleep(2 * time.Second)
			for _, s := range p.Servers() {
				if err := holds(s, user, "x", 3); err != nil {
					t.Errorf("side %v: %v; it has refused the directory: %v", s.Side, err, strings.Contains(s.Log(), "older than the copy"))
				}
			}
		})
	}
}

// Bug L8. This directory is restored as the guide says, so the servers follow it. The operator has missed that the account was restored since the snapshot.
func TestARemovalThatASnapshotBringsBackHasAllOfKeepRemovedBeforeIt(t *testing.T) {
	t.Parallel()
	user := pair.User(0)
	home := mailbox.Home(user)
	for name, before := range map[string]func(*testing.T, *pair.Pair){
		"at the first start": func(*testing.T, *pair.Pair) {},
		"after each side has heard of it alone, and stopped": func(t *testing.T, p *pair.Pair) {
			for _, s := range p.Servers() {
				must.Succeed(t, s.Start())
				must.Await(t, "its copy of the directory has no account", func() bool {
					return !strings.Contains(string(must.Get(os.ReadFile(s.Witness+".share"))(t)), `"pair":`)
				})
				must.Succeed(t, s.Stop())
			}
		},
		"if only the other side remembers": func(t *testing.T, p *pair.Pair) {
			must.Succeed(t, os.Remove(p.Servers()[home].Witness+".share"))
		},
		"if neither side remembers": func(t *testing.T, p *pair.Pair) {
			must.Succeed(t, errors.Join(os.Remove(p.A.Witness+".share"), os.Remove(p.B.Witness+".share")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bringBackARemoval(t, user, before)
		})
	}
}

func bringBackARemoval(t *testing.T, user string, beforeTheStart func(*testing.T, *pair.Pair)) {
	f, ctx := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}}), t.Context()
	p := f.Pairs[0]
	raw := must.Get(etcd.NewFromURLs([]string{f.Endpoint}))(t)
	defer raw.Close()
	path := "/twinbox/1/removed/" + fleet.PairName(0) + "/" + user
	read := func(record any) {
		must.Succeed(t, json.Unmarshal(must.Get(raw.Get(ctx, path))(t).Kvs[0].Value, record))
	}
	must.Eventually(t, func() error { return delivers(p.A, user, 250) })
	must.Succeed(t, errors.Join(watch.AwaitSafe(ctx, p.A.Admin), p.Stop()))

	must.Get(f.Run(ctx, "", "account", "remove", user))(t)
	var snapshot map[string]any
	read(&snapshot)
	then := time.Now().AddDate(0, 0, -40)
	snapshot["at"], snapshot["seen"], snapshot["next"] = then, then.UnixNano(), 1
	must.Get(raw.Compact(ctx, must.Get(raw.Put(ctx, path, string(must.Value(json.Marshal(snapshot)))))(t).Header.Revision))(t)

	beforeTheStart(t, p)
	must.Succeed(t, p.Start(ctx))
	var now auth.Removed
	must.Await(t, "the servers have seen to it", func() bool {
		read(&now)
		return now.Erased || now.Seen != then.UnixNano()
	})
	if now.Erased {
		t.Fatal("an account that was live when the servers stopped is erased at their start")
	}
	must.Get(f.Run(ctx, "", "account", "restore", user))(t)
	must.Eventually(t, func() error { return holds(p.B, user, pair.Password, 1) })
}
