package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// replacePeerCommand is how a new machine gets its files, so that nobody forgets to vouch for a small jump first.
type replacePeerCommand struct {
	adminFlags
	riskFlag
	Host    string `arg:"" help:"The name or address by which the new machine reaches this one."`
	NewHost string `placeholder:"HOST" help:"In a fleet, the new machine's own name or address, under which routers and this side are to find it."`
	Dir     string `default:"twinbox-new" placeholder:"DIR" help:"The new folder to write to (${default})."`
}

func (replacePeerCommand) Help() string {
	return "Run it on the side that is left. It does what declare-gone does, which keeps the gap in each folder's UIDs small, and writes the new machine's files."
}

func (c replacePeerCommand) Run() error {
	ctx := context.Background()
	server, p, err := c.running(ctx)
	if err != nil {
		return err
	}
	own, side := server.config, server.config.Side()
	if p.Sides[side].Linked {
		return fmt.Errorf("%w: stop it first", replica.ErrLinked)
	}
	switch {
	case c.NewHost == "" && own.Host != "":
		return errors.New("this side registers its addresses, so give the new machine's name too, with --new-host")
	case c.NewHost != "" && (!own.InFleet() || !config.IsHost(c.NewHost)):
		return errors.New("--new-host must be a name or an address with no port, and is only for a fleet")
	}
	dir := filepath.Join(c.Dir, side.Peer().String())
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; name another folder with --dir", dir)
	}
	settings, err := config.Mirror(c.Config, c.Host, c.NewHost)
	if err != nil {
		return err
	}
	files, sources := map[string][]byte{}, map[string]string{}
	for _, path := range []string{own.Peer.KeyFile, own.Accounts, own.TLS.CertFile, own.TLS.KeyFile} {
		if path == "" {
			continue
		}
		name := filepath.Base(path)
		if other, taken := sources[name]; taken && other != path {
			name = filepath.Base(filepath.Dir(path)) + "-" + name
		}
		sources[name] = path
		if files[name], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	if !p.Sides[side].PeerGone && !p.Sides[side].PeerRetired {
		fmt.Printf(declareGoneRisks, side)
		if err := c.confirm(p.Sides[side.Peer()]); err != nil {
			return err
		}
	}
	if err := server.DeclareGone(ctx); err != nil {
		return err
	}
	if err := writeSide(dir, settings, files); err != nil {
		return fmt.Errorf("side %s has noted that its peer is gone, but the files could not be written, so run this again: %w", side, err)
	}
	naming := " Give it the old machine's name, or change peer.address here."
	if c.NewHost != "" {
		naming = ""
	}
	fmt.Printf(`Wrote the files of a new side %s. Next:
  1. Install those in %s on the new machine, as in docs/runbook/deploy.md, and any others that "twinbox config check" misses there.
  2. Check its listening addresses, which are this side's.%s
  3. Start it, and follow "twinbox status --watch".
`, side.Peer(), dir, naming)
	return nil
}
