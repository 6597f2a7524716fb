// Package agent is what runs on each host of a fleet. It runs every side that it finds on its disks, and a stand-in, reports on them,
// and does what healing.Pair.Task says. It may be killed after any step, and needs no directory to run what it has.
// See journal/agent.md, and journal/hosts-keys.md.
package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/ops/runner"
	"twinbox.dev/twinbox/internal/support/sleep"
	"twinbox.dev/twinbox/internal/support/trust"
)

// Options are those of Run.
type Options struct {
	State   string
	Program string // the installed one, which runs the sides
	Version string // of this one
	Log     *slog.Logger
}

// ErrUpgraded asks the caller to run the installed program in its place.
var ErrUpgraded = errors.New("another version is installed")

const (
	// lookEvery is for what has no signal. A copy that is on its way somewhere is looked at every hurryEvery.
	lookEvery, hurryEvery = time.Second, 40 * time.Millisecond
	// viewPause bounds the cost of a fleet's reports, each of which changes the board.
	viewPause = 5 * time.Millisecond
)

// A bell wakes one goroutine.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait reports false once ctx has ended.
func (b bell) wait(ctx context.Context, longest time.Duration) bool {
	select {
	case <-b:
	case <-time.After(longest):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// machine is what the parts of an agent share.
type machine struct {
	Options
	state     State
	host      Host
	we        trust.Identity
	runner    runner.Runner
	post      directory.Post
	notices   *directory.Notices
	installed *installed

	view     atomic.Pointer[directory.View]  // nil unless the directory is there
	settings atomic.Pointer[config.Settings] // the fleet's last good ones
	surveys  []atomic.Pointer[survey]        // one for each of the host's disks
	changed  bell                            // the report may have

	mu      sync.Mutex
	tenders map[string]*tender // for each pair that has a copy here, or has been ordered to since the start
	placing sync.Mutex         // is held while a new copy gets its slot and its volume
}

// current returns the directory as it is, or else an empty one, which orders nothing.
func (m *machine) current() (directory.View, bool) {
	if v := m.view.Load(); v != nil {
		return *v, true
	}
	return directory.View{}, false
}

func (m *machine) grace() time.Duration { return m.settings.Load().Grace.Duration }

// Run is the agent, until ctx ends.
func Run(ctx context.Context, o Options) error {
	state, lock, err := openState(o.State, false)
	if err != nil {
		return err
	}
	defer lock.Close()
	m, err := openMachine(o, state)
	if err != nil {
		return err
	}
	defer m.post.Client.Close()
	port, err := net.Listen("tcp", m.host.bind(0))
	if err != nil {
		return fmt.Errorf("the agent's port: %w", err)
	}
	defer port.Close()
	homes, err := state.homes()
	if err != nil {
		return err
	}
	if err := state.sweep(); err != nil {
		return err
	}
	defer m.runner.Close()

	var parts sync.WaitGroup
	defer parts.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	m.beginSurveys(ctx)
	begin := func(part func(context.Context)) { parts.Go(func() { part(ctx) }) }
	for _, home := range homes {
		begin(m.addTender(home.pair()).run)
	}
	board, keeper := m.post.Client.Board(o.Log), &standIn{machine: m, wake: newBell()}
	begin(board.Run)
	begin(m.notices.Run)
	begin(keeper.run)
	tests := &examiner{machine: m, as: keeper.process(), wake: newBell()}
	begin(tests.run)
	begin((&reporter{machine: m, standIn: keeper, examiner: tests, id: rand.Text()}).run)
	begin(func(ctx context.Context) { stop(m.serveKeys(ctx, port)) })
	o.Log.Info("the agent runs", "host", m.host.Name, "copies", len(homes), "version", o.Version)

	for tick := time.Tick(lookEvery); sleep.For(ctx, viewPause); {
		noticed := false
		select {
		case <-ctx.Done():
			continue
		case <-board.Changed():
		case <-m.notices.Changed():
			noticed = true
		case <-tick:
		}
		now := board.View()
		if !now.Current || !m.notices.Current() {
			m.view.Store(nil)
			continue
		}
		for _, t := range m.follow(now, noticed) {
			begin(t.run)
		}
		keeper.wake.ring()
		if noticed {
			tests.wake.ring()
		}
		if wanted := now.Hosts[m.host.Name].Wish.Upgrades(time.Now()); wanted != "" && wanted != o.Version && wanted == m.installed.version(ctx) {
			o.Log.Info("restarting for an upgrade", "version", wanted)
			return ErrUpgraded
		}
	}
	if err := context.Cause(ctx); errors.Is(err, errPort) {
		return err
	}
	return nil
}

func openMachine(o Options, state State) (m *machine, err error) {
	m = &machine{Options: o, state: state, installed: &installed{program: o.Program}, changed: newBell(), tenders: map[string]*tender{}}
	if m.host, err = state.Host(); err != nil {
		return nil, err
	}
	if m.we, err = state.identity(); err != nil {
		return nil, err
	}
	if m.runner = (&runner.Children{Program: o.Program, Log: o.Log}); m.host.Runner == Systemd {
		m.runner = &runner.Systemd{Program: o.Program, Units: "/etc/systemd/system"}
	}
	text, _ := os.ReadFile(state.path(settingsFile)) // the defaults will do until the directory answers
	settings, err := config.ParseSettings(string(text))
	if err != nil {
		settings, _ = config.ParseSettings()
	}
	m.settings.Store(&settings)
	client, err := directory.Open(authority.Reach(m.host.Endpoints, state.path(authority.CAFile), state.path(credentialFile)))
	if err != nil {
		return nil, err
	}
	m.post = directory.Post{Client: client, Host: m.host.Name}
	m.notices = m.post.Notices()
	return m, nil
}

func (m *machine) takeSettings() {
	text := m.notices.Settings("")
	settings, err := config.ParseSettings(text)
	if err == nil {
		m.settings.Store(&settings)
		_, err = update(m.state.path(settingsFile), []byte(text), secret)
	}
	if err != nil {
		m.Log.Error("can't take the fleet's settings", "error", err)
	}
}

func (m *machine) addTender(pair string) *tender {
	t := &tender{machine: m, pair: pair, home: m.state.Home(pair), wake: newBell(), unread: true, probe: probe{heardAt: time.Now()}}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tenders[pair] = t
	return t
}

// follow takes a new view, wakes the tenders that it concerns, and returns those that it has added. Only its caller changes their map.
func (m *machine) follow(now directory.View, noticed bool) (added []*tender) {
	last, wasCurrent := m.current()
	if noticed = noticed || !wasCurrent; noticed {
		m.takeSettings()
		defer m.changed.ring()
	}
	m.view.Store(&now)
	for name, p := range now.Pairs {
		switch t, was := m.tenders[name], last.Pairs[name]; {
		case t == nil && isHostable(name) && p.Task(m.host.Name, healing.Copy{}).Do != healing.Rest:
			added = append(added, m.addTender(name))
		case t != nil && (noticed || !p.Order.Equal(was.Order) || !p.Entry.Equal(was.Entry.Record)):
			t.wake.ring()
		}
	}
	return added
}
