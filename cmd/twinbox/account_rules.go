package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"twinbox.dev/twinbox/internal/ops/accounts"
)

type accountLockCommand struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account, or '*@example.org' for each of a domain."`
}

func (c accountLockCommand) Run() error { return c.setLock(true) }

type accountUnlockCommand accountLockCommand

func (c accountUnlockCommand) Run() error { return accountLockCommand(c).setLock(false) }

func (c accountLockCommand) setLock(lock bool) error {
	result, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.SetLock(ctx, c.Name, lock)
	})
	for _, a := range result.Accounts {
		if strings.Contains(c.Name, "*") && a.Rules.Lock && !a.Rules.ByDomain {
			fmt.Printf("%s was locked already, and stays so until you unlock it by its name\n", a.Name)
		}
	}
	if lock && errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w\nA lock needs most of the directory's members, so don't count on the lock, and repeat this when they are back. "+
			"Meanwhile `twinbox sessions end` works on a server, but keeps nobody from logging in again", err)
	}
	return err
}

type accountAppCommand struct {
	Add    accountAppAddCommand    `cmd:"" help:"Make a random password for one app or device, and print it this once."`
	Revoke accountAppRevokeCommand `cmd:"" help:"Revoke one, and end its sessions."`
}

type accountAppAddCommand struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account."`
	App  string `arg:"" help:"The password's name, such as phone."`
}

func (c accountAppAddCommand) Run() error {
	var password string
	_, err := c.run(func(ctx context.Context, do accounts.Commands) (result accounts.Result, err error) {
		password, result, err = do.AddApp(ctx, c.Name, c.App)
		return result, err
	})
	if err == nil {
		_, err = fmt.Println(password)
	}
	return err
}

type accountAppRevokeCommand accountAppAddCommand

func (c accountAppRevokeCommand) Run() error {
	_, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.RevokeApp(ctx, c.Name, c.App)
	})
	return err
}
