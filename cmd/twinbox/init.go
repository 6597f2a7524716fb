package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"twinbox.dev/twinbox/internal/server/config"
)

type initCommand struct {
	HostA string `arg:"" help:"The name or address by which side b reaches side a."`
	HostB string `arg:"" help:"The same for side b."`
	Dir   string `default:"twinbox-pair" placeholder:"DIR" help:"The new folder to write to (${default})."`
}

func (c initCommand) Run() error {
	if c.HostA == c.HostB {
		return errors.New("the two sides need two hosts; for a pair on one machine, use `twinbox up`")
	}
	if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and may hold a pair's key; name another folder with --dir", c.Dir)
	}
	key := config.NewKey()
	for side, hosts := range map[string][2]string{"a": {c.HostA, c.HostB}, "b": {c.HostB, c.HostA}} {
		if err := writeSide(filepath.Join(c.Dir, side), side, hosts[0], hosts[1], key); err != nil {
			return err
		}
	}
	fmt.Printf(`Wrote the files of a new pair. Next:
  1. Copy the files in %s to /etc/twinbox on %s, and those in %s to %s.
  2. In each twinbox.toml, name a certificate under [tls] and your MTAs in lmtp.allow (docs/configuration.md).
  3. Start both servers, and add accounts on either with "twinbox account add" (docs/runbook/deploy.md).
`, filepath.Join(c.Dir, "a"), c.HostA, filepath.Join(c.Dir, "b"), c.HostB)
	return nil
}

func writeSide(dir, side, own, peer string, key []byte) error {
	const peerPort = "7001"
	c := config.Config{
		SideName: side, Data: "/srv/twinbox", Witness: "/var/lib/twinbox/witness", Accounts: "passwd",
		Peer: config.Peer{Listen: config.Addresses{":" + peerPort}, Address: net.JoinHostPort(peer, peerPort), KeyFile: "pair.key"},
	}
	c.IMAP.Listen, c.LMTP.Listen, c.Admin.Listen = config.Addresses{":143"}, config.Addresses{":24"}, config.Addresses{"127.0.0.1:7080"}
	c.Admin.Hosts = []string{own}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "twinbox.toml"), c.Minimal(), 0o644),
		os.WriteFile(filepath.Join(dir, c.Peer.KeyFile), key, 0o600),
		os.WriteFile(filepath.Join(dir, c.Accounts), []byte("# `twinbox account` edits this on both sides. Make any edit by hand on both.\n"), 0o600),
	)
}
