package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/server/config"
)

type accountCommand struct {
	Add    accountAddCommand    `cmd:"" help:"Add an account. The password is asked for, or read from standard input."`
	Passwd accountPasswdCommand `cmd:"" help:"Change an account's password."`
	Remove accountRemoveCommand `cmd:"" help:"Stop an account's logins and deliveries. Its mail is kept."`
	Move   accountMoveCommand   `cmd:"" help:"Move an account to another pair of the fleet, while its mail flows."`
	List   accountListCommand   `cmd:"" help:"List the accounts."`
	Import accountImportCommand `cmd:"" help:"Add the accounts of a passwd-file to a fleet. Run it again to resume."`
}

// accountFlags is how a command finds the accounts to work on.
type accountFlags struct {
	directoryFlags
	File string `placeholder:"FILE" help:"An account file, in place of what the configuration names."`
}

// edit calls the one function that suits where the accounts are.
func (f accountFlags) edit(inFile func(path string) error, inFleet func(context.Context, *directory.Client) error) error {
	if f.File != "" {
		return inFile(f.File)
	}
	if len(f.Directory) == 0 {
		c, err := config.Load(f.Config)
		if err != nil {
			return err
		}
		if !c.InFleet() {
			return inFile(c.Accounts)
		}
	}
	return f.withDirectory(inFleet)
}

// newPassword is part of the commands that set one. It is no flag, as others can read those.
type newPassword struct {
	Scheme string `default:"ARGON2ID" help:"How to store the password: ARGON2ID, BLF-CRYPT, SHA512-CRYPT, SHA256-CRYPT, SSHA or PLAIN."`
}

// read returns the password as it is to be stored.
func (p newPassword) read() (string, error) {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		line, err := bufio.NewReader(os.Stdin).ReadString('\n')
		if err != nil && (err != io.EOF || line == "") {
			return "", fmt.Errorf("reading the password from standard input: %w", err)
		}
		return auth.Hash(p.Scheme, strings.TrimRight(line, "\r\n"))
	}
	var typed [2]string
	for i, prompt := range []string{"Password: ", "Again: "} {
		fmt.Fprint(os.Stderr, prompt)
		text, err := term.ReadPassword(int(os.Stdin.Fd()))
		fmt.Fprintln(os.Stderr)
		if err != nil {
			return "", err
		}
		typed[i] = string(text)
	}
	if typed[0] != typed[1] {
		return "", errors.New("the two passwords differ")
	}
	return auth.Hash(p.Scheme, typed[0])
}

type accountAddCommand struct {
	accountFlags
	newPassword
	Name     string      `arg:"" help:"The address, such as ann@example.org."`
	Quota    config.Size `placeholder:"SIZE" help:"The most mail that it may hold, such as 2GiB."`
	Messages uint32      `placeholder:"N" help:"The most messages that it may hold, in place of the server's max_account_messages."`
	Pair     string      `placeholder:"NAME" help:"In a fleet, the pair to put it on. By default the one with the fewest accounts."`
	Members  []string    `placeholder:"NAME" help:"Make it a shared mailbox, which these accounts open with their own passwords."`
}

func (c accountAddCommand) Run() error {
	r := auth.Record{Account: auth.Account{Name: c.Name, Quota: int64(c.Quota), MessageQuota: int64(c.Messages)}, Members: c.Members}
	if len(c.Members) == 0 {
		var err error
		if r.Password, err = c.read(); err != nil {
			return err
		}
	}
	return c.edit(func(path string) error { return auth.Add(path, r) }, func(ctx context.Context, d *directory.Client) error {
		pair, err := d.Add(ctx, r, c.Pair)
		if err == nil {
			fmt.Printf("%s is on pair %s.\n", r.Name, pair)
		}
		return err
	})
}

type accountPasswdCommand struct {
	accountFlags
	newPassword
	Name string `arg:"" help:"The account."`
}

func (c accountPasswdCommand) Run() error {
	stored, err := c.read()
	if err != nil {
		return err
	}
	return c.edit(func(path string) error { return auth.SetPassword(path, c.Name, stored) },
		func(ctx context.Context, d *directory.Client) error { return d.SetPassword(ctx, c.Name, stored) })
}

type accountRemoveCommand struct {
	accountFlags
	Name string `arg:"" help:"The account."`
}

func (c accountRemoveCommand) Run() error {
	return c.edit(func(path string) error { return auth.Remove(path, c.Name) },
		func(ctx context.Context, d *directory.Client) error { return d.Remove(ctx, c.Name) })
}
