package demo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/ops/runner"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	demoGrace = 10 * time.Second
	mostHosts = 99
	// Each host has the same ports, at a loopback address of its own.
	portsOfAHost = 2 + 12*8
)

var demoSites = [2]string{"east", "west"}

// hostFleet is `twinbox up --hosts`. It runs the commands that an operator would, and only the directory and the console are in this process.
type hostFleet struct {
	Options
	ctx     context.Context
	network string // the addresses' first three numbers
	keys    authority.Folder
	env     []string
	board   *directory.Board
	running sync.WaitGroup

	mu     sync.Mutex
	agents map[string]*os.Process // by host
	switches
}

func runHosts(ctx context.Context, opts Options) (err error) {
	if opts.Hosts < len(demoSites) || opts.Hosts > mostHosts {
		return fmt.Errorf("--hosts must be from 2 to %d; with 4 or more there is room to heal", mostHosts)
	}
	if opts.Dir, err = filepath.Abs(opts.Dir); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	f := &hostFleet{Options: opts, ctx: ctx, keys: authority.Folder(filepath.Join(opts.Dir, "fleet")), agents: map[string]*os.Process{}}
	if err := f.chooseNetwork(); err != nil {
		return err
	}
	member, err := embedded.Start(embedded.Options{Dir: filepath.Join(f.Dir, "hosts-directory"), Listen: f.address(0)})
	if err != nil {
		return fmt.Errorf("%w; move the ports with --port, in another --dir", err)
	}
	defer member.Close()
	client, err := directory.Open(config.Directory{Endpoints: []string{"http://" + f.address(0)}})
	if err != nil {
		return err
	}
	defer client.Close()
	defer f.running.Wait()
	defer stop()
	f.board = client.Board(quiet)
	f.running.Go(func() { f.board.Run(ctx) })
	for _, step := range []func() error{f.found, f.startHosts, f.addPairs, func() error { return f.serveConsole(client) }} {
		if err := step(); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

// chooseNetwork keeps to an earlier run's addresses, which the hosts have stored.
func (f *hostFleet) chooseNetwork() error {
	const format = "%s %d\n"
	path := filepath.Join(f.Dir, "hosts-network")
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(text), format, &f.network, &f.Port)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.network = "127.0.2"; f.Port == 0 {
		f.network, f.Port = fmt.Sprintf("127.%d.%d", 1+rand.N(254), rand.N(256)), 7100
	}
	return os.WriteFile(path, fmt.Appendf(nil, format, f.network, f.Port), 0o644)
}

// address returns one of those that are no host's.
func (f *hostFleet) address(port int) string {
	return net.JoinHostPort(f.network+".254", strconv.Itoa(f.Port+port))
}

// twinbox runs a command to its end.
func (f *hostFleet) twinbox(input string, args ...string) (string, error) {
	cmd := exec.CommandContext(f.ctx, runner.ThisProgram(), args...)
	var complaints strings.Builder
	cmd.Env, cmd.Stdin, cmd.Stderr = f.env, strings.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("twinbox %s: %w\n%s", strings.Join(args, " "), err, &complaints)
	}
	return string(out), err
}

// launch starts one that runs until the demo ends.
func (f *hostFleet) launch(name string, args ...string) (*os.Process, error) {
	log, err := os.OpenFile(filepath.Join(f.Dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd, err := runner.Child(f.ctx, runner.ThisProgram(), log, args...)
	if err != nil {
		return nil, err
	}
	cmd.Env = f.env
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	f.running.Go(func() { _ = cmd.Wait() }) // its log says how it ended
	return cmd.Process, nil
}

func (f *hostFleet) found() error {
	// The caller's own variables may name a real fleet.
	f.env = slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "TWINBOX_DIRECTORY") || strings.HasPrefix(v, "TWINBOX_TOKEN")
	})
	f.env = append(f.env, "TWINBOX_FLEET="+string(f.keys), "TWINBOX_DIRECTORY=http://"+f.address(0))
	token, err := f.twinbox("", "fleet", "init", "--valid", "1000h")
	if err == nil {
		err = os.WriteFile(f.keys.Path("join.token"), []byte(token), 0o600)
	}
	if err != nil {
		return err
	}
	settings, err := f.twinbox("", "fleet", "settings")
	if err == nil && !strings.Contains(settings, "grace") {
		_, err = f.twinbox(fmt.Sprintf("grace = %q\n%s", demoGrace, settings), "fleet", "settings", "-")
	}
	if err == nil {
		_, err = f.launch("healer", "fleet", "serve")
	}
	return err
}

func hostName(number int) string { return fmt.Sprint("host", number) }

// startHosts also runs those that an earlier run has added, and leaves out those that it has destroyed.
func (f *hostFleet) startHosts() error {
	for number := 1; number <= mostHosts; number++ {
		name := hostName(number)
		_, unknown := os.Stat(filepath.Join(f.Dir, name))
		_, gone := os.Stat(filepath.Join(f.Dir, name, "state"))
		var err error
		if unknown != nil && number <= f.Hosts {
			err = f.addHost(demoSites[(number-1)%len(demoSites)])
		} else if gone == nil {
			err = f.startAgent(name)
		}
		if err != nil {
			return err
		}
	}
	return f.await("the hosts", func(v directory.View) bool {
		for name := range f.agents {
			if v.Hosts[name].Pulse != healing.Alive {
				return false
			}
		}
		return true
	})
}

func (f *hostFleet) addHost(site string) error {
	for number := 1; number <= mostHosts; number++ {
		name := hostName(number)
		dir := filepath.Join(f.Dir, name)
		if _, err := os.Stat(dir); err == nil {
			continue
		}
		err := os.MkdirAll(filepath.Join(dir, "volume"), 0o755)
		if err == nil {
			_, err = f.twinbox("", "host", "join", "--token-file", f.keys.Path("join.token"), "--name", name, "--site", site, "--runner", "children",
				"--state", filepath.Join(dir, "state"), "--volume", filepath.Join(dir, "volume"),
				"--address", fmt.Sprint(f.network, ".", number), "--ports", fmt.Sprint(f.Port, "-", f.Port+portsOfAHost-1))
		}
		if err != nil {
			return errors.Join(err, os.RemoveAll(dir))
		}
		return f.startAgent(name)
	}
	return errors.New("the demo has no room for more hosts")
}

func (f *hostFleet) startAgent(name string) error {
	agent, err := f.launch(name, "host", "run", "--state", filepath.Join(f.Dir, name, "state"))
	if err == nil {
		f.agents[name] = agent
	}
	return err
}

// destroy gives the host's sides no time to say goodbye. Its empty folder keeps the name from being used again.
func (f *hostFleet) destroy(name string) error {
	agent, dir := f.agents[name], filepath.Join(f.Dir, name)
	if agent == nil {
		return fmt.Errorf("%q is not running", name)
	}
	delete(f.agents, name)
	_ = agent.Signal(syscall.SIGSTOP) // or it would start them again
	_ = filepath.WalkDir(filepath.Join(dir, "state"), func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == runner.PidFile {
			text, _ := os.ReadFile(path) // it may have ended
			if pid, _ := strconv.Atoi(strings.TrimSpace(string(text))); pid > 1 && isOf(pid, dir) {
				_ = syscall.Kill(pid, syscall.SIGKILL)
			}
		}
		return nil
	})
	_ = agent.Kill()
	var err error
	for range 10 { // a process that is being killed may still make a file
		if err = errors.Join(os.RemoveAll(filepath.Join(dir, "state")), os.RemoveAll(filepath.Join(dir, "volume"))); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// isOf guards against a file that has outlived its process, whose number may be another's by now.
func isOf(pid int, dir string) bool {
	words, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.Contains(string(words), dir+"/")
}

func (f *hostFleet) await(what string, done func(directory.View) bool) error {
	ctx, cancel := context.WithTimeout(f.ctx, readyTimeout)
	defer cancel()
	for !done(f.board.View()) {
		if !sleep.For(ctx, 50*time.Millisecond) {
			return fmt.Errorf("%s are not ready after %v; see the logs in %s", what, readyTimeout, f.Dir)
		}
	}
	return nil
}

// addPairs leaves an earlier run's pairs and accounts as they are.
func (f *hostFleet) addPairs() error {
	var accounts strings.Builder
	var added []*pair
	for number := 1; number <= f.Pairs; number++ {
		p := &pair{number: number}
		for i := range users {
			fmt.Fprintf(&accounts, "%s:{PLAIN}%s::::::pair=%s\n", p.user(i), password, p.name())
		}
		if _, exists := f.board.View().Pairs[p.name()]; exists {
			continue
		}
		if _, err := f.twinbox("", "pair", "add", "--no-wait", p.name()); err != nil {
			return err
		}
		added = append(added, p)
	}
	err := f.await("the pairs", func(v directory.View) bool {
		states := v.Plan(time.Now()).Pairs
		return !slices.ContainsFunc(added, func(p *pair) bool { return states[p.name()] != healing.Whole })
	})
	if err == nil {
		_, err = f.twinbox(accounts.String(), "account", "import", "-")
	}
	for _, p := range added {
		for i := 0; i < users && err == nil; i++ {
			err = f.await("the accounts", func(directory.View) bool {
				return f.deliver(p, p.user(i), "welcome", "Welcome to Twinbox", "Destroy one of this mailbox's two hosts, and the fleet makes another copy.") == nil
			})
		}
	}
	return err
}

// deliver tries both sides, as an MTA would.
func (f *hostFleet) deliver(p *pair, to, id, subject, text string) (err error) {
	seats := f.board.View().Pairs[p.name()].Entry.Seats
	for _, side := range rand.Perm(len(seats)) {
		if err = deliverAt(seats[side].Services.LMTP, "ab"[side:side+1], to, id, subject, text); err == nil {
			break
		}
	}
	return err
}
