package main

import (
	"errors"
	"fmt"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

type accountLockCommand struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account, or '*@example.org' for each of a domain."`
}

func (c accountLockCommand) Run() error { return c.setLock("lock", c.Name, true) }

type accountUnlockCommand accountLockCommand

func (c accountUnlockCommand) Run() error {
	return c.setLock("unlock", c.Name, false)
}

func (f accountFlags) setLock(verb, pattern string, lock bool) error {
	if !strings.Contains(pattern, "*") {
		return f.setRules(verb, pattern, auth.ChangeLock(lock))
	}
	return f.apply(verb, pattern, auth.Settings{Rules: auth.ChangeDomainLock(lock)}, false, func(r auth.Record, _ string) error {
		if r.Rules.Lock && !r.Rules.ByDomain {
			fmt.Printf("%s was locked already, and stays so until you unlock it by its name\n", r.Name)
		}
		return nil
	})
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

const addApp = "app-password add"

func (c accountAppAddCommand) Run() error {
	typed, stored := auth.NewAppPassword()
	if err := c.setApp(addApp, c.Name, c.App, stored); err != nil {
		return err
	}
	_, err := fmt.Println(typed)
	return err
}

type accountAppRevokeCommand accountAppAddCommand

func (c accountAppRevokeCommand) Run() error {
	return c.setApp("app-password revoke", c.Name, c.App, "")
}

func (f accountFlags) setApp(verb, name, app, stored string) error {
	if strings.Contains(name, "*") {
		return errors.New("an app password is added or revoked for one account at a time")
	}
	return f.setRules(verb, name, auth.ChangeApp(app, stored))
}

func (f accountFlags) setRules(verb, pattern string, changes auth.RuleChanges) error {
	return f.apply(verb, pattern, auth.Settings{Rules: changes}, false, func(auth.Record, string) error { return nil })
}
