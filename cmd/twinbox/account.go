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

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/ops/accounts"
)

type accountCommand struct {
	Add     accountAddCommand     `cmd:"" help:"Add an account. The password is asked for, or read from standard input."`
	Passwd  accountPasswdCommand  `cmd:"" help:"Change an account's password, and end its sessions."`
	Set     accountSetCommand     `cmd:"" help:"Change an account's quota or the services that it may use, or a shared mailbox's members."`
	Lock    accountLockCommand    `cmd:"" help:"Refuse an account's logins, end its sessions and stop its forwards, even if it comes from a database. It still takes mail."`
	Unlock  accountUnlockCommand  `cmd:"" help:"Lift that lock."`
	App     accountAppCommand     `cmd:"" name:"app-password" help:"Add or revoke a password for one app or device."`
	Remove  accountRemoveCommand  `cmd:"" help:"Stop an account's logins and deliveries, and end its sessions. Its mail is erased after keep_removed (30 days)."`
	Restore accountRestoreCommand `cmd:"" help:"Undo a removal, with the account's password and mail."`
	Erase   accountEraseCommand   `cmd:"" help:"Erase a removed account's mail now, on both sides and for good."`
	Rename  accountRenameCommand  `cmd:"" help:"Give an account another name. It keeps its mail and its UIDs."`
	Accept  accountAcceptCommand  `cmd:"" help:"Take the database's word that a name has a new owner."`
	Follow  accountFollowCommand  `cmd:"" help:"Keep a fleet's directory up to date with a database of accounts."`
	Move    accountMoveCommand    `cmd:"" help:"Move an account to another pair of the fleet, while its mail flows."`
	List    accountListCommand    `cmd:"" help:"List the accounts."`
	Import  accountImportCommand  `cmd:"" help:"Add the accounts of a passwd-file to a fleet. Run it again to resume."`

	LastLogin accountLastLoginCommand `cmd:"" help:"Say when each account last logged in, to each service."`
}

// newPassword is part of the commands that set one. It is no flag, as others can read those.
type newPassword struct {
	Scheme string `default:"ARGON2ID" help:"How to store the password: ARGON2ID, BLF-CRYPT, SHA512-CRYPT, SHA256-CRYPT, SSHA or PLAIN."`
}

func (p newPassword) read() (accounts.Password, error) {
	typed, err := askPassword()
	if err != nil {
		return accounts.Password{}, err
	}
	return accounts.NewPassword(p.Scheme, typed)
}

func askPassword() (string, error) {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		line, err := bufio.NewReader(os.Stdin).ReadString('\n')
		if err != nil && (err != io.EOF || line == "") {
			return "", fmt.Errorf("reading the password from standard input: %w", err)
		}
		return strings.TrimRight(line, "\r\n"), nil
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
	return typed[0], nil
}

type accountAddCommand struct {
	accountFlags
	newPassword
	Name     string    `arg:"" help:"The address, such as ann@example.org."`
	Quota    quotaFlag `placeholder:"SIZE" help:"The most mail that it may hold, such as 2GiB, or unlimited."`
	Messages uint32    `placeholder:"N" help:"The most messages that it may hold, in place of the server's max_account_messages."`
	Pair     string    `placeholder:"NAME" help:"In a fleet, the pair to put it on. By default its domain's, while that has room, or else the emptiest."`
	Members  []string  `placeholder:"NAME" account:"" help:"Make it a shared mailbox, which these accounts open with their own passwords."`
}

func (c accountAddCommand) Run() (err error) {
	n := accounts.New{Account: auth.Account{Name: c.Name, Quota: int64(c.Quota), MessageQuota: int64(c.Messages)}, Members: c.Members, Pair: c.Pair}
	if len(c.Members) == 0 {
		if n.Password, err = c.read(); err != nil {
			return err
		}
	}
	result, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) { return do.Add(ctx, n) })
	for _, a := range result.Accounts {
		if a.Pair != "" {
			fmt.Printf("%s is on pair %s.\n", a.Name, a.Pair)
		}
	}
	return err
}

type accountPasswdCommand struct {
	accountFlags
	newPassword
	// Enable lets a suspended account in again. The gain was not measured. It is off so that a new password ends no suspension by
	// accident. Use it when the suspension is over. See journal/bugs/T13-a-new-password-lifted-nologin.md.
	Enable bool   `help:"In a fleet, also lift the account's nologin."`
	Name   string `arg:"" account:"" help:"The account."`
}

func (c accountPasswdCommand) Run() error {
	password, err := c.read()
	if err != nil {
		return err
	}
	_, err = c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.SetPassword(ctx, c.Name, password, c.Enable)
	})
	return err
}
