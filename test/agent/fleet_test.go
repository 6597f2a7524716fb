// Package agent_test checks hosts' agents, keys and roles, with real processes at addresses of loopback. The stories of healing have a rig of their own.
package agent_test

import (
	"context"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// site is a fleet whose grace never ends: a host is replaced only when the test says that it is lost.
type site struct {
	fleet.Directory
	t       *testing.T
	dir     string
	network string // the first three numbers of its hosts' addresses
	keys    authority.Folder
	env     []string
	board   *directory.Board
	healer  *process
	hosts   map[string]*host
}

func found(t *testing.T, machines int) *site {
	t.Parallel()
	directoryAt := must.Get(ports.Reserve())(t)
	own := netip.MustParseAddrPort(directoryAt).Port() // which no other site has, as agents' ports are the same everywhere
	s := &site{t: t, dir: t.TempDir(), network: fmt.Sprintf("127.%d.%d.", own>>8, own&0xff), hosts: map[string]*host{}}
	s.keys, s.env = authority.Folder(s.path("keys")), append(os.Environ(), "GORACE=atexit_sleep_ms=0", "TWINBOX_DISK_WARNING=0", "TWINBOX_FLEET="+s.path("keys"))
	t.Cleanup(s.review)
	s.do("fleet", "certificates", "127.0.0.1")
	s.Member = embedded.Options{Dir: s.path("etcd"), Listen: directoryAt, TLS: transport.TLSInfo{ClientCertAuth: true,
		CertFile: s.keys.Path(authority.MemberFile), KeyFile: s.keys.Path(authority.MemberKeyFile), TrustedCAFile: s.keys.Path(authority.CAFile)}}
	must.Succeed(t, s.StartDirectory())
	t.Cleanup(s.StopDirectory)
	s.write("token", s.do("fleet", "init", "--directory", "https://"+s.Member.Listen))
	shell := exec.Command("sh", "-c", `. "$0" && env -0`, s.keys.Path(authority.EnvironmentFile))
	shell.Env = s.env
	s.env = strings.Split(strings.TrimSuffix(string(must.Get(shell.Output())(t)), "\x00"), "\x00")
	board, stop, err := hosts.Follow(must.Get(s.keys.As(directory.RootUser))(t))
	must.Succeed(t, err)
	t.Cleanup(stop)
	s.board, s.healer = board, s.start("healer", s.command("fleet", "serve"))
	for i := range machines {
		h := s.machine(i + 1)
		s.do(h.joining("--runner", "children")...)
		h.start()
	}
	s.await(hosts.AllAlive(machines))
	return s
}

func (s *site) path(names ...string) string {
	return filepath.Join(append([]string{s.dir}, names...)...)
}

func (s *site) write(name, text string) string {
	must.Succeed(s.t, os.WriteFile(s.path(name), []byte(text), 0o600))
	return s.path(name)
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(context.Background(), pairtest.Program(s.t), args...)
	cmd.Env = s.env
	return cmd
}

func (s *site) do(args ...string) string {
	s.t.Helper()
	cmd, complaints := s.command(args...), new(strings.Builder)
	cmd.Stderr = complaints
	out, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("twinbox %s: %v\n%s%s", args, err, out, complaints)
	}
	return string(out)
}

func (s *site) refuses(why string, args ...string) {
	s.t.Helper()
	if out, err := s.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
		s.t.Fatalf("twinbox %s should fail with %q: %v\n%s", args, why, err, out)
	}
}

func (s *site) await(condition func(healing.Fleet) error) {
	s.t.Helper()
	const patience = 2 * time.Minute
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	must.Succeed(s.t, hosts.Await(ctx, s.board, condition))
}

// awaitCopy waits for a host's report.
func (s *site) awaitCopy(h *host, pair string, done func(healing.Copy) bool) {
	s.t.Helper()
	s.await(func(f healing.Fleet) error {
		if c := f.Hosts[h.name].Report.Copies[pair]; !done(c) {
			return fmt.Errorf("%s has %+v", h.name, c)
		}
		return nil
	})
}

func (s *site) order(pair string) healing.Order { return s.board.View().Pairs[pair].Order }

func (s *site) sidesOf(pair string) (a, b *host) {
	s.await(hosts.AllSafe())
	o := s.order(pair)
	return s.hosts[o.Hosts[0]], s.hosts[o.Hosts[1]]
}

// awaitOK waits for what an operator would see, which takes a stand-in on a third host too.
func (s *site) awaitOK(pair string) {
	s.t.Helper()
	s.await(func(f healing.Fleet) error { // first, as it is cheaper than a command
		o := f.Pairs[pair].Order
		if sides := hosts.SidesOf(f, f.Pairs[pair]); !sides.Safe() || o.Entrusts(o.StandIn) || f.Hosts[o.StandIn].Pulse != healing.Alive {
			return fmt.Errorf("%+v", sides)
		}
		return nil
	})
	must.Eventually(s.t, func() error {
		out, err := s.command("status", "--pair", pair).CombinedOutput()
		o := s.order(pair)
		if h := s.hosts[o.StandIn]; err != nil || h == nil || o.Entrusts(h.name) || strings.Count(string(out), "at "+h.address+":") != 2 {
			return fmt.Errorf("%+v: %v\n%s", o, err, out)
		}
		return nil
	})
}

// review fails the test if a process has crashed or raced, or lacked a right that no test took from it.
func (s *site) review() {
	logs := must.Value(fs.Glob(os.DirFS(s.dir), "*.log"))
	for _, name := range append(logs, must.Value(fs.Glob(os.DirFS(s.dir), "*/state/sides/*/log"))...) {
		text, _ := os.ReadFile(s.path(name))
		for _, alarm := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
			if _, after, found := strings.Cut(string(text), alarm); found {
				s.t.Errorf("%s: %s%.3000s", name, alarm, after)
			}
		}
		if s.t.Failed() {
			fmt.Fprintf(s.t.Output(), "%s ends:\n%s\n", name, text[max(0, len(text)-3000):])
		}
	}
}

type process struct {
	cmd   *exec.Cmd
	ended chan struct{}
}

// start gives it a lifeline, so that it can't outlive the test.
func (s *site) start(name string, cmd *exec.Cmd) *process {
	log := must.Get(os.OpenFile(s.path(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))(s.t)
	defer log.Close()
	cmd.Args, cmd.Stdout, cmd.Stderr = append(cmd.Args, "--until-eof"), log, log
	lifeline := must.Get(cmd.StdinPipe())(s.t)
	must.Succeed(s.t, cmd.Start())
	p := &process{cmd, make(chan struct{})}
	go func() {
		defer close(p.ended)
		_ = cmd.Wait() // its log says how
	}()
	s.t.Cleanup(func() {
		lifeline.Close()
		<-p.ended
	})
	return p
}

func (p *process) end(how syscall.Signal) {
	_ = p.cmd.Process.Signal(how) // it may have ended
	<-p.ended
}

type host struct {
	*site
	name, address, place, state, volume string
	agent                               *process
}

func (s *site) machine(number int) *host {
	name := fmt.Sprint("h", number)
	h := &host{site: s, name: name, address: fmt.Sprint(s.network, number), place: hosts.Sites[number%2], state: s.path(name, "state"), volume: s.path(name, "volume")}
	must.Succeed(s.t, os.MkdirAll(h.volume, 0o755))
	s.hosts[name] = h
	return h
}

func (h *host) joining(more ...string) []string {
	args := append([]string{"host", "join", "--site", h.place, "--state", h.state, "--volume", h.volume, "--address", h.address}, more...)
	for flag, usual := range map[string]string{"--token-file": h.path("token"), "--name": h.name} {
		if !slices.Contains(more, flag) {
			args = append(args, flag, usual)
		}
	}
	return args
}

func (h *host) start() { h.agent = h.site.start(h.name, h.command("host", "run", "--state", h.state)) }

// stop ends its sides too.
func (h *host) stop() { h.agent.end(syscall.SIGTERM) }

func (h *host) file(pair, name string) string { return filepath.Join(h.state, "sides", pair, name) }

func (h *host) read(pair, name string) string {
	return string(must.Get(os.ReadFile(h.file(pair, name)))(h.t))
}

// lose stops a host, and tells the healer.
func (h *host) lose() {
	h.stop()
	h.await(func(f healing.Fleet) error {
		if f.Hosts[h.name].Pulse == healing.Alive {
			return fmt.Errorf("%s is still alive", h.name)
		}
		return nil
	})
	h.do("host", "lost", "--yes", h.name)
}

// ledger is a pair's mail, and all that its clients were told.
type ledger struct {
	*site
	audit.Book
	router *front.Router
}

func (s *site) addPair(name string) *ledger {
	s.do("pair", "add", name)
	return s.fill(name)
}

func (s *site) fill(name string) *ledger {
	l, users := &ledger{site: s}, []string{"ann@" + name + ".test", "bob@" + name + ".test"}
	var accounts string
	for _, user := range users {
		accounts += fmt.Sprintf("%s:{PLAIN}%s::::::pair=%s\n", user, pair.Password, name)
	}
	s.do("account", "import", s.write("accounts", accounts))
	router := s.keys.Path(directory.RouterUser + ".pem")
	l.router = must.Get(front.StartRouter(s.t.Context(), s.command("route", "--directory-cert", router, "--directory-key", router)))(s.t)
	s.t.Cleanup(func() { l.router.Close() })
	l.Begin(name, users, 1, 4000)
	must.Succeed(s.t, l.Fill(s.t.Context(), l.router, 200_000))
	return l
}

// under runs clients meanwhile, and then checks both sides against what those were told.
func (l *ledger) under(meanwhile func()) {
	l.t.Helper()
	var record audit.Record
	var clients sync.WaitGroup
	ctx, stop := context.WithCancel(l.t.Context())
	defer clients.Wait()
	defer stop()
	clients.Go(func() {
		l.Load(ctx, l.router, audit.Traffic{Rate: 10, Sessions: 2, Pause: 100 * time.Millisecond}, &record)
	})
	meanwhile()
	before := record.Changes()
	must.Await(l.t, "more changes", func() bool { return record.Changes() > before })
	stop()
	clients.Wait()
	l.check()
}

func (l *ledger) check() {
	l.t.Helper()
	l.awaitOK(l.Pair)
	seats := l.board.View().Pairs[l.Pair].Entry.Seats
	v := must.Get(l.Check([2]string{seats[0].Services.IMAP, seats[1].Services.IMAP}, true))(l.t)
	if v.Err() != nil || v.Messages == 0 {
		l.t.Fatalf("%+v", v)
	}
}

// tell returns what a command prints, whether it fails or not.
func (s *site) tell(args ...string) string {
	out, _ := s.command(args...).CombinedOutput()
	return string(out)
}
