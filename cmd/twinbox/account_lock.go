package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/ops/accounts"
	"twinbox.dev/twinbox/internal/ops/manage"
)

type accountUnlockCommand struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account, or '*@example.org' for each of a domain."`
}

func (c accountUnlockCommand) Run() error {
	result, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.Unlock(ctx, c.Name)
	})
	sayLockedByName(c.Name, result)
	return err
}

type accountLockCommand struct {
	accountFlags
	Name         string `arg:"" account:"" help:"The account, or '*@example.org' for each of a domain."`
	KeepForwards bool   `help:"Let the account's own Sieve script go on forwarding its mail, as for somebody who has left."`
}

func (c accountLockCommand) Run() error {
	result, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.Lock(ctx, c.Name, c.KeepForwards)
	})
	sayLockedByName(c.Name, result)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w\n%s\nThe directory needs most of its members, so don't count on the lock anywhere else, and repeat this when they are back. "+
			"`twinbox sessions end` still reaches the shared mailboxes of other pairs", err, c.lockOnThisPair())
	}
	if err == nil {
		c.sayWhatStays(result.Accounts)
	}
	return err
}

// lockOnThisPair is for when the directory is away, and returns what came of it.
func (c accountLockCommand) lockOnThisPair() string {
	own, err := c.mail().local()
	if err != nil || strings.Contains(c.Name, "*") {
		return "Meanwhile a pair can lock its own accounts: run this on one of its servers, for each by its name."
	}
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	said, err := own.Lock(ctx, c.Name, c.KeepForwards)
	if err != nil {
		return "This server could not lock it by itself either: " + err.Error()
	}
	return strings.Join(said, "\n")
}

func sayLockedByName(pattern string, result accounts.Result) {
	for _, a := range result.Accounts {
		if strings.Contains(pattern, "*") && a.Rules.Lock && !a.Rules.ByDomain {
			fmt.Printf("%s was locked already, and stays so until you unlock it by its name\n", a.Name)
		}
	}
}

// sayWhatStays names what a thief may have left behind, and no lock takes away.
func (c accountLockCommand) sayWhatStays(locked []accounts.Account) {
	for _, a := range locked {
		if apps := slices.Sorted(maps.Keys(a.AllRules().Apps)); len(apps) > 0 {
			fmt.Printf("%s has app passwords, which work again once it is unlocked: %s\n", a.Name, strings.Join(apps, ", "))
		}
		for _, member := range a.Members {
			fmt.Printf("%s has a member, who gets in again once it is unlocked: %s\n", a.Name, auth.NameOf(member))
		}
	}
	if c.File != "" { // which need be no server's
		return
	}
	guests, err := c.guests()
	if len(guests) > 0 {
		fmt.Println("A lock can stop forwards, but shared folders stay open. To take these rights away, run `twinbox acl remove`:")
	}
	for _, g := range guests {
		fmt.Println(printable(fmt.Sprintf("%s  %s  %s  %s", g.Account, g.Folder, g.Who, g.Rights)))
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "Shared folders stay open, and could not be listed. Run `twinbox acl list` later: %v\n", err)
	}
}

// guests doesn't wait long, as the lock is made, and its command must end even if the servers hang.
func (c accountLockCommand) guests() ([]manage.Access, error) {
	const patience = 5 * time.Second
	var found []manage.Access
	listed := make(chan error, 1)
	go func() {
		var problems error
		err := c.mail().ask(manage.Request{Verb: manage.ListRights, Account: c.Name}, func(line manage.Line) {
			if line.Access != nil {
				found = append(found, *line.Access)
			} else if line.Problem != "" {
				problems = errors.Join(problems, errors.New(printable(line.Problem)))
			}
		})
		listed <- errors.Join(err, problems)
	}()
	select {
	case err := <-listed:
		return found, err
	case <-time.After(patience):
		return nil, errors.New("no server has answered")
	}
}
