package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/access"
	"twinbox.dev/twinbox/internal/ops/console"
	"twinbox.dev/twinbox/internal/support/trust"
)

// serveConsole serves it from this process, as any server may be destroyed.
func (f *hostFleet) serveConsole(client *directory.Client) error {
	token, err := config.ReadToken(f.keys.Path(authority.OperatorFile))
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", f.address(1))
	if err != nil {
		return err
	}
	keyring := client.Keyring("", func() trust.Identity { return trust.OfToken(token) }, quiet)
	mux := http.NewServeMux()
	console.Mount(mux, console.Options{Pairs: client.Pairs, Keyring: keyring, Hosts: func() healing.Fleet { return f.board.View().Fleet }, HostControls: f,
		PairOf: func(account string) string {
			a, _ := client.Account(f.ctx, account) // the page then says that no pair has it
			return a.Pair
		}})
	c := &config.Config{Admin: config.Admin{Operators: map[string]trust.PublicKey{"fleet": trust.KeyOfToken(token)}}}
	f.running.Go(func() { keyring.Run(f.ctx) })
	f.running.Go(func() { access.NewGate(access.Options{Config: c, Log: quiet}).Serve(f.ctx, l, mux) })
	f.describe(token)
	return nil
}

// ServeHTTP takes the console's buttons.
func (f *hostFleet) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.Method == http.MethodPost {
		if err := f.press(r.FormValue("action"), r.FormValue("name")); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{"load": f.loaded(), "grace": demoGrace.String(), "account": user(0)}) // fails only if the browser has gone
}

func (f *hostFleet) press(action, name string) (err error) {
	switch {
	case action == "load" && !f.loaded():
		f.load, f.stopLoad = context.WithTimeout(f.ctx, longestLoad)
		f.startLoad(f.load)
	case action == "stop" && f.loaded():
		f.stopLoad()
	case action == "destroy":
		err = f.destroy(name)
	case action == "drain" && f.agents[name] != nil:
		_, err = f.twinbox("", "host", "drain", "--no-wait", name)
	case action == "add" && slices.Contains(demoSites[:], name):
		err = f.addHost(name)
	}
	return err
}

func (f *hostFleet) startLoad(ctx context.Context) {
	for number := 1; number <= f.Pairs; number++ {
		p := &pair{number: number}
		send := func(to string) {
			subject := fmt.Sprintf("%s (%s)", subjects[rand.N(len(subjects))], time.Now().Format(time.TimeOnly))
			_ = f.deliver(p, to, fmt.Sprint("load", rand.Uint64()), subject, "This is the demo's load.") // both hosts may have been destroyed
		}
		go repeat(ctx, 3*time.Second, func() { send(p.user(0)) })
		go repeat(ctx, 100*time.Millisecond, func() { send(p.user(1 + rand.N(users-1))) })
	}
}

func (f *hostFleet) describe(token string) {
	fmt.Fprintf(f.Out, "A fleet is up. Its hosts' disks and logs are in %s.\n\n", f.Dir)
	table, pairs := tabwriter.NewWriter(f.Out, 0, 0, 3, ' ', 0), f.board.View().Pairs
	for number := 1; number <= f.Pairs; number++ {
		name := (&pair{number: number}).name()
		for side, seat := range pairs[name].Entry.Seats {
			fmt.Fprintf(table, "  %s side %c\ton %s\tIMAP %s\tLMTP %s\n", name, "ab"[side], seat.Host, seat.Services.IMAP, seat.Services.LMTP)
		}
	}
	table.Flush()
	fmt.Fprintf(f.Out, `
Each pair has %[1]d users, with the password %[2]s: %[3]s to u%[4]d are on pair1, and so on.

Open the console, where you can destroy a host and watch the fleet heal:

  %[5]s

Or try this in another terminal:

  . '%[6]s'
  %[7]s host list
  %[7]s host drain host1
  %[7]s status --fleet

Ctrl-C stops everything.
`, users, password, user(0), users-1, console.Link(f.address(1), token), strings.ReplaceAll(f.keys.Path(authority.EnvironmentFile), "'", `'\''`), command())
}
