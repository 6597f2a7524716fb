package fleet_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/inspect"
	"twinbox.dev/twinbox/internal/support/trust"
)

// thief returns a client of a server that speaks with the key of a pair, and under a name.
func thief(t *testing.T, robbed *pair.Pair, name string, at *pair.Server) transfer.Client {
	keys := must.Get(must.Get(config.Load(robbed.A.ConfigFile))(t).Peer.Keys())(t)
	return transfer.Client{Address: at.Admin, Via: trust.NewChannel(trust.Ends{We: func() trust.Identity { return trust.OfPair(name, keys...) }})}
}

func refused(t *testing.T, what string, err error, why string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("%s: got %v, want a refusal with %q", what, err, why)
	}
}

func TestAPairOpensNoOtherPair(t *testing.T) {
	t.Parallel()
	ctx, token := t.Context(), rand.Text()
	tokenFile := filepath.Join(t.TempDir(), "token")
	must.Succeed(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	f := fleettest.Start(t, fleet.Options{Pairs: 3, Options: pair.Options{Users: 1, Config: fmt.Sprintf("admin.operators.alice = %q", trust.KeyOfToken(token))}})
	robbed, owner, next, victim := f.Pairs[0], f.Pairs[1], f.Pairs[2], pair.User(1)
	must.Succeed(t, delivers(owner.A, victim, 250))

	for _, command := range [][]string{{"inspect", victim}, {"export", victim, t.TempDir()}} {
		command = append(command, "--config", robbed.A.ConfigFile)
		must.Await(t, "an operator's own token opens every pair", func() bool {
			_, err := f.Run(ctx, "", append(command, "--token-file", tokenFile)...)
			return err == nil
		})
		_, err := f.Run(ctx, "", command...)
		refused(t, command[0]+" with another pair's token", err, "another pair's")
	}

	asItself := thief(t, robbed, fleet.PairName(0), owner.A)
	_, err := admin.Client(asItself).Inspect(ctx, inspect.Request{Account: victim})
	refused(t, "inspect with another pair's key", err, "may not")
	for _, verb := range []string{"pack", "backup", "append", "import"} {
		refused(t, verb+" with another pair's key", asItself.Ask(ctx, verb, struct{ Account string }{victim}, nil), "may not")
	}
	side := must.Get(asItself.Via.RoundTrip(must.Get(http.NewRequest("POST", "https://"+owner.A.Admin+"/api/side", nil))(t)))(t)
	if side.Body.Close(); side.StatusCode != http.StatusForbidden {
		t.Errorf("posing as the peer: %s", side.Status)
	}
	refused(t, "mail for an account that isn't moving", asItself.Ask(ctx, "move/deliver", struct{ Account string }{victim}, nil), "no such move")
	// Decoding takes a hundred times the memory, so a large call is refused unread.
	large := struct{ Parcel *merge.Parcel }{&merge.Parcel{Folders: make([]merge.Packed, 100_000)}}
	refused(t, "a large call", asItself.Ask(ctx, "move/mirror", large, nil), "too large")

	// A move that waits for a server gives the thief time, and the directory tells it the step.
	must.Succeed(t, next.B.Stop())
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	defer d.Close()
	moving := must.Get(d.Update(ctx, victim, func(a *directory.Account) error {
		a.Move = &directory.Move{From: a.Pair, To: fleet.PairName(2), Phase: directory.Preparing, Step: "known to all"}
		return nil
	}))(t)
	call := struct {
		Account, Step string
		Revision      int64
	}{victim, moving.Move.Step, moving.Revision}
	for _, at := range []*pair.Server{owner.A, next.A} {
		for _, verb := range []string{"move/settle", "move/vacate", "move/mirror", "move/deliver"} {
			refused(t, verb+" by a third pair", thief(t, robbed, fleet.PairName(0), at).Ask(ctx, verb, call, nil), "no such move")
			refused(t, verb+" under the mover's name", thief(t, robbed, fleet.PairName(1), at).Ask(ctx, verb, call, nil), "missing or wrong")
		}
	}
	mover := thief(t, owner, fleet.PairName(1), next.A)
	call.Account = pair.User(2)
	refused(t, "the mover's call for another account", mover.Ask(ctx, "move/vacate", call, nil), "no such move")
	refused(t, "a body before its call", mover.Call(ctx, "move/mirror", func(w *transfer.Writer) error {
		return w.File("body", 1, strings.NewReader("x"))
	}, func(r transfer.Reader) error { return r.Read(nil, nil) }), "its record")

	// The move goes on, though the old pair changes its key meanwhile.
	keyFile := must.Get(config.Load(owner.A.ConfigFile))(t).Peer.KeyFile
	must.Succeed(t, os.WriteFile(keyFile+".new", config.NewKey(), 0o600))
	must.Succeed(t, next.B.Start())
	must.Get(f.Run(ctx, "", "account", "move", victim, fleet.PairName(2)))(t)
	must.Succeed(t, holds(next.B, victim, pair.Password, 1))
	must.Succeed(t, os.Rename(keyFile+".new", keyFile))
	must.Get(f.Run(ctx, "", "account", "move", victim, fleet.PairName(1)))(t)
	must.Succeed(t, holds(owner.B, victim, pair.Password, 1))
}

// startRouter runs `twinbox route`, and returns a function that asks it, as nginx would, for the port of a user's server.
func startRouter(t *testing.T, args ...string) (portOf func(user string) string) {
	web := must.Get(ports.Reserve())(t)
	router := twinbox(t, append([]string{"route", "--socketmap", "127.0.0.1:0", "--http", web}, args...)...)
	must.Succeed(t, router.Start())
	t.Cleanup(func() { router.Wait() })
	return func(user string) string {
		request := must.Get(http.NewRequest("GET", "http://"+web+"/auth", nil))(t)
		request.Header = http.Header{"Auth-Protocol": {"imap"}, "Auth-User": {user}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return ""
		}
		response.Body.Close()
		return response.Header.Get("Auth-Port")
	}
}

func port(address string) string {
	_, p, _ := net.SplitHostPort(address)
	return p
}

func TestARouterSendsNobodyToAnImpostor(t *testing.T) {
	t.Parallel()
	f, user := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}}), pair.User(0)
	home, away := f.Pairs[0].Servers()[mailbox.Home(user)], f.Pairs[0].Servers()[mailbox.Home(user).Peer()]
	// Another pair, linked and ready, has got the home side's admin address.
	other := pairtest.Start(t, pair.Options{})
	admins := []string{port(away.Admin), port(away.Admin)}
	admins[home.Side] = port(other.A.Admin)
	must.Get(f.Run(t.Context(), "", "pair", "add", "--replace", fleet.PairName(0), "127.0.0.1", "127.0.0.1",
		"--imap", port(f.Pairs[0].A.IMAP)+","+port(f.Pairs[0].B.IMAP), "--admin", strings.Join(admins, ",")))(t)
	must.Await(t, "it says so in plain HTTP", func() bool {
		response := must.Get(http.Get("http://" + other.A.Admin + "/readyz"))(t)
		defer response.Body.Close()
		return strings.Contains(string(must.Get(io.ReadAll(response.Body))(t)), "ready, linked")
	})
	portOf := startRouter(t, "--directory", f.Endpoint)
	must.Await(t, "the router uses the side that is genuine", func() bool { return portOf(user) == port(away.IMAP) })
}

// Fleets were once told to give every server the same token. Those that do can go on, and are warned.
func TestATokenThatAllPairsShareStillWorks(t *testing.T) {
	t.Parallel()
	tokenFile := filepath.Join(t.TempDir(), "token")
	must.Succeed(t, os.WriteFile(tokenFile, []byte("short\n"), 0o600))
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: fmt.Sprintf("admin.token_file = %q", tokenFile)}})
	must.Get(f.Run(t.Context(), "", "account", "move", pair.User(0), fleet.PairName(1)))(t)
	must.Get(f.Run(t.Context(), "", "export", "--config", f.Pairs[0].A.ConfigFile, pair.User(0), t.TempDir()))(t)
	if !strings.Contains(f.Pairs[0].A.Log(), "each can open them all") {
		t.Error("there is no warning")
	}
}
