package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/storage/disk"
)

type initCommand struct {
	HostA string `arg:"" help:"The name or address by which side b reaches side a."`
	HostB string `arg:"" help:"The same for side b."`
	Dir   string `default:"twinbox-pair" placeholder:"DIR" help:"The new folder to write to (${default})."`
	Cert  string `and:"tls" placeholder:"FILE" help:"The certificate chain that clients are to see, in PEM. Both sides get a copy, and open port 993."`
	Key   string `and:"tls" placeholder:"FILE" help:"That certificate's private key."`
}

func (c initCommand) Run() error {
	if c.HostA == c.HostB {
		return errors.New("the two sides need two hosts; for a pair on one machine, use `twinbox up`")
	}
	if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and may hold a pair's key; name another folder with --dir", c.Dir)
	}
	shared, err := c.sharedFiles()
	if err != nil {
		return err
	}
	for side, hosts := range map[string][2]string{"a": {c.HostA, c.HostB}, "b": {c.HostB, c.HostA}} {
		if err := writeSide(filepath.Join(c.Dir, side), c.config(side, hosts[0], hosts[1]).Minimal(), shared); err != nil {
			return err
		}
	}
	toName := "your MTAs in lmtp.allow"
	if c.Cert == "" {
		toName = "a certificate under [tls] and " + toName
	}
	fmt.Printf(`Wrote the files of a new pair. Next:
  1. Install the files in %s on %s, and those in %s on %s, with the commands in
     docs/runbook/deploy.md. A plain copy won't do: the user twinbox must read them all, and write passwd.
  2. In each twinbox.toml, name %s (docs/configuration.md).
  3. Start both servers, and add accounts on either with "twinbox account add".
`, filepath.Join(c.Dir, "a"), c.HostA, filepath.Join(c.Dir, "b"), c.HostB, toName)
	return nil
}

// The files beside twinbox.toml.
const (
	pairKeyFile  = "pair.key"
	accountsFile = "passwd"
	certFile     = "fullchain.pem"
	certKeyFile  = "privkey.pem"
)

// sharedFiles returns what is the same on both sides, by name.
func (c initCommand) sharedFiles() (map[string][]byte, error) {
	files := map[string][]byte{
		pairKeyFile:  config.NewKey(),
		accountsFile: []byte("# `twinbox account` edits this on both sides. Make any edit by hand on both.\n"),
	}
	if c.Cert == "" {
		return files, nil
	}
	chain, chainErr := os.ReadFile(c.Cert)
	key, keyErr := os.ReadFile(c.Key)
	_, pairErr := tls.X509KeyPair(chain, key)
	if err := cmp.Or(chainErr, keyErr, pairErr); err != nil {
		return nil, fmt.Errorf("certificate %s with key %s: %w", c.Cert, c.Key, err)
	}
	files[certFile], files[certKeyFile] = chain, key
	return files, nil
}

func (c initCommand) config(side, own, peer string) *config.Config {
	const peerPort = "7001"
	s := &config.Config{
		SideName: side, Data: "/srv/twinbox", Witness: "/var/lib/twinbox/witness", Accounts: accountsFile,
		Peer: config.Peer{Listen: config.Addresses{":" + peerPort}, Address: net.JoinHostPort(peer, peerPort), KeyFile: pairKeyFile},
	}
	s.IMAP.Listen, s.LMTP.Listen, s.Admin.Listen = config.Addresses{":143"}, config.Addresses{":24"}, config.Addresses{"127.0.0.1:7080"}
	s.Admin.Hosts = []string{own}
	if c.Cert != "" {
		s.TLS, s.IMAP.ListenTLS = config.TLS{CertFile: certFile, KeyFile: certKeyFile}, config.Addresses{":993"}
	}
	return s
}

func writeSide(dir string, text []byte, shared map[string][]byte) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	settings := filepath.Join(dir, "twinbox.toml")
	err := cmp.Or(auth.Replace(settings, string(text), nil), os.Chmod(settings, 0o644))
	for name, text := range shared {
		err = errors.Join(err, auth.Replace(filepath.Join(dir, name), string(text), nil))
	}
	pair := filepath.Dir(dir)
	_ = disk.SyncDir(vfs.Default, filepath.Dir(pair)) // the user may have no right to read that one
	return cmp.Or(err, disk.SyncDir(vfs.Default, pair))
}
