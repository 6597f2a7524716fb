package main

import (
	"context"
	"fmt"
	"os"
	"reflect"

	"github.com/alecthomas/kong"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/accounts"
)

// A speller is a command that can find the accounts.
type speller interface{ accounts() accountFlags }

func (f directoryFlags) accounts() accountFlags { return accountFlags{directoryFlags: f} }
func (f accountFlags) accounts() accountFlags   { return f }
func (f lossFlags) accounts() accountFlags      { return mailFlags{adminFlags: f.adminFlags}.accounts() }

// respell gives each value that is tagged as an account the form of its international domain that the account has.
func respell(line *kong.Context) {
	command, ok := line.Selected().Target.Interface().(speller)
	if !ok {
		return
	}
	for _, part := range line.Path {
		value := part.Positional
		if part.Flag != nil {
			value = part.Flag.Value
		}
		if value == nil || !value.Tag.Has("account") {
			continue
		}
		if value.Target.Kind() == reflect.String {
			value.Target.SetString(ownForm(command, value.Target.String()))
			continue
		}
		for _, name := range value.Target.Seq2() {
			name.SetString(ownForm(command, name.String()))
		}
	}
}

// ownForm leaves a name as it was typed if nobody can tell. The command then reports what is wrong.
func ownForm(command speller, name string) (own string) {
	if auth.OtherForm(name) == "" {
		return name
	}
	f := command.accounts()
	err := f.withStore(f.mail(), func(ctx context.Context, store accounts.Store) (err error) {
		own, err = store.OwnForm(ctx, name)
		_, lone := store.(accounts.Side)
		if admin, asks := command.(interface{ askOwnForm(string) (string, error) }); err != nil && lone && asks {
			own, err = admin.askOwnForm(name)
		}
		return err
	})
	if err != nil || own == name {
		return name
	}
	fmt.Fprintf(os.Stderr, "Taking %s for %s.\n", name, own)
	return own
}

// askOwnForm is for somebody who has a token, and may not read the accounts.
func (f adminFlags) askOwnForm(name string) (string, error) {
	server, err := f.local()
	if err != nil {
		return "", err
	}
	return transfer.Client(server.Client).OwnForm(context.Background(), name)
}
