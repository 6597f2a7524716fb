package directory_test

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// startLeaderless returns the endpoint of a member that has lost the rest of its cluster.
func startLeaderless(t *testing.T) string {
	free := func() []url.URL { return []url.URL{{Scheme: "http", Host: must.Get(ports.Reserve())(t)}} }
	peers := [][]url.URL{free(), free()}
	var members []*embed.Etcd
	for i, peer := range peers {
		c, clients := embed.NewConfig(), free()
		c.Name, c.Dir, c.InitialCluster = fmt.Sprint(i), t.TempDir(), fmt.Sprintf("0=%v,1=%v", &peers[0][0], &peers[1][0])
		c.ListenPeerUrls, c.AdvertisePeerUrls, c.ListenClientUrls, c.AdvertiseClientUrls = peer, peer, clients, clients
		c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
		members = append(members, must.Get(embed.StartEtcd(c))(t))
		t.Cleanup(members[i].Close)
	}
	<-members[0].Server.ReadyNotify()
	<-members[1].Server.ReadyNotify()
	members[1].Server.HardStop()
	must.Await(t, "the loss of the leader", func() bool { return members[0].Server.Leader() == 0 })
	return members[0].Config().AdvertiseClientUrls[0].String()
}

func TestAMemberWithoutALeaderFailsNoCommand(t *testing.T) {
	d := start(t)
	c := must.Get(directory.Open(config.Directory{Endpoints: append(d.Config.Endpoints, startLeaderless(t))}))(t)
	defer c.Close()
	for i := range 6 {
		must.Get(c.Add(t.Context(), auth.Record{Account: auth.Account{Name: fmt.Sprint("user", i)}}, "p"))(t)
	}
}

func TestAccountsWithManyAliasesFitEtcdsRequests(t *testing.T) {
	var records []auth.Record
	var file strings.Builder
	for i := range 64 {
		r := auth.Record{Account: auth.Account{Name: fmt.Sprintf("user%d@x", i)}, Password: "{PLAIN}x"}
		for j := range 130 {
			r.Aliases = append(r.Aliases, auth.Alias{Name: fmt.Sprintf("%d.%d@%s", i, j, strings.Repeat("x", 200))})
		}
		records = append(records, r)
		fmt.Fprintln(&file, r.Line())
	}
	for name, load := range map[string]func(*testing.T, *directory.Client){
		"from a file": func(t *testing.T, d *directory.Client) {
			must.Get(d.Import(t.Context(), strings.NewReader(file.String()), func(_ int, err error) { t.Error(err) }))(t)
		},
		"from a database": func(t *testing.T, d *directory.Client) { must.Get(d.CopyDatabase(t.Context(), records))(t) },
	} {
		t.Run(name, func(t *testing.T) {
			d := start(t)
			load(t, d.Client)
			for _, r := range records {
				if a := must.Get(d.Account(t.Context(), r.Name))(t); len(a.Aliases) != len(r.Aliases) {
					t.Errorf("%s has %d aliases", a.Name, len(a.Aliases))
				}
			}
		})
	}
}

func TestOnlyNamedMovesShareTheLock(t *testing.T) {
	d := start(t)
	kinds := []directory.Lock{directory.ForMove, directory.ForPlan}
	for _, first := range kinds {
		for _, second := range kinds {
			unlock := must.Get(d.Lock(t.Context(), first, func() { t.Error("a lock that was given back is still held") }))(t)
			ctx, giveUp := context.WithCancel(t.Context())
			unlockSecond, err := d.Lock(ctx, second, giveUp)
			if shared := first == directory.ForMove && second == directory.ForMove; (err == nil) != shared {
				t.Errorf("a %s beside a %s: %v", second, first, err)
			}
			if err == nil {
				unlockSecond()
			}
			giveUp()
			unlock()
		}
	}
}
