package main

import (
	"fmt"
	"os"

	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/amount"
)

type verifyCommand struct {
	adminFlags
	JSON bool `help:"Print JSON."`
}

func (verifyCommand) Help() string {
	return "Each side reads all its mail at full speed, and repairs what it can from the other. Exits with 0 if both copies " +
		"are now whole and the same, 1 if not everything could be checked or copied, and 2 if some damage could not be repaired or mail may be missing."
}

func (c verifyCommand) Run() error {
	server, err := c.local()
	if err != nil {
		return err
	}
	ctx, stop := untilSignal()
	defer stop()
	if !c.JSON {
		fmt.Fprintln(os.Stderr, "Reading all mail on both sides. Ctrl-C stops that, and does no harm.")
	}
	sides, err := server.Verify(ctx)
	if err != nil {
		return err
	}
	health, verdict := judgeVerified(sides)
	if c.JSON {
		if err := printJSON(map[string]any{"health": health, "sides": sides}); err != nil {
			return err
		}
		return exitWith(health)
	}
	for _, s := range sides {
		if s.Error != "" {
			fmt.Printf("side %s: not checked: %s\n", s.Side, s.Error)
			continue
		}
		fmt.Printf("side %s: %s compared, %d skipped; %s repaired; %s repaired, %d lost\n", s.Side, amount.Count(s.Accounts, "account"),
			s.Skipped, amount.Count(s.RepairedFolders, "folder"), amount.Count(s.RepairedBodies, "body"), s.LostBodies)
		if s.AwaitedBodies > 0 {
			fmt.Printf("side %s: lacks %s that only its peer has\n", s.Side, amount.Count(s.AwaitedBodies, "body"))
		}
	}
	fmt.Printf("%v: %s\n", health, verdict)
	return exitWith(health)
}

func judgeVerified(sides [2]admin.Verified) (status.Health, string) {
	a, b := sides[0], sides[1]
	switch {
	case a.LostBodies+b.LostBodies > 0:
		return status.Critical, "some mail is damaged, and the peer was away or has no good copy; `twinbox loss` lists it"
	case a.Gaps+b.Gaps > 0:
		return status.Critical, "both copies may lack mail of which no record is left; `twinbox loss` says why"
	case a.AwaitedBodies+b.AwaitedBodies > 0:
		return status.Warning, "some mail is on one disk only, so give up neither; `twinbox status` says what keeps it from crossing"
	case a.Error != "" || b.Error != "" || a.Skipped+b.Skipped > 0:
		return status.Warning, "not everything was checked; run this again while the sides are linked"
	case a.RepairedFolders+b.RepairedFolders+a.RepairedBodies+b.RepairedBodies > 0:
		return status.OK, "both copies are whole and the same, after repairs; have a look at the disk that needed them"
	}
	return status.OK, "both copies are whole and the same"
}
