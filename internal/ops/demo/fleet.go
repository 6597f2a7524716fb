package demo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/fleet/route"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/support/trust"
)

// fleet is what several pairs need and a lone one doesn't: a directory and a router, both in this process.
type fleet struct {
	endpoint            string
	socketmap, authHTTP config.Addresses
	imap                config.Addresses
	tokenFile           string // of the operator, who may open every pair
	stop                func()
}

// startFleet also enters the pairs and their accounts, and points the servers at the directory.
func startFleet(ctx context.Context, root string, pairs []*pair, ports *ports) (*fleet, error) {
	f := &fleet{tokenFile: filepath.Join(root, "operator.token")}
	var address config.Addresses
	if err := ports.take(&address, &f.socketmap, &f.authHTTP, &f.imap); err != nil {
		return nil, err
	}
	token := rand.Text()
	if err := os.WriteFile(f.tokenFile, []byte(token+"\n"), 0o600); err != nil {
		return nil, err
	}
	f.endpoint = "http://" + address.Port()
	member, err := embedded.Start(embedded.Options{Dir: filepath.Join(root, "directory"), Listen: address.Port()})
	if err != nil {
		return nil, err
	}
	where := config.Directory{Endpoints: []string{f.endpoint}}
	client, err := directory.Open(where)
	if err != nil {
		member.Close()
		return nil, err
	}
	routing, cancel := context.WithCancel(ctx)
	var router sync.WaitGroup
	f.stop = func() {
		cancel()
		router.Wait()
		client.Close()
		member.Close()
	}
	socketmap, err1 := listen.Open(config.Listener{Listen: f.socketmap}, quiet)
	web, err2 := listen.Open(config.Listener{Listen: f.authHTTP}, quiet)
	door, err3 := listen.Open(config.Listener{Listen: f.imap}, quiet)
	err = errors.Join(err1, err2, err3)
	for _, p := range pairs {
		if err == nil {
			err = p.enter(ctx, client, where, trust.KeyOfToken(token))
		}
	}
	if err != nil {
		f.stop()
		return nil, err
	}
	r := route.New(client.Atlas("", quiet), quiet)
	r.Doors.IMAP = door
	router.Go(func() { r.Run(routing, socketmap, web) })
	return f, nil
}

// enter puts a pair in the directory. Accounts that an earlier run has entered stay as they are.
func (p *pair) enter(ctx context.Context, client *directory.Client, where config.Directory, operator trust.PublicKey) error {
	entry := directory.Pair{Name: p.name()}
	for i, s := range p.sides {
		c := &s.config
		c.Pair, c.Directory, c.Accounts = entry.Name, where, ""
		c.Admin.Operators = map[string]trust.PublicKey{"operator": operator}
		entry.Sides[i] = directory.Side{IMAP: c.IMAP.Listen.Port(), LMTP: c.LMTP.Listen.Port(), Admin: c.Admin.Listen.Port()}
	}
	if err := client.AddPair(ctx, entry, true); err != nil {
		return err
	}
	return p.once("entered", func(path string) error {
		records, err := auth.List(filepath.Join(p.dir, accountFile))
		if err != nil {
			return err
		}
		for _, r := range records {
			if _, err = client.Account(ctx, r.Name); errors.Is(err, auth.ErrUnknown) {
				_, err = client.Add(ctx, r, entry.Name)
			}
			if err != nil {
				return err
			}
		}
		return touch(path)
	})
}

func (f *fleet) describe(out io.Writer) {
	fmt.Fprintf(out, `
Each pair has %[1]d users: u0 to u%[2]d are on pair1, and so on. The directory knows where:
  export TWINBOX_DIRECTORY=%[3]s
  %[7]s pair list
  %[7]s account list
Each pair has its own key and token. To inspect or export any account through any server, be the operator:
  export TWINBOX_TOKEN_FILE=%[8]s
A router takes every user's IMAP, and follows a failover:
  curl --user %[6]s:%[10]s imap://%[9]s/
It also answers Postfix at %[4]s, and nginx:
  curl -i -H 'Auth-Protocol: imap' -H 'Auth-User: %[6]s' http://%[5]s/auth
`, users, users-1, f.endpoint, f.socketmap, f.authHTTP, user(users), command(), f.tokenFile, f.imap, password)
}
