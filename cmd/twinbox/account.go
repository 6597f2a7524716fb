package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/server"
)

type accountCommand struct {
	Add     accountAddCommand     `cmd:"" help:"Add an account. The password is asked for, or read from standard input."`
	Passwd  accountPasswdCommand  `cmd:"" help:"Change an account's password, and end its sessions."`
	Set     accountSetCommand     `cmd:"" help:"Change an account's quota or the services that it may use, or a shared mailbox's members."`
	Lock    accountLockCommand    `cmd:"" help:"Refuse an account's logins and end its sessions, even if it comes from a database. It still takes mail."`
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

// accountFlags is how a command finds the accounts to work on.
type accountFlags struct {
	directoryFlags
	File string `placeholder:"FILE" help:"An account file, in place of what the configuration names."`
}

// side is one side of a lone pair.
type side struct {
	roster.Files
	config *config.Config // nil for a bare --file
}

// with calls the one function that suits where the accounts are.
func (f accountFlags) with(inFile func(side) error, inFleet func(context.Context, *directory.Client) error) error {
	if f.File != "" {
		// This machine's own account file is no bare one, by whatever path it is named.
		c, err := config.Load(f.Config)
		if err == nil && !c.InFleet() && sameFile(c.Accounts, f.File) {
			return inFile(side{server.AccountFiles(c), c})
		}
		return inFile(side{Files: roster.Files{Accounts: f.File}})
	}
	if len(f.Directory) == 0 {
		c, err := config.Load(f.Config)
		if err != nil {
			return err
		}
		if !c.InFleet() {
			return inFile(side{server.AccountFiles(c), c})
		}
	}
	return f.withDirectory(inFleet)
}

func sameFile(x, y string) bool {
	xInfo, xErr := os.Stat(x)
	yInfo, yErr := os.Stat(y)
	return xErr == nil && yErr == nil && os.SameFile(xInfo, yInfo)
}

// hearPeer comes before a change that needs the peer. It returns nil once each side has the other's commands,
// or if the operator has said that the peer is gone. A bare file has no peer.
func (f accountFlags) hearPeer(s side, name string, why roster.NeedsPeer) error {
	if s.config == nil {
		return nil
	}
	err := f.spread(s, "sync", name)
	if err == nil || errors.Is(err, transfer.ErrPeerGone) {
		return nil
	}
	return fmt.Errorf("%s is unchanged, as %w.\nTry again when the sides are linked. If side %v is lost for good, "+
		"first run `twinbox declare-gone` here, or `twinbox resume` if status asks for that.\nThis command %w", name, why, s.config.Side().Peer(), err)
}

// edit is with for a change. In a lone pair it then has both servers follow, or says which didn't.
func (f accountFlags) edit(verb, name string, inFile func(side) error, inFleet func(context.Context, *directory.Client) error) error {
	return f.with(func(s side) error {
		s.Apart = true // most changes need not wait to find out
		err := inFile(s)
		if why, refused := errors.AsType[roster.NeedsPeer](err); refused {
			if err := f.hearPeer(s, name, why); err != nil {
				return err
			}
			s.Apart = false
			err = onceHeard(func() error { return inFile(s) })
		}
		if err != nil {
			return err
		}
		if err := f.spread(s, verb, name); err != nil {
			advice := "The other side makes the same change when the two are next linked."
			if s.Apart && verb != addApp && verb != "add" { // which may make another password
				advice += " If it takes mail before then, run this command there too."
			}
			fmt.Fprintf(os.Stderr, "Changed %s, but %v.\n%s\n", s.Accounts, err, advice)
		}
		return nil
	}, func(ctx context.Context, d *directory.Client) error {
		err := onceHeard(func() error { return inFleet(ctx, d) })
		if err == nil && verb != "add" { // a side that has not heard of a name asks the directory, or defers
			warnOfUnheard(d.Unheard(ctx))
		}
		return err
	})
}

func warnOfUnheard(sides []string) {
	if len(sides) > 0 {
		fmt.Fprintf(os.Stderr, "Changed the directory, but there is no word from %s.\n"+
			"A side that can't follow the directory lets clients in as before, until it can. One that is down, or runs 1.1.0, gives no word either: "+
			"see `twinbox status --fleet`.\n", strings.Join(sides, ", "))
	}
}

// renamePatience is how long a command waits for a pair to confirm the rename or removal that has freed a name.
const renamePatience = 15 * time.Second

func onceHeard(change func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := change(); !errors.Is(err, auth.ErrRenameUnheard) || time.Since(began) > renamePatience {
			return err
		}
	}
}

// spreadPatience is longer than any lease that a frozen peer may hold.
const spreadPatience = 90 * time.Second

func (f accountFlags) spread(s side, verb, name string) error {
	if s.config == nil {
		return errors.New("with --file no server is told")
	}
	local, err := adminFlags{configFlag: f.configFlag}.local()
	if err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), spreadPatience)
		defer cancel()
		var peer error
		if peer, err = transfer.Client(local.Client).SyncAccounts(ctx, verb, auth.Canonical(name)); peer != nil {
			return fmt.Errorf("could not reach or change side %v: %w", s.config.Side().Peer(), peer)
		}
	}
	if err != nil {
		return fmt.Errorf("could not reach side %v's server, nor through it side %v: %w", s.config.Side(), s.config.Side().Peer(), err)
	}
	return nil
}

// newPassword is part of the commands that set one. It is no flag, as others can read those.
type newPassword struct {
	Scheme string `default:"ARGON2ID" help:"How to store the password: ARGON2ID, BLF-CRYPT, SHA512-CRYPT, SHA256-CRYPT, SSHA or PLAIN."`
}

// read returns the password as it was typed, and as it is to be stored.
func (p newPassword) read() (typed, stored string, err error) {
	if typed, err = askPassword(); err == nil {
		stored, err = auth.Hash(p.Scheme, typed)
	}
	return typed, stored, err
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
	Pair     string    `placeholder:"NAME" help:"In a fleet, the pair to put it on. By default the one with the fewest accounts."`
	Members  []string  `placeholder:"NAME" account:"" help:"Make it a shared mailbox, which these accounts open with their own passwords."`
}

func (c accountAddCommand) Run() error {
	r := auth.Record{Account: auth.Account{Name: c.Name, Quota: int64(c.Quota), MessageQuota: int64(c.Messages)}, Members: c.Members}
	var typed string
	if len(c.Members) == 0 {
		var err error
		if typed, r.Password, err = c.read(); err != nil {
			return err
		}
	}
	return c.edit("add", c.Name, func(s side) error { return c.addTo(s, r, typed) }, func(ctx context.Context, d *directory.Client) error {
		pair, err := d.Add(ctx, r, c.Pair)
		if err == nil {
			fmt.Printf("%s is on pair %s.\n", r.Name, pair)
		}
		return err
	})
}

func (c accountAddCommand) addTo(s side, r auth.Record, typed string) (err error) {
	if r.Password, err = c.alike(s, r.Name, typed, r.Password); err != nil {
		return err
	}
	return s.Add(r, typed)
}

// alike salts a password as the other side would, if this user may read the pair's key. If not, it returns stored.
func (p newPassword) alike(s side, name, typed, stored string) (string, error) {
	if s.config != nil && typed != "" {
		if keys, unreadable := s.config.Peer.Keys(); unreadable == nil {
			return auth.HashAlike(p.Scheme, typed, []byte(keys[0]), name)
		}
	}
	return stored, nil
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
	typed, stored, err := c.read()
	if err != nil {
		return err
	}
	return c.edit("passwd", c.Name, func(s side) error {
		if c.Enable {
			return errors.New("--enable is for a fleet: on a lone pair, take nologin out of the account's line on both sides")
		}
		alike, err := c.alike(s, c.Name, typed, stored)
		if err != nil {
			return err
		}
		return s.SetPasswordAlike(c.Name, stored, alike)
	}, func(ctx context.Context, d *directory.Client) error {
		if c.Enable {
			return d.Enable(ctx, c.Name, stored)
		}
		return d.SetPassword(ctx, c.Name, stored)
	})
}
