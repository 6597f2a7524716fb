package accounts_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// askRouter asks a router as Postfix does.
func askRouter(router, address string) string {
	conn, err := net.Dial("tcp", router)
	if err != nil {
		return err.Error()
	}
	defer conn.Close()
	fmt.Fprintf(conn, "%d:mailbox %s,", len("mailbox "+address), address)
	reply, _ := bufio.NewReader(conn).ReadString(' ')
	_, verdict, _ := strings.Cut(strings.TrimSpace(reply), ":")
	return verdict
}

func TestAFleetFollowsADatabase(t *testing.T) {
	t.Parallel()
	spare := pairtest.New(t, pair.Options{}) // for its ports
	db := startPostgres(t, spare.A.IMAP, true)
	settings := filepath.Join(t.TempDir(), "database.toml")
	write(t, settings, "refresh = '100ms'\n"+db.settings)
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Config: fmt.Sprintf("database = %q", settings)}})
	run := func(line string) string {
		t.Helper()
		out, err := f.Run(t.Context(), "", strings.Fields(line)...)
		if err != nil {
			t.Fatalf("%s: %v: %s", line, err, out)
		}
		return out
	}
	background := func(args ...string) {
		cmd := f.Command(t.Context(), args...)
		cmd.Env = append(cmd.Env, "STATE_DIRECTORY="+t.TempDir())
		must.Succeed(t, cmd.Start())
		t.Cleanup(func() { cmd.Wait() })
	}
	router := spare.A.LMTP
	background("route", "--socketmap", router, "--http", spare.A.Admin, "--database", settings)
	fleettest.AwaitReady(t, spare.A.Admin)
	routes := func(address, want string) {
		t.Helper()
		must.Await(t, "the router says "+want+" of "+address, func() bool {
			got := askRouter(router, address)
			if got == "NOTFOUND" && want != got {
				t.Fatalf("the router bounces %s", address)
			}
			return got == want
		})
	}
	on := func(name string) site {
		if strings.Contains(run("account list "+name), "on "+fleet.PairName(0)) {
			return site{f.Pairs[0], t, db}
		}
		return site{f.Pairs[1], t, db}
	}
	comesToLogIn := func(s site, user, password string) {
		t.Helper()
		for _, side := range s.Servers() {
			must.Await(t, user+" can log in", func() bool { got, _ := login(side, user, password); return got == accepted })
		}
	}

	ann := person{id: 2, name: "ann@x", password: "a", alias: "info@x"}
	db.put(first)
	db.put(ann)
	routes("nobody@x", "NOTFOUND")
	routes("ann@x", "TEMP") // nothing has copied it yet
	site{f.Pairs[0], t, db}.answers("ann@x", 451)
	run("account follow --once " + settings)
	background("account", "follow", settings)
	background("account", "follow", settings)
	routes("info@x", "OK")
	s := on("ann@x")
	comesToLogIn(s, "ann@x", "a")
	s.answers("info@x", 250)
	run("account add help@x --members ann@x")

	ann.name, ann.password = "anne@x", "new"
	db.put(ann)
	s.awaitStatus("ann@x: no longer in the database")
	s.answers("ann@x", 451)
	routes("anne@x", "TEMP")
	run("account rename ann@x anne@x")
	comesToLogIn(s, "anne@x", "new")
	comesToLogIn(on("help@x"), "help@x*anne@x", "new")
	s.has("anne@x", "new", 2)
	routes("ann@x", "NOTFOUND")

	db.put(person{id: 3, name: "ann@x", password: "n"})
	routes("ann@x", "TEMP")
	run("account accept ann@x")
	comesToLogIn(s, "ann@x", "n")
	s.has("ann@x", "n", 0)

	to := 0
	if s.Pair == f.Pairs[0] {
		to = 1
	}
	run("account move anne@x " + fleet.PairName(to))
	s = on("anne@x")
	comesToLogIn(s, "anne@x", "new")
	exported := filepath.Join(t.TempDir(), "anne")
	s.run(s.A, "export anne@x "+exported)
	if mail, _ := filepath.Glob(filepath.Join(exported, "[cn]*", "*")); len(mail) != 2 {
		t.Errorf("exported %v from %v", mail, must.Value(os.ReadDir(exported)))
	}

	db.kill()
	f.StopDirectory()
	s.A.Kill()
	must.Succeed(t, s.A.Start())
	must.Succeed(t, s.A.WaitReady(t.Context()))
	s.answers("info@x", 250)
	s.has("anne@x", "new", 4)
	must.Succeed(t, f.StartDirectory())
	routes("info@x", "OK")
	routes("nobody@x", "TEMP")
	s.answers("nobody@x", 451)
	db.start()
	s.comesToAnswer("nobody@x", 550)
}
