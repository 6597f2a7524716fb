package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"golang.org/x/term"

	"twinbox.dev/twinbox/internal/auth"
	"twinbox.dev/twinbox/internal/config"
)

type accountCommand struct {
	Add    accountAddCommand    `cmd:"" help:"Add an account. The password is asked for, or read from standard input."`
	Passwd accountPasswdCommand `cmd:"" help:"Change an account's password."`
	Remove accountRemoveCommand `cmd:"" help:"Stop an account's logins and deliveries. Its mail is kept."`
	List   accountListCommand   `cmd:"" help:"List the accounts."`
}

// accountFile is how a command finds the file to work on.
type accountFile struct {
	configFlag
	File string `placeholder:"FILE" help:"The account file, in place of the one that the configuration names."`
}

func (f accountFile) path() (string, error) {
	if f.File != "" {
		return f.File, nil
	}
	c, err := config.Load(f.Config)
	if err != nil {
		return "", err
	}
	return c.Accounts, nil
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
	accountFile
	newPassword
	Name    string      `arg:"" help:"The address, such as ann@example.org."`
	Quota   config.Size `placeholder:"SIZE" help:"The most mail that it may hold, such as 2GiB."`
	Members []string    `placeholder:"NAME" help:"Make it a shared mailbox, which these accounts open with their own passwords."`
}

func (c accountAddCommand) Run() error {
	path, err := c.path()
	if err != nil {
		return err
	}
	r := auth.Record{Account: auth.Account{Name: c.Name, Quota: int64(c.Quota)}, Members: c.Members}
	if len(c.Members) == 0 {
		if r.Password, err = c.read(); err != nil {
			return err
		}
	}
	return auth.Add(path, r)
}

type accountPasswdCommand struct {
	accountFile
	newPassword
	Name string `arg:"" help:"The account."`
}

func (c accountPasswdCommand) Run() error {
	path, err := c.path()
	if err != nil {
		return err
	}
	stored, err := c.read()
	if err != nil {
		return err
	}
	return auth.SetPassword(path, c.Name, stored)
}

type accountRemoveCommand struct {
	accountFile
	Name string `arg:"" help:"The account."`
}

func (c accountRemoveCommand) Run() error {
	path, err := c.path()
	if err != nil {
		return err
	}
	return auth.Remove(path, c.Name)
}

type accountListCommand struct {
	accountFile
	JSON bool `name:"json" help:"Print a JSON object for each account."`
}

func (c accountListCommand) Run() error {
	path, err := c.path()
	if err != nil {
		return err
	}
	records, err := auth.List(path)
	if err != nil {
		return err
	}
	if c.JSON {
		return listJSON(records)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, r := range records {
		line := r.Name
		if r.Quota > 0 {
			line += "\tquota " + config.Size(r.Quota).String()
		}
		if len(r.Members) > 0 {
			line += "\tshared by " + strings.Join(r.Members, ", ")
		}
		fmt.Fprintln(table, line)
	}
	return table.Flush()
}

func listJSON(records []auth.Record) error {
	out := json.NewEncoder(os.Stdout)
	for _, r := range records {
		err := out.Encode(struct {
			Name    string   `json:"name"`
			Quota   int64    `json:"quota,omitempty"`
			Members []string `json:"members,omitempty"`
		}{r.Name, r.Quota, r.Members})
		if err != nil {
			return err
		}
	}
	return nil
}
