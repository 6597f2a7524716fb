package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/amount"
)

type lossCommand struct {
	List        lossListCommand        `cmd:"" default:"withargs" help:"List the messages that are damaged or lost, and the events at which mail may have gone missing. Exits with 2 if there are any."`
	Acknowledge lossAcknowledgeCommand `cmd:"" help:"Give up the lost messages: delete them on both sides. Without --account, give up what may be missing too."`
}

type lossFlags struct {
	adminFlags
	Account string `placeholder:"NAME" account:"" help:"Only this account's."`
}

// key returns "" for all accounts.
func (f lossFlags) key() (string, error) {
	if f.Account == "" {
		return "", nil
	}
	return mailFlags{adminFlags: f.adminFlags}.keyOf(f.Account)
}

type lossListCommand struct {
	lossFlags
	JSON bool `help:"Print JSON."`
}

func (c lossListCommand) Run() error {
	server, err := c.local()
	if err != nil {
		return err
	}
	key, err := c.key()
	if err != nil {
		return err
	}
	ctx, stop := untilSignal()
	defer stop()
	sides, err := server.Losses(ctx, key)
	if err != nil {
		return err
	}
	health, gaps, listed := status.OK, replica.AllGaps(sides[0].Gaps, sides[1].Gaps), sides[0].Count+sides[1].Count > 0
	if listed || len(gaps) > 0 || sides[0].LostDisk.Any() || sides[1].LostDisk.Any() {
		health = status.Critical
	} else if sides[0].Error+sides[1].Error+sides[0].Unread+sides[1].Unread != "" {
		health = status.Warning
	}
	if c.JSON {
		return cmp.Or(printJSON(map[string]any{"health": health, "sides": sides}), exitWith(health))
	}
	printLosses(sides)
	if slices.ContainsFunc(slices.Concat(sides[0].Messages, sides[1].Messages), func(m repair.LostMessage) bool { return !m.PeerToo }) {
		fmt.Println("\nA side repairs its damaged mail from its peer, once they are linked and it has room: see `twinbox status`.")
	}
	if listed {
		fmt.Println("\n`twinbox restore account` brings lost mail back from a backup. If none has it, see `twinbox loss acknowledge`.")
	}
	for _, g := range gaps {
		fmt.Printf("Mail may be missing. At %v.\n", g)
	}
	if len(gaps) > 0 {
		fmt.Println("\nStart any disk or machine that may have more, or restore from a backup: see docs/runbook/lost-mail.md. " +
			"No space is freed until you have run `twinbox loss acknowledge`.")
	}
	for _, s := range sides {
		if s.LostDisk.Any() {
			fmt.Printf("On side %s %s. Put that disk back if you can: see docs/runbook/replace-a-disk.md. If not, see `twinbox loss acknowledge`.\n", s.Side, s.LostDisk.Describe())
		}
		if s.Unread != "" {
			fmt.Printf("On side %s %s. Nothing can be acknowledged until then.\n", s.Side, s.Unread)
		}
	}
	if health == status.OK {
		fmt.Println("No mail is known to be damaged or lost.")
	}
	return exitWith(health)
}

type lossAcknowledgeCommand struct {
	lossFlags
	riskFlag
	// Alone clears a loss during an outage. The gain was not measured. It is off because the peer may have the mail. Use it only if the
	// peer's disk is gone for good. See journal/lost-bodies.md.
	Alone bool `help:"Go on though the peer is away. If it comes back, its good copies are deleted too."`
}

func (c lossAcknowledgeCommand) Run() error {
	server, err := c.local()
	if err != nil {
		return err
	}
	key, err := c.key()
	if err != nil {
		return err
	}
	fmt.Println("This deletes the messages that `twinbox loss` lists as lost, on both sides. A backup that has them can still bring them back, as new messages.")
	if key == "" {
		fmt.Printf("If it says that mail may be missing, this gives that up too: each side then saves the mail that no account lists, in %q in its data folder.\n", body.UnlistedDir)
	}
	if err := c.ask(); err != nil {
		return err
	}
	ctx, stop := untilSignal()
	defer stop()
	sides, err := server.Acknowledge(ctx, key, c.Alone)
	if err != nil {
		return err
	}
	fmt.Printf("%s deleted\n", amount.Count(printLosses(sides), "message"))
	for _, g := range replica.AllGaps(sides[0].Gaps, sides[1].Gaps) {
		fmt.Printf("acknowledged: at %v\n", g)
	}
	for _, s := range sides {
		if s.LostDisk.Any() {
			fmt.Printf("acknowledged: on side %s %s\n", s.Side, s.LostDisk.Describe())
		}
	}
	if sides[0].Error+sides[1].Error != "" {
		return errors.New("not all of it was done; run this again")
	}
	return nil
}

// printLosses prints each message once, and returns how many there are.
func printLosses(sides [2]admin.Lost) (total int64) {
	type row struct {
		repair.LostMessage
		name, where string
	}
	var rows []row
	for _, s := range sides {
		if s.Error != "" {
			fmt.Printf("side %s: %s\n", s.Side, s.Error)
		}
		for _, m := range s.Messages {
			i := slices.IndexFunc(rows, func(r row) bool { return r.Account == m.Account && r.ID == m.ID })
			if i < 0 {
				i, rows = len(rows), append(rows, row{m, cmp.Or(s.Names[m.Account], auth.NameOf(m.Account)), "damaged on side " + s.Side})
			} else {
				m.PeerToo = true
			}
			if m.PeerToo {
				rows[i].where = "lost on both sides"
			}
		}
	}
	if len(rows) == 0 {
		return 0
	}
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Folder, b.Folder), a.Date.Compare(b.Date))
	})
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "ACCOUNT\tFOLDER\tUID\tARRIVED (UTC)\tSIZE\tSTATE")
	for _, r := range rows {
		uid := "none"
		if r.UID != 0 {
			uid = fmt.Sprint(r.UID)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", r.name, r.Folder, uid, r.Date.Format(time.DateTime), amount.Size(r.Size), r.where)
	}
	table.Flush()
	if total = max(int64(len(rows)), sides[0].Count, sides[1].Count); total > int64(len(rows)) {
		fmt.Printf("and at least %d more\n", total-int64(len(rows)))
	}
	return total
}
