package fleet_test

import (
	"bufio"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func twinbox(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), pairtest.Program(t), args...)
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=0", "STATE_DIRECTORY="+t.TempDir())
	return cmd
}

// guarded is an etcd that knows its users by their certificates.
type guarded struct {
	t             *testing.T
	dir, endpoint string
}

func startGuarded(t *testing.T, users ...string) guarded {
	g, authorities := guarded{t: t, dir: t.TempDir()}, []byte{}
	for _, name := range append(users, "etcd") {
		key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
		self := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, self, self, key.Public(), key))(t)})
		private := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))(t)})
		must.Succeed(t, os.WriteFile(g.file(name), slices.Concat(certificate, private), 0o600))
		authorities = append(authorities, certificate...)
	}
	must.Succeed(t, os.WriteFile(g.file("ca"), authorities, 0o600))
	d := directorytest.Start(t)
	d.Options.TLS = g.tls("etcd")
	d.Options.TLS.ClientCertAuth = true
	d.Restart()
	g.endpoint = "https://" + d.Options.Listen
	return g
}

func (g guarded) file(name string) string { return filepath.Join(g.dir, name+".pem") }

func (g guarded) tls(user string) transport.TLSInfo {
	return transport.TLSInfo{TrustedCAFile: g.file("ca"), CertFile: g.file(user), KeyFile: g.file(user)}
}

func (g guarded) client(user string) *etcd.Client {
	c := must.Get(etcd.New(etcd.Config{Endpoints: []string{g.endpoint}, TLS: must.Get(g.tls(user).ClientConfig())(g.t), Logger: zap.NewNop()}))(g.t)
	g.t.Cleanup(func() { c.Close() })
	return c
}

func (g guarded) flags(user string) []string {
	return []string{"--directory", g.endpoint, "--directory-ca", g.file("ca"), "--directory-cert", g.file(user), "--directory-key", g.file(user)}
}

func (g guarded) asRoot(input string, args ...string) {
	cmd := twinbox(g.t, append(args, g.flags("root")...)...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		g.t.Fatalf("twinbox %s: %v\n%s", args, err, out)
	}
}

// etcdctl does what that program would, for the commands that the guide uses.
func (g guarded) etcdctl(c *etcd.Client, line string) {
	ctx, prefix := g.t.Context(), strings.Contains(line, " --prefix ")
	var err error
	switch w := strings.Fields(strings.Replace(line, " --prefix ", " ", 1))[1:]; w[0] + " " + w[1] {
	case "user add":
		_, err = c.UserAddWithOptions(ctx, w[2], "", &etcd.UserAddOptions{NoPassword: true})
	case "user grant-role":
		_, err = c.UserGrantRole(ctx, w[2], w[3])
	case "role add":
		_, err = c.RoleAdd(ctx, w[2])
	case "role grant-permission":
		var end string
		if prefix {
			end = etcd.GetPrefixRangeEnd(w[4])
		}
		_, err = c.RoleGrantPermission(ctx, w[2], w[4], end, must.Get(etcd.StrToPermissionType(w[3]))(g.t))
	case "auth enable":
		_, err = c.AuthEnable(ctx)
	default:
		err = errors.New("the test doesn't know this command")
	}
	if err != nil {
		g.t.Fatalf("%s: %v", line, err)
	}
}

// makeRoles runs the guide's commands, with those for its pair p17 once for each of some pairs.
func (g guarded) makeRoles(pairs ...string) {
	root := g.client("root")
	for _, line := range regexp.MustCompile(`(?m)^etcdctl .*`).FindAllString(string(must.Get(os.ReadFile("../../deploy/etcd-roles.sh"))(g.t)), -1) {
		if !strings.Contains(line, "p17") {
			g.etcdctl(root, line)
			continue
		}
		for _, name := range pairs {
			g.etcdctl(root, strings.ReplaceAll(line, "p17", name))
		}
	}
}

// config is that of a pair's servers.
func (g guarded) config(name string) string {
	return fmt.Sprintf("accounts = ''\npair = %q\ndirectory = {endpoints = [%q], ca_file = %q, cert_file = %q, key_file = %[4]q}", name, g.endpoint, g.file("ca"), g.file(name))
}

func (g guarded) enter(name string, p *pair.Pair) {
	both := func(a, b string) string { return port(a) + "," + port(b) }
	g.asRoot("", "pair", "add", name, "127.0.0.1", "127.0.0.1", "--imap", both(p.A.IMAP, p.B.IMAP), "--lmtp", both(p.A.LMTP, p.B.LMTP), "--admin", both(p.A.Admin, p.B.Admin))
}

func (g guarded) startPair(name string) *pair.Pair {
	p := pairtest.New(g.t, pair.Options{Config: g.config(name)})
	g.enter(name, p)
	must.Succeed(g.t, cmp.Or(p.A.Start(), p.B.Start()))
	return p
}

func lackNoRight(t *testing.T, pairs ...*pair.Pair) {
	for _, p := range pairs {
		if log := p.A.Log() + p.B.Log(); strings.Contains(log, "permission denied") {
			t.Errorf("a server lacks a right:\n%s", log)
		}
	}
}

// The roles are read from the guide. They must be enough for real routers and servers, and no more.
func TestTheGuidesRoles(t *testing.T) {
	t.Parallel()
	ctx, g := t.Context(), startGuarded(t, "root", "router", "clerk", "p17", "p18")
	g.makeRoles("p17", "p18")
	root, pairs := g.client("root"), []*pair.Pair{g.startPair("p17"), g.startPair("p18")}
	const ann, hash = "ann@example.org", "{PLAIN}hers"
	g.asRoot(ann+":"+hash+"::::::pair=p17\nhelp@example.org:::::::pair=p17 members="+ann+"\ngone@example.org:"+hash+"::::::pair=p17\n", "account", "import", "-")
	g.asRoot("", "account", "remove", "gone@example.org")

	denied := func(err error) bool { return errors.Is(err, rpctypes.ErrPermissionDenied) }
	secrets := 0
	for _, user := range []string{"router", "p18"} {
		c := g.client(user)
		for _, kv := range must.Get(root.Get(ctx, "", etcd.WithPrefix()))(t).Kvs {
			key := string(kv.Key)
			if strings.Contains(string(kv.Value), hash) {
				secrets++
				_, err := c.Get(ctx, key)
				watching := <-c.Watch(ctx, key, etcd.WithRev(1))
				if !denied(err) || len(watching.Events) > 0 {
					t.Errorf("%s can read the hash in %s: %v", user, key, err)
				}
			}
			if _, err := c.Put(ctx, key, string(kv.Value)); !denied(err) && !strings.Contains(key, "/"+user+"/") {
				t.Errorf("%s can write %s: %v", user, key, err)
			}
		}
		if _, err := c.Put(ctx, "/twinbox/1/share/p18/new@example.org", "{}"); !denied(err) {
			t.Errorf("%s can add an account: %v", user, err)
		}
	}
	if secrets == 0 {
		t.Error("the test has found no hash to try")
	}

	for _, p := range pairs {
		fleettest.AwaitReady(t, p.A.Admin)
		fleettest.AwaitReady(t, p.B.Admin)
	}
	must.Await(t, "a pair has enrolled with its registrar", func() bool {
		return must.Get(root.Get(ctx, "/twinbox/1/witness/p17/register/", etcd.WithPrefix()))(t).Count == 1
	})
	portOf, home := startRouter(t, g.flags("router")...), mailbox.Home(ann)
	must.Await(t, "the router knows Ann's server", func() bool { return portOf(ann) == port(pairs[0].Servers()[home].IMAP) })
	must.Succeed(t, delivers(pairs[0].A, ann, 250))
	must.Get(pairs[0].A.Command(ctx, "quota", ann))(t) // bug ET4
	must.Await(t, "a name can be called unknown", func() bool { return delivers(pairs[1].A, "nobody@example.org", 550) == nil })

	// With no clerk a move waits, and its command says why.
	moving := twinbox(t, append([]string{"account", "move", ann, "p18"}, g.flags("root")...)...)
	said := bufio.NewScanner(must.Get(moving.StderrPipe())(t))
	must.Succeed(t, moving.Start())
	for !strings.Contains(said.Text(), "twinbox pair clerk") {
		if !said.Scan() {
			t.Fatal("the move has not waited for a clerk")
		}
	}
	// Even in the middle of a move, neither pair can write an account or ask for a step in the other's name.
	for user, other := range map[string]string{"p17": "p18", "p18": "p17"} {
		for _, key := range []string{"place/" + ann, "share/p17/" + ann, "share/p18/" + ann, "step/" + other + "/" + ann + " x"} {
			if _, err := g.client(user).Put(ctx, "/twinbox/1/"+key, "{}"); !denied(err) {
				t.Errorf("%s can write %s: %v", user, key, err)
			}
		}
	}
	must.Get(g.client("p18").Put(ctx, "/twinbox/1/step/p18/junk", "no step at all"))(t)
	clerk := twinbox(t, append([]string{"pair", "clerk"}, g.flags("clerk")...)...)
	must.Succeed(t, clerk.Start())
	t.Cleanup(func() { _ = clerk.Wait() }) // it is killed
	for said.Scan() {
	}
	must.Succeed(t, moving.Wait())
	must.Await(t, "the clerk has cleared all steps", func() bool {
		return must.Get(root.Get(ctx, "/twinbox/1/step/", etcd.WithPrefix()))(t).Count == 0
	})
	must.Await(t, "the router follows the move", func() bool { return portOf(ann) == port(pairs[1].Servers()[home].IMAP) })
	must.Succeed(t, holds(pairs[1].B, ann, "hers", 1))
	lackNoRight(t, pairs...)
}

func TestTheGuidesRolesLetALonePairClaimItsAccounts(t *testing.T) {
	t.Parallel()
	const lines = "ann@x:{PLAIN}hers\n"
	g := startGuarded(t, "root", "router", "clerk", "p17", "p18")
	g.makeRoles("p17", "p18")
	lone, other := pairtest.New(t, pair.Options{}), g.startPair("p18")
	must.Succeed(t, os.WriteFile(lone.Accounts, []byte(lines+"bob@x:{PLAIN}his\n"), 0o600))
	pairtest.Link(t, lone)
	must.Eventually(t, func() error { return delivers(lone.A, "ann@x", 250) })
	g.asRoot(lines, "account", "import", "-")
	must.Eventually(t, func() error { return holds(other.A, "ann@x", "hers", 0) })

	must.Succeed(t, errors.Join(lone.Stop(), lone.A.Configure(g.config("p17")), lone.B.Configure(g.config("p17")), lone.Start(t.Context())))
	must.Await(t, "the end of the empty mailbox", func() bool { return holds(other.A, "ann@x", "hers", 0) != nil })
	must.Succeed(t, errors.Join(delivers(other.A, "ann@x", 451), delivers(other.A, "bob@x", 451)))

	g.enter("p17", lone)
	g.asRoot("", "account", "import", lone.Accounts)
	g.asRoot("", "pair", "reclaim", "p17")
	must.Eventually(t, func() error {
		return errors.Join(holds(lone.B, "ann@x", "hers", 1), holds(lone.A, "bob@x", "his", 0), delivers(other.A, "nobody@x", 550))
	})
	lackNoRight(t, lone, other)
}

// Bug F9. Under etcd's roles a pair may write the records of its removed accounts, and `account restore` stores whatever account
// such a record holds: with its key, its members and its move. So a pair that has been broken into waits for a restore,
// and thereby gets other pairs' password hashes, or has another pair delete the mail of an account there.

// restoreEdited removes the first pair's account, lets that pair edit its record, and restores it. The second pair's account has one message.
// It touches only keys that docs/fleet.md lets the first pair touch, and returns that pair's portion.
func restoreEdited(t *testing.T, edit func(account map[string]any)) (f *fleet.Fleet, portion string) {
	f = fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	ctx, ours := t.Context(), pair.User(0)
	must.Get(f.Run(ctx, "the-victims-secret\n", "account", "passwd", "--scheme", "PLAIN", pair.User(1)))(t)
	must.Succeed(t, delivers(f.Pairs[1].A, pair.User(1), 250))
	must.Get(f.Run(ctx, "", "account", "remove", ours))(t)

	c := must.Get(etcd.New(etcd.Config{Endpoints: []string{f.Endpoint}, Logger: zap.NewNop()}))(t)
	defer c.Close()
	key := "/twinbox/1/removed/" + fleet.PairName(0) + "/" + ours
	var record map[string]any
	must.Succeed(t, json.Unmarshal(must.Get(c.Get(ctx, key))(t).Kvs[0].Value, &record))
	if account, kept := record["account"].(map[string]any); kept {
		edit(account)
	}
	must.Get(c.Put(ctx, key, string(must.Get(json.Marshal(record))(t))))(t)

	_, _ = f.Run(ctx, "", "account", "restore", ours) // to refuse would be right too
	for _, kv := range must.Get(c.Get(ctx, "/twinbox/1/share/"+fleet.PairName(0)+"/", etcd.WithPrefix()))(t).Kvs {
		portion += string(kv.Value)
	}
	return f, portion
}

// Bug F9.
func TestAPairLearnsNoOtherPairsHashByARestore(t *testing.T) {
	t.Parallel()
	_, portion := restoreEdited(t, func(account map[string]any) { account["members"] = []string{pair.User(1)} })
	if strings.Contains(portion, "the-victims-secret") {
		t.Errorf("the first pair's share has the password of an account on the second: %s", portion)
	}
}

// Bug F9.
func TestAPairGetsNoOtherPairsMailByARestore(t *testing.T) {
	t.Parallel()
	f, _ := restoreEdited(t, func(account map[string]any) {
		account["key"] = pair.User(1)
		account["move"] = map[string]any{"from": fleet.PairName(0), "to": fleet.PairName(1), "phase": "preparing", "step": "x", "discard": true}
	})
	time.Sleep(5 * time.Second)
	home := f.Pairs[1].Servers()[mailbox.Home(pair.User(1))]
	if err := holds(home, pair.User(1), "the-victims-secret", 1); err != nil {
		t.Errorf("on the second pair: %v", err)
	}
}

func (g guarded) open(user, authorities string) *directory.Client {
	c := must.Get(directory.Open(config.Directory{Endpoints: []string{g.endpoint}, CAFile: authorities, CertFile: g.file(user), KeyFile: g.file(user)}))(g.t)
	g.t.Cleanup(c.Close)
	return c
}

// Bug ET11.
func TestTheGuidesRolesLetALeftoverFallDue(t *testing.T) {
	t.Parallel()
	ctx, g := t.Context(), startGuarded(t, "root", "router", "clerk", "p17", "p18")
	g.makeRoles("p17", "p18")
	root, side := g.open("root", g.file("ca")), directory.Side{IMAP: "h:1", LMTP: "h:2", Admin: "h:3"}
	for _, name := range []string{"p17", "p18"} {
		must.Succeed(t, root.AddPair(ctx, directory.Pair{Name: name, Sides: [2]directory.Side{side, side}}, false))
	}
	must.Get(root.Add(ctx, auth.Record{Account: auth.Account{Name: "ann"}}, "p18"))(t)
	must.Succeed(t, errors.Join(root.Assume(ctx, "ann", "p17"), root.Remove(ctx, "ann")))
	erase := func(pair string) error {
		portion := g.open(pair, g.file("ca")).Portion(pair, "", slog.New(slog.DiscardHandler))
		removals := portion.Removals()
		go portion.Run(ctx)
		go removals.Run(ctx, func() {})
		must.Await(t, "the removal", func() bool { return len(removals.Removed()) == 1 })
		return removals.Erase(ctx, removals.Removed()[0])
	}
	if erase("p18") == nil {
		t.Error("the leftover goes before the owner's copy, which may be under a hold")
	}
	must.Succeed(t, errors.Join(erase("p17"), erase("p18")))
}

// Bug ET9.
func TestANewAuthorityForTheDirectoryNeedsNoRestart(t *testing.T) {
	t.Parallel()
	g, trusted := startGuarded(t, "root"), filepath.Join(t.TempDir(), "trusted.pem")
	earlier, _ := pairtest.Certificate(t)
	must.Succeed(t, os.Symlink(earlier, trusted))
	c := g.open("root", trusted)
	must.Succeed(t, errors.Join(os.Remove(trusted), os.Symlink(g.file("ca"), trusted)))
	must.Eventually(t, func() error {
		_, err := c.Pairs(t.Context())
		return err
	})
}

// Bug ET6.
func TestStatusWarnsOfAKeyThatTheDirectoryHasNotTaken(t *testing.T) {
	t.Parallel()
	ctx, g := t.Context(), startGuarded(t, "root", "router", "clerk", "p17")
	g.makeRoles("p17")
	root, keys := g.client("root"), "/twinbox/1/key/p17/"
	must.Get(root.RoleRevokePermission(ctx, "p17", keys, etcd.GetPrefixRangeEnd(keys)))(t)
	p := g.startPair("p17")
	awaitWarning := func(shown bool) {
		must.Await(t, "status to change", func() bool {
			status, _ := twinbox(t, "status", "--config", p.A.ConfigFile).Output() // a warning makes it fail
			return strings.Contains(string(status), "this server's public key") == shown
		})
	}
	awaitWarning(true)
	g.etcdctl(root, "etcdctl role grant-permission p17 readwrite --prefix "+keys)
	awaitWarning(false)
}

// Bug ET10.
func TestAPairThatHasLostItsRoleWorksFromItsCopy(t *testing.T) {
	t.Parallel()
	g := startGuarded(t, "root", "router", "clerk", "p17")
	g.makeRoles("p17")
	p := g.startPair("p17")
	g.asRoot("ann@example.org:{PLAIN}hers\n", "account", "import", "-")
	must.Eventually(t, func() error { return delivers(p.A, "ann@example.org", 250) })
	must.Succeed(t, p.A.Stop())
	must.Get(g.client("root").UserRevokeRole(t.Context(), "p17", "p17"))(t)
	restart(t, p.A)
	must.Eventually(t, func() error { return delivers(p.A, "ann@example.org", 250) })
}
