package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/accounts"
	"twinbox.dev/twinbox/internal/server"
)

// accountFlags is how a command finds the accounts to work on.
type accountFlags struct {
	directoryFlags
	File      string `placeholder:"FILE" help:"An account file, in place of what the configuration names."`
	TokenFile string `placeholder:"FILE" env:"TWINBOX_TOKEN_FILE" help:"Your own token, in place of the pair's, for what takes the servers' word."`
}

// mail is how an account command reaches the servers.
func (f accountFlags) mail() (m mailFlags) {
	m.configFlag, m.etcdFlags, m.TokenFile = f.configFlag, f.etcdFlags, f.TokenFile
	return m
}

// run runs a command on the store that the flags name, and prints its warnings.
func (f accountFlags) run(command func(context.Context, accounts.Commands) (accounts.Result, error)) (result accounts.Result, err error) {
	err = f.withStore(f.mail(), func(ctx context.Context, store accounts.Store) (err error) {
		result, err = command(ctx, accounts.Commands{Store: store, Agent: agent()})
		return err
	})
	for _, w := range result.Warnings {
		fmt.Fprintln(os.Stderr, w.Text)
	}
	return result, err
}

func (m mailFlags) withStore(use func(context.Context, accounts.Store) error) error {
	return m.accounts().withStore(m, use)
}

// withStore lends the store that the flags name. It reaches the servers as via does.
func (f accountFlags) withStore(via mailFlags, use func(context.Context, accounts.Store) error) error {
	c, err := config.Load(f.Config)
	lone := err == nil && !c.InFleet()
	switch {
	case f.File != "" && !(lone && sameFile(c.Accounts, f.File)): // this machine's own is no bare file, by whatever path it is named
		return use(context.Background(), accounts.Side{Files: roster.Files{Accounts: f.File}, Servers: adminPorts{via}})
	case f.File != "", len(f.Directory) == 0 && lone:
		return use(context.Background(), accounts.Side{Files: server.AccountFiles(c), Config: c, Servers: adminPorts{via}})
	case len(f.Directory) == 0 && err != nil:
		return err
	}
	return f.withDirectory(func(ctx context.Context, d *directory.Client) error {
		return use(ctx, accounts.Fleet{Directory: d, Servers: adminPorts{via}})
	})
}

func sameFile(x, y string) bool {
	xInfo, xErr := os.Stat(x)
	yInfo, yErr := os.Stat(y)
	return xErr == nil && yErr == nil && os.SameFile(xInfo, yInfo)
}

// adminPorts implements accounts.Servers.
type adminPorts struct{ via mailFlags }

func (p adminPorts) Sync(ctx context.Context, verb, name string) (peer, err error) {
	local, err := p.via.local()
	if err != nil {
		return nil, err
	}
	return transfer.Client(local.Client).SyncAccounts(ctx, verb, name)
}

func (p adminPorts) Keys(ctx context.Context, names []string) ([]string, error) {
	local, err := p.via.local()
	if err != nil {
		return nil, err
	}
	keys, err := transfer.Client(local.Client).Keys(ctx, names)
	if err == nil {
		return keys, nil
	}
	peer := transfer.Client{Address: local.config.AdminAddresses()[local.config.Side().Peer()], Via: local.Via}
	keys, peerErr := peer.Keys(ctx, names)
	if peerErr != nil {
		return nil, errors.Join(err, peerErr)
	}
	return keys, nil
}

func (p adminPorts) MayErase(_ context.Context, key string) error {
	return p.via.withServers(func(ctx context.Context, find finder) error { return accounts.AskToErase(ctx, find, key) })
}
