package main

import (
	"fmt"

	"twinbox.dev/twinbox/internal/ops/manage"
	"twinbox.dev/twinbox/internal/support/amount"
)

type undeleteCommand struct {
	queryFlags
	DeletedSince moment `group:"Conditions" placeholder:"WHEN" help:"It was deleted on that day or later, or within this time (2h)."`
	Into         string `placeholder:"FOLDER" help:"Put it all in this folder, and not where it was."`
	DryRun       bool   `help:"Only list the messages."`
	// Alone brings mail back during an outage. It is off because this side may lack some of the deleted mail, and can't see copies
	// that the peer has. Use it if the peer is down and the user can't wait. See journal/deleted-mail.md.
	Alone bool `help:"Go ahead though the sides are apart or catching up. Run it again afterwards, for what only the other side has."`
}

func (undeleteCommand) Help() string {
	return "With no condition it brings back all that was deleted within keep_deleted (14 days). Each message returns to its folder, with its flags and date, " +
		"under a new UID. Mail that the account still has is skipped, so the command can be run again."
}

func (c undeleteCommand) Run() (err error) {
	r := c.request(manage.Undelete)
	r.DeletedSince, r.DryRun, r.Apart = c.DeletedSince.at, c.DryRun, c.Alone || c.Apart
	if r.Into, err = intoFolder(c.Into); err != nil {
		return err
	}
	n, err := c.do(r)
	did := "Brought back"
	if c.DryRun {
		did = "Would bring back"
	}
	if !c.JSON && (err == nil || n > 0) {
		fmt.Printf("%s %s.\n", did, amount.Count(n, "message"))
	}
	return err
}
