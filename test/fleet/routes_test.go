package fleet_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// awaitStatuses waits for the fleet's status, and its first pair's own, to have a level and some words.
func awaitStatuses(t *testing.T, f *fleet.Fleet, level, words string) {
	t.Helper()
	for _, command := range []func() *exec.Cmd{
		func() *exec.Cmd { return f.Command(t.Context(), "status", "--fleet") },
		func() *exec.Cmd {
			return exec.Command(pairtest.Program(t), "status", "--config", f.Pairs[0].A.ConfigFile)
		},
	} {
		must.Eventually(t, func() error {
			out, err := command().CombinedOutput()
			if !strings.HasPrefix(string(out), level) || !strings.Contains(string(out), words) || (err == nil) != (level == "OK") {
				return fmt.Errorf("want %s and %q, but status says (%v):\n%s", level, words, err, out)
			}
			return nil
		})
	}
}

// Bug HS2.
func TestStatusWarnsOfAnAddressThatDoesNotLeadToItsSide(t *testing.T) {
	t.Parallel()
	f, name := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}}), fleet.PairName(0)
	p := f.Pairs[0]
	for _, c := range []struct{ flag, ports, want string }{
		{"--admin", port(p.A.Admin) + ",1", "side b: the directory's admin address for it, 127.0.0.1:1,"},
		{"--admin", port(p.A.Admin), "(side a, machine "},
		{"--imap", port(p.A.IMAP) + ",1", "side b: the directory's IMAP address"},
		{"--lmtp", "1," + port(p.B.LMTP), "side a: the directory's LMTP address"},
	} {
		awaitStatuses(t, f, "OK", "")
		must.Get(f.Run(t.Context(), "", "pair", "add", "--replace", name, "127.0.0.1", "127.0.0.1", c.flag, c.ports))(t)
		awaitStatuses(t, f, "WARNING", c.want)
		must.Succeed(t, f.Enter(t.Context(), name, p, "--replace"))
	}
	awaitStatuses(t, f, "OK", "")
}

// Bug HS3.
func TestReplacingAPairsAddressesChangesOnlyWhatIsNamed(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	after := func(lines ...string) (p directory.Pair) {
		for _, line := range lines {
			must.Get(f.Run(t.Context(), "", strings.Fields(line)...))(t)
		}
		listed := strings.Split(strings.TrimSpace(must.Get(f.Run(t.Context(), "", "pair", "list", "--json"))(t)), "\n")
		must.Succeed(t, json.Unmarshal([]byte(listed[len(listed)-1]), &p))
		return p
	}
	p := after("pair add z 127.0.0.2 127.0.0.3 --sasl 1,2 --imap 3", "pair drain z", "pair add z 127.0.0.2 127.0.0.4 --replace --lmtp 5")
	want := directory.Side{IMAP: "127.0.0.4:3", LMTP: "127.0.0.4:5", Admin: "127.0.0.4:7080", POP3: "127.0.0.4:110", Sieve: "127.0.0.4:4190", SASL: "127.0.0.4:2"}
	if p.Sides[1] != want || p.Sides[0].SASL != "127.0.0.2:1" || !p.Draining {
		t.Errorf("it is now %+v", p)
	}
	if p = after("pair add z 127.0.0.2 127.0.0.4"); p.Sides[1] != want || p.Draining {
		t.Errorf("repeating it has made it %+v", p)
	}
	if p = after("pair add z 127.0.0.2 127.0.0.4 --replace --sasl none"); p.Sides[1].SASL != "" {
		t.Errorf("it is still %+v", p)
	}
}

// Bug OS5.
func TestStatusWarnsWhileEtcdRefusesWrites(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	awaitStatuses(t, f, "OK", "")
	c := must.Get(etcd.New(etcd.Config{Endpoints: []string{f.Endpoint}, Logger: zap.NewNop()}))(t)
	defer c.Close()
	member := must.Get(c.Status(t.Context(), f.Endpoint))(t).Header.MemberId
	alarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		request := &etcdserverpb.AlarmRequest{Action: action, MemberID: member, Alarm: etcdserverpb.AlarmType_NOSPACE}
		must.Get(etcdserverpb.NewMaintenanceClient(c.ActiveConnection()).Alarm(t.Context(), request))(t)
	}
	alarm(etcdserverpb.AlarmRequest_ACTIVATE)
	awaitStatuses(t, f, "WARNING", "the directory refuses writes (etcdserver: mvcc: database space exceeded)")
	alarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	awaitStatuses(t, f, "OK", "")
}
