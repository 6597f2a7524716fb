package main

import (
	"context"
	"fmt"

	"twinbox.dev/twinbox/internal/ops/accounts"
)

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
