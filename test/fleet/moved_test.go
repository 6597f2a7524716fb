package fleet_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Bug F4. A move carries the rights that exist, but not the record of those that were revoked. If the account later returns
// to a pair, and one side of that is restored from a backup of its first stay, the revoked right is back on both sides.

func askAs(s *pair.Server, user, command string) error {
	c, err := client.DialIMAP(s.IMAP, time.Minute)
	if err != nil {
		return err
	}
	defer c.Close()
	if err = c.Login(user, pair.Password); err == nil {
		_, err = c.Do("%s", command)
	}
	return err
}

// Bug F4.
func TestAnOldDiskBringsBackNoRevokedRightAfterAMove(t *testing.T) {
	for name, pairs := range map[string][]int{"it stays": nil, "it moves away and back": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 2}})
			p, owner, guest := f.Pairs[0], pair.User(0), pair.User(1)
			peek := "EXAMINE Shared/" + owner + "/INBOX"
			must.Eventually(t, func() error { return askAs(p.A, owner, "SETACL INBOX "+guest+" lr") })
			must.Eventually(t, func() error { return askAs(p.B, guest, peek) })
			must.Succeed(t, p.B.Stop())
			must.Succeed(t, p.B.Snapshot("backup"))
			restart(t, p.B)
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))

			must.Succeed(t, askAs(p.A, owner, "DELETEACL INBOX "+guest))
			for _, to := range pairs {
				must.Get(f.Run(t.Context(), "", "account", "move", owner, fleet.PairName(to)))(t)
			}
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			if err := askAs(p.A, guest, peek); err == nil || !strings.Contains(err.Error(), "NONEXISTENT") {
				t.Fatalf("before the restore the guest gets %v", err)
			}

			p.B.Kill()
			must.Succeed(t, p.B.Restore("backup"))
			restart(t, p.B)
			must.Eventually(t, func() error { return askAs(p.B, owner, "EXAMINE INBOX") })
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			for _, s := range p.Servers() {
				if askAs(s, guest, peek) == nil {
					t.Errorf("on side %v the guest reads the folder again", s.Side)
				}
			}
		})
	}
}

// Bug F7. A move marks every folder as renamed. So if one is then deleted and made again on one side, while the other side
// files mail in it, the two no longer merge: the mail ends up in "NAME (conflict)", though nobody has renamed anything.

func askInTurn(s *pair.Server, commands ...string) (last client.Result, _ error) {
	c, err := client.DialIMAP(s.IMAP, time.Minute)
	if err != nil {
		return last, err
	}
	defer c.Close()
	err = c.Login(pair.User(0), pair.Password)
	for i := 0; i < len(commands) && err == nil; i++ {
		last, err = c.Do("%s", commands[i])
	}
	return last, err
}

// Bug F7.
func TestFoldersOfOneNameMergeAfterAMove(t *testing.T) {
	for name, to := range map[string]int{"it stays": 0, "it moves": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
			must.Eventually(t, func() error { _, err := askInTurn(f.Pairs[0].A, "CREATE Work"); return err })
			must.Get(f.Run(t.Context(), "", "account", "move", pair.User(0), fleet.PairName(to)))(t)
			p := f.Pairs[to]
			must.Get(askInTurn(p.B, "EXAMINE Work"))(t)
			pairtest.Part(t, p)
			must.Get(askInTurn(p.A, "DELETE Work", "CREATE Work"))(t)
			must.Succeed(t, delivers(p.B, strings.Replace(pair.User(0), "@", "+Work@", 1), 250))
			p.Wire.Heal()
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			if n := must.Get(askInTurn(p.A, "EXAMINE Work"))(t).Folder().Messages; n != 1 {
				var names []string
				for _, line := range must.Get(askInTurn(p.A, `LIST "" Work*`))(t).Untagged {
					names = append(names, line.Fields.At(2).String())
				}
				t.Errorf("Work has %d messages, and the folders are %q", n, names)
			}
		})
	}
}

// Bug L18. With --all, a command asks one pair after the other for the accounts that it owns just then. An account that moves meanwhile, from
// a pair that is yet to come to one that is done, as in any drain or rebalance, is passed over. The command exits with 0.
func TestACommandForAllAccountsMissesNoneThatMoves(t *testing.T) {
	t.Parallel()
	for name, to := range map[string]int{"control": 2, "it moves meanwhile": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			token, tokenFile := rand.Text(), filepath.Join(t.TempDir(), "token")
			must.Succeed(t, os.WriteFile(tokenFile, []byte(token), 0o600))
			config := fmt.Sprintf("peer.lease = '30s'\nadmin.operators.alice = %q", trust.KeyOfToken(token))
			f := fleettest.Start(t, fleet.Options{Pairs: 3, Options: pair.Options{Users: 1, Config: config}})
			user, slow := pair.User(2), f.Pairs[1]
			must.Eventually(t, func() error { return delivers(f.Pairs[2].A, user, 250) })
			for _, p := range f.Pairs {
				must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			}
			var out bytes.Buffer
			expunge := f.Command(t.Context(), "mail", "expunge", "--all", "--folder", "*", "--every-message", "--token-file", tokenFile)
			expunge.Stdout, expunge.Stderr = &out, &out

			slow.A.Pause() // in place of a pair with much mail to search
			slow.B.Pause()
			must.Succeed(t, expunge.Start())
			time.Sleep(time.Second)
			must.Get(f.Run(t.Context(), "", "account", "move", user, fleet.PairName(to)))(t)
			slow.A.Resume()
			slow.B.Resume()
			if expunge.Wait() != nil {
				t.Logf("the command has failed, which will do: %s", &out)
				return
			}
			if err := holds(f.Pairs[to].A, user, pair.Password, 0); err != nil {
				t.Errorf("the command has exited with 0 and said %q, but %v", &out, err)
			}
		})
	}
}

// Bug L5. Side b dies with a delivery that a lacks, and gets a new disk. The account then moves to another pair, as in a drain after such
// a fault. When the first disk turns up, it hands that delivery over, and is emptied. But the mail goes into the copy that the
// old pair has vacated, where no client sees it, and neither status nor `twinbox loss` says a word.
func TestMailOfALateDiskReachesAnAccountThatHasMoved(t *testing.T) {
	t.Parallel()
	for name, owner := range map[string]int{"control": 0, "moved": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: `peer.lease = "1s"`}})
			p, user := f.Pairs[0], pair.User(0)
			must.Eventually(t, func() error { return delivers(p.A, user, 250) })
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			pairtest.Part(t, p)
			must.Succeed(t, delivers(p.B, user, 250))
			p.B.Kill()
			must.Succeed(t, errors.Join(p.B.Snapshot("first"), p.B.Wipe()))
			p.Wire.Heal()
			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context()), watch.AwaitSafe(t.Context(), p.A.Admin)))
			must.Get(f.Run(t.Context(), "", "account", "move", user, fleet.PairName(owner)))(t)

			must.Succeed(t, errors.Join(p.B.Stop(), p.B.Restore("first")))
			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context()), watch.AwaitSafe(t.Context(), p.A.Admin)))
			time.Sleep(3 * time.Second) // for whoever would forward it, or notice it
			if err := holds(f.Pairs[owner].A, user, pair.Password, 2); err != nil {
				status, unwell := exec.Command(pairtest.Program(t), "status", "--config", p.A.ConfigFile).CombinedOutput()
				left, _ := f.Run(t.Context(), "", "export", "--config", p.A.ConfigFile, "--pair", fleet.PairName(0), user, t.TempDir())
				if unwell == nil {
					t.Errorf("%v. An export from the old pair says %q, and its status:\n%.40s", err, left, status)
				}
			}
		})
	}
}

// Bug L6. Side b's machine dies with a delivery that a lacks, and is replaced. The account then moves to another pair. When the old machine
// boots again, side a turns its mail down in silence, each time. So its status says for ever "leave it running, as it has yet to
// hand 1 change to the other side", with no account and no reason, and no command can read that mail there.
func TestAReplacedMachineHandsOverMailOfAnAccountThatHasMoved(t *testing.T) {
	t.Parallel()
	user := pair.User(0)
	for name, command := range map[string]string{"control": "account list " + user, "moved": "account move " + user + " " + fleet.PairName(1), "removed": "account remove " + user} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: `peer.lease = "1s"`}})
			p := f.Pairs[0]
			must.Eventually(t, func() error { return delivers(p.A, user, 250) })
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			pairtest.Part(t, p)
			must.Succeed(t, delivers(p.B, user, 250))
			p.B.Kill()
			old := pairtest.CloneB(t, p, f.Config(0))
			must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
			p.Wire.Heal()
			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context()), watch.AwaitSafe(t.Context(), p.A.Admin)))
			must.Get(f.Run(t.Context(), "", strings.Fields(command)...))(t)

			must.Succeed(t, errors.Join(old.Start(), old.WaitReady(t.Context())))
			var first string
			for range 100 {
				status, _ := exec.Command(pairtest.Program(t), "status", "--config", old.ConfigFile).CombinedOutput()
				if first, _, _ = strings.Cut(string(status), "\n"); strings.Contains(first, "handed over all") || strings.Contains(string(status), user) {
					return // to name the account, and say what to do, would do as well
				}
				time.Sleep(200 * time.Millisecond)
			}
			t.Errorf("after 20 s the old machine still says: %s", first)
		})
	}
}
