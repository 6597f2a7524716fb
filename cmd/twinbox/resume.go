package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"twinbox.dev/twinbox/internal/ops/status"
)

const resumeRisks = `This tells side %s that its peer is gone for good, and makes it serve what its disk holds now.

  - Mail that this disk lacks stays missing, and deletions and flag changes that it lacks are undone.
  - Clients may have to download their folders again.
  - If the peer is in fact serving, a client that visits both may see a wrong message under a cached
    number until they meet. The peer's copy then stands, and mail taken here meanwhile is added to it.
    If a client has been served here, that takes "twinbox admit" on the peer, and only the mail is kept.

If the peer or its disk can be brought back, do that instead.
`

// riskFlag is part of the commands that take the operator's word for something.
type riskFlag struct {
	// Yes lets a script run the command. The gain was not measured. It is off because a wrong word can lose mail or reuse UIDs. Use it
	// only where the script has checked what the question asks. See journal/old-disks.md and journal/lost-bodies.md.
	Yes bool `short:"y" help:"Accept the risks without being asked."`
}

// confirm asks whether the peer is really gone.
func (f riskFlag) confirm(peer status.Side) error {
	if peer.Error == "" && !peer.AwaitsDisk && !peer.Replaced && !peer.StandingBy {
		fmt.Printf("\nSIDE %s IS RUNNING: its admin port answers. Repair the link instead.\n", peer.Side)
	}
	return f.ask()
}

// ask returns nil if the operator says yes.
func (f riskFlag) ask() error {
	if f.Yes {
		return nil
	}
	fmt.Print("\nType yes to go on: ")
	if answer, _ := bufio.NewReader(os.Stdin).ReadString('\n'); strings.TrimSpace(answer) != "yes" {
		return errors.New("nothing was changed; type yes, or give --yes")
	}
	return nil
}

// running returns the local server, and how it says that the pair stands.
func (f adminFlags) running(ctx context.Context) (server local, p status.Pair, err error) {
	if server, err = f.local(); err != nil {
		return server, p, err
	}
	if p, err = server.status(ctx); err != nil {
		err = fmt.Errorf("%w; the server must be running", err)
	}
	return server, p, err
}

type resumeCommand struct {
	adminFlags
	riskFlag
}

func (c resumeCommand) Run() error {
	ctx := context.Background()
	server, p, err := c.running(ctx)
	if err != nil {
		return err
	}
	side := server.config.Side()
	if !p.Sides[side].NeedsPeer() {
		fmt.Printf("Side %s is serving, and needs no override. Nothing was changed.\n", side)
		return nil
	}
	fmt.Printf(resumeRisks, side)
	if err := c.confirm(p.Sides[side.Peer()]); err != nil {
		return err
	}
	if err := server.Resume(ctx); err != nil {
		return err
	}
	fmt.Printf("Side %s is serving. Its mail is on one disk until it has a peer: see docs/runbook/replace-a-disk.md.\n", side)
	return nil
}
