package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
)

type driveCommand struct {
	trafficFlags
	IMAP         []string `required:"" placeholder:"A,B" help:"The two sides' IMAP addresses."`
	LMTP         []string `required:"" placeholder:"A,B" help:"The two sides' LMTP addresses."`
	Admin        string   `placeholder:"ADDR" help:"Either side's admin address. With it the run ends by asking you to cut the link, to prove that each side has every body."`
	Record       string   `required:"" type:"path" help:"The file to write."`
	FirstAccount int      `help:"N in the first account's name, uN@example.test. Each run needs accounts that were never used."`
	Password     string   `default:"secret" help:"The password of those accounts."`
}

func (c *driveCommand) Run(ctx context.Context) error {
	if len(c.IMAP) != 2 || len(c.LMTP) != 2 {
		return errors.New("--imap and --lmtp each take two addresses, a's and then b's, with a comma between")
	}
	plan, err := c.plan()
	if err != nil {
		return err
	}
	target := chaos.Target{Password: c.Password, Admin: c.Admin, Sides: map[history.Side]chaos.Endpoint{}}
	for i, side := range history.Sides() {
		target.Sides[side] = chaos.Endpoint{IMAP: c.IMAP[i], LMTP: c.LMTP[i]}
	}
	for i := range c.Accounts {
		target.Accounts = append(target.Accounts, pair.User(c.FirstAccount+i))
	}
	clients, err := chaos.NewClients(target, c.Record, plan.Seed)
	if err != nil {
		return err
	}
	if c.Admin != "" {
		operator := chaos.NewOperator(clients, os.Stdin, os.Stdout)
		clients.Part = func() chaos.Repair { return operator.Cut(ctx) }
	} else {
		fmt.Println("Without --admin the link stays up at the end, so a side that lacks a body can pass by reading it from its peer.")
	}
	if err = clients.Prepare(ctx); err == nil {
		fmt.Printf("The sides are linked. Faults may begin, and must end within %v.\n", plan.Duration)
		err = clients.Drive(ctx, plan)
	}
	fmt.Printf("Next: twinlab check %s FAULTS, with the faults written as test/README.md says.\n", c.Record)
	return errors.Join(err, clients.Close())
}
