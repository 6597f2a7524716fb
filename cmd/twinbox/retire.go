package main

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/node"
)

const retireRisks = `This takes side %s on this machine out of service for good. Its peer serves alone until a new machine takes its place,
which then changes no UID. Have that machine seeded first: see docs/runbook/new-hardware.md.
`

type retireCommand struct {
	adminFlags
	riskFlag
	DeadDisk bool `help:"The data disk has died, and the server is stopped: retire on the witness's word."`
}

func (c retireCommand) Run() error {
	server, err := c.local()
	if err != nil {
		return err
	}
	side := server.config.Side()
	fmt.Printf(retireRisks, side)
	if err := c.ask(); err != nil {
		return err
	}
	if c.DeadDisk {
		return c.retireWitness(server)
	}
	ctx, stop := untilSignal()
	defer stop()
	if err := server.Retire(ctx); err != nil {
		return err
	}
	fmt.Printf("Side %s has retired, and its peer knows. Start the new machine. Leave this one running until `twinbox status` says that it may be wiped.\n", side)
	return nil
}

func (c retireCommand) retireWitness(server local) error {
	for _, address := range server.config.Peer.Listen {
		if err := listen.Free(address); err != nil { // a server would write over the witness
			return fmt.Errorf("stop the server first: %w", err)
		}
	}
	if err := node.RetireWitness(vfs.Default, server.config.Witness); err != nil {
		return fmt.Errorf("this side has not retired: %w; start it on an empty disk until status says OK, and retire it then; or see docs/runbook/replace-a-disk.md", err)
	}
	fmt.Println("The witness has noted that. Start the server on an empty data folder, and run `twinbox retire` to see that the peer has heard.")
	return nil
}
