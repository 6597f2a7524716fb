package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/sleep"
)

type verifyCommand struct {
	adminFlags
	JSON   bool `help:"Print JSON."`
	Resume bool `help:"Go on where the last verify was interrupted. If it got to the end, start a new one."`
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
	var resume int64
	if c.Resume {
		pair, err := server.Status(ctx)
		if err != nil {
			return err
		}
		resume = interruptedVerify(pair)
	}
	reading, done := context.WithCancel(ctx)
	if !c.JSON {
		what := "all"
		if resume != 0 {
			what = "the rest of the"
		}
		fmt.Fprintf(os.Stderr, "Reading %s mail on both sides. Ctrl-C stops that, and does no harm; --resume goes on from there.\n", what)
		go showVerifyProgress(reading, server.Client)
	}
	sides, err := server.Verify(ctx, resume)
	done()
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
		if s.UnrepairedBodies > 0 {
			fmt.Printf("side %s: has no room to repair %s\n", s.Side, amount.Count(s.UnrepairedBodies, "body"))
		}
		if s.DamagedDeleted > 0 {
			fmt.Printf("side %s: could not repair %s of deleted mail\n", s.Side, amount.Count(s.DamagedDeleted, "body"))
		}
		if s.AwaitedBodies > 0 {
			fmt.Printf("side %s: lacks %s that only its peer has\n", s.Side, amount.Count(s.AwaitedBodies, "body"))
		}
	}
	fmt.Printf("%v: %s\n", health, verdict)
	return exitWith(health)
}

// interruptedVerify returns the name of the latest verify if a side has yet to finish it, and otherwise 0.
func interruptedVerify(p status.Pair) int64 {
	latest := max(p.Sides[0].Scrub.Verify.Run, p.Sides[1].Scrub.Verify.Run)
	for _, s := range p.Sides {
		if v := s.Scrub.Verify; v.Run == latest && v.Done < 1 {
			return latest
		}
	}
	return 0
}

func showVerifyProgress(ctx context.Context, server admin.Client) {
	for told := ""; sleep.For(ctx, 5*time.Second); {
		p, err := server.Status(ctx)
		text := ""
		for _, s := range p.Sides {
			if s.Scrub.Verify.Running {
				text += fmt.Sprintf("  side %s: %d%%", s.Side, int(100*s.Scrub.Verify.Done))
			}
		}
		if err == nil && text != "" && text != told {
			fmt.Fprintln(os.Stderr, text)
			told = text
		}
	}
}

func judgeVerified(sides [2]admin.Verified) (status.Health, string) {
	a, b := sides[0], sides[1]
	switch {
	case a.LostBodies+b.LostBodies > 0:
		return status.Critical, "some mail is damaged, and the peer was away or has no good copy; `twinbox loss` lists it"
	case a.Gaps+b.Gaps > 0:
		return status.Critical, "both copies may lack mail of which no record is left; `twinbox loss` says why"
	case a.LostDisk.Any() || b.LostDisk.Any():
		return status.Critical, "both copies may lack acknowledged changes that only a lost disk had; `twinbox loss` says more"
	case a.UnrepairedBodies+b.UnrepairedBodies > 0:
		return status.Critical, "some mail is damaged on a side that has no room to fetch its peer's copy, so give up neither disk; make room there, and run this again"
	case a.DamagedDeleted+b.DamagedDeleted > 0:
		return status.Critical, "some deleted mail is damaged, and the peer was away or has no good copy; run this again while the sides are linked, " +
			"and keep your backups: it counts until keep_deleted ends"
	case a.AwaitedBodies+b.AwaitedBodies > 0:
		return status.Warning, "some mail is on one disk only, so give up neither; `twinbox status` says what keeps it from crossing"
	case a.Error != "" || b.Error != "" || a.Skipped+b.Skipped > 0:
		return status.Warning, "not everything was checked; run this again while the sides are linked"
	case a.LoneHolds+b.LoneHolds != "":
		return status.Warning, fmt.Sprintf("only one side has the legal hold of %s; set or release it again", cmp.Or(a.LoneHolds, b.LoneHolds))
	case a.Unsafe || b.Unsafe:
		return status.Warning, "some mail may be on one disk only, so give up neither; run this again once `twinbox status` says OK"
	case a.RepairedFolders+b.RepairedFolders+a.RepairedBodies+b.RepairedBodies > 0:
		return status.OK, "both copies are whole and the same, after repairs; have a look at the disk that needed them"
	}
	return status.OK, "both copies are whole and the same"
}
