package main

import (
	"context"
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/transfer"
)

type accountLockCommand struct {
	accountFlags
	Name string `arg:"" help:"The account, or '*@example.org' for each of a domain."`
}

func (c accountLockCommand) Run() error { return c.setLock("lock", c.Name, true) }

type accountUnlockCommand accountLockCommand

func (c accountUnlockCommand) Run() error {
	return c.setLock("unlock", c.Name, false)
}

// setLock names the accounts of a domain that are locked already, as there is only one kind of lock: unlocking the domain also lifts one that had another reason.
func (f accountFlags) setLock(verb, pattern string, lock bool) error {
	return f.forEach(pattern, func(name string, trial bool) error {
		if trial && lock {
			before, _, err := f.apply(verb, name, auth.Settings{}, true)
			if err == nil && before.Rules.Lock {
				fmt.Printf("%s was locked already: lock it again if you unlock the domain\n", name)
			}
		}
		_, _, err := f.apply(verb, name, auth.Settings{Rules: auth.ChangeLock(lock)}, trial)
		return err
	})
}

type accountAppCommand struct {
	Add    accountAppAddCommand    `cmd:"" help:"Make a random password for one app or device, and print it this once."`
	Revoke accountAppRevokeCommand `cmd:"" help:"Revoke one, and end its sessions."`
}

type accountAppAddCommand struct {
	accountFlags
	Name string `arg:"" help:"The account."`
	App  string `arg:"" help:"The password's name, such as phone."`
}

const addApp = "app-password add"

func (c accountAppAddCommand) Run() error {
	typed, stored := auth.NewAppPassword()
	if err := c.setRules(addApp, c.Name, auth.ChangeApp(c.App, stored)); err != nil {
		return err
	}
	_, err := fmt.Println(typed)
	return err
}

type accountAppRevokeCommand accountAppAddCommand

func (c accountAppRevokeCommand) Run() error {
	return c.setRules("app-password revoke", c.Name, auth.ChangeApp(c.App, ""))
}

func (f accountFlags) setRules(verb, name string, changes auth.RuleChanges) error {
	_, _, err := f.apply(verb, name, auth.Settings{Rules: changes}, false)
	return err
}

// checkObeyed refuses to change rules that a running side would ignore. With no server to ask, the change waits for the link like any other.
func (f accountFlags) checkObeyed(s side) error {
	local, err := adminFlags{configFlag: f.configFlag}.local()
	if s.config == nil || err != nil {
		return nil
	}
	err = transfer.Client(local.Client).CheckRulesObeyed(context.Background())
	if errors.Is(err, auth.ErrRulesIgnored) {
		return fmt.Errorf("nothing was changed, as a side of this pair %w, or stop it", err)
	}
	return nil
}
