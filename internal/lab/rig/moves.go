package rig

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/replication/replica"
)

type allAccounts struct{}

func (allAccounts) Named(name string) (auth.Account, error) { return auth.Account{Name: name}, nil }
func (allAccounts) Here(name string) (auth.Account, bool)   { return auth.Account{Name: name}, true }
func (allAccounts) AwaitMissed(string) error                { return nil }
func (allAccounts) WithKey(key string) (auth.Account, bool) { return auth.Account{Name: key}, true }

// Dial connects to an IMAP server on which all accounts may share folders.
func Dial(r *Rig, side int) *Client {
	s := imap.NewServer(imap.Options{Store: r.Sides[side], Auth: Anybody{},
		Sharing: namespace.Options{Accounts: allAccounts{}, Between: func(_, _ string) bool { return true }}})
	return r.Connect(s.Serve, func() { s.Close() })
}

// RunCommands logs in, and runs some commands that must succeed.
func RunCommands(r *Rig, side int, account string, commands ...string) *Client {
	r.T.Helper()
	c := Dial(r, side)
	r.Must(errors.Join(c.Do("LOGIN "+account+" secret"), c.Do("SELECT INBOX")))
	for _, command := range commands {
		r.Must(c.Do(command))
	}
	return c
}

const MovedMessages = 3

// StartOldPair starts both pairs, and returns the one that has the account.
func StartOldPair(r *Rig) *Rig {
	old, ctx := NewRig(r.T), r.T.Context()
	r.Pair()
	old.Pair()
	h := old.Sides[A].Open(AccountAt(A))
	defer h.Close()
	for i := range MovedMessages {
		body, err := old.Sides[A].Receive(ctx, strings.NewReader(fmt.Sprint("message ", i)))
		old.Must(err)
		_, err = h.Append(ctx, mailbox.Inbox, mailbox.Quota{}, backend.NewMessage{Body: body, Date: time.Now()})
		body.Release()
		old.Must(err)
	}
	return old
}

func VacateAccount(acc replica.Installer) error {
	acc.Vacate()
	return nil
}

// CopyAccount sends the bodies, and returns the step that copies the rest.
func CopyAccount(from, to *Rig, account string) func(replica.Installer) error {
	ctx, source, target := from.T.Context(), from.Sides[A], to.Sides[A]
	var outline, parcel *merge.Parcel
	to.Must(target.Survey(ctx, account, func(acc replica.Reader) { outline = acc.Outline() }))
	from.Must(source.Survey(ctx, account, func(acc replica.Reader) { parcel, _ = acc.Pack(outline) }))
	var pins []backend.Body
	for i := range MovedMessages {
		pin, err := target.Keep(ctx, strings.NewReader(fmt.Sprint("message ", i)))
		to.Must(err)
		pins = append(pins, pin)
	}
	return func(acc replica.Installer) error {
		for _, pin := range pins {
			defer pin.Release()
		}
		return acc.Mirror(parcel)
	}
}

// MoveAccount takes the steps of package move.
func MoveAccount(from, to *Rig, account string) {
	ctx := from.T.Context()
	to.Must(to.Sides[A].Install(ctx, account, VacateAccount))
	to.Must(to.Sides[A].Install(ctx, account, CopyAccount(from, to, account)))
	from.Must(from.Sides[A].Install(ctx, account, VacateAccount))
}

func ExpectMessages(r *Rig, when, account string, want int) {
	r.T.Helper()
	r.Settle()
	for side := range r.Sides {
		if v, err := r.List(side, account); err != nil || len(v.Listed) != want {
			r.T.Errorf("%s, side %d has %d messages, want %d (%v)", when, side, len(v.Listed), want, err)
		}
	}
}
