package main

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"os"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/doveconf"
	"twinbox.dev/twinbox/internal/support/trust"
)

type configCommand struct {
	Check       configCheckCommand       `cmd:"" help:"Check a configuration, and the key, accounts and certificate that it names."`
	FromDovecot configFromDovecotCommand `cmd:"" help:"Print a configuration made from what doveconf -n prints, with a list of what it doesn't carry."`
	Token       configTokenCommand       `cmd:"" help:"Print the admin token, for a script that calls the admin port."`
	Certificate configCertificateCommand `cmd:"" help:"Print the pair's certificate, by which Prometheus or a command can know its admin ports."`
	PublicKey   configPublicKeyCommand   `cmd:"" help:"Print the public key of a token, for admin.operators, admin.backups or admin.monitors."`
}

type configCheckCommand struct {
	configFlag
	File string `arg:"" optional:"" help:"The same as --config."`
}

func (c configCheckCommand) Run() error {
	if c.File != "" {
		c.Config = c.File
	}
	s, err := c.server()
	if err != nil {
		return err
	}
	notes, err := s.Check(context.Background())
	for _, note := range notes {
		fmt.Println(note)
	}
	if err != nil {
		return err
	}
	fmt.Println(c.Config, "is good")
	return nil
}

type configFromDovecotCommand struct {
	File *os.File `arg:"" default:"-" help:"Holds what doveconf -n has printed. By default, standard input."`
	Side string   `enum:"a,b" default:"a" help:"Which side this machine is to be."`
}

func (c configFromDovecotCommand) Run() error {
	defer c.File.Close()
	settings, err := io.ReadAll(c.File)
	if err != nil {
		return err
	}
	text, err := doveconf.Convert(string(settings), c.Side)
	fmt.Print(text)
	return err
}

type configTokenCommand struct {
	configFlag
	Monitor bool `xor:"role" help:"Print the read-only one, which shows status and metrics."`
	Backup  bool `xor:"role" help:"Print the one that can take backups too, and change nothing."`
}

func (c configTokenCommand) Run() error {
	server, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	tokens, err := server.AdminTokens()
	if err != nil {
		return err
	}
	switch {
	case c.Monitor:
		fmt.Println(config.MonitorToken(tokens[0]))
	case c.Backup:
		fmt.Println(config.BackupToken(tokens[0]))
	default:
		fmt.Println(tokens[0])
	}
	return nil
}

type configCertificateCommand struct{ configFlag }

func (c configCertificateCommand) Run() error {
	server, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	keys, err := server.Peer.Keys()
	for _, key := range keys { // both, during a rotation
		if err == nil {
			err = pem.Encode(os.Stdout, &pem.Block{Type: "CERTIFICATE", Bytes: trust.OfPair(server.Pair, key).Certificate.Certificate[0]})
		}
	}
	return err
}

type configPublicKeyCommand struct {
	File string `arg:"" help:"Holds the token. Make one with: openssl rand -hex 32"`
}

func (c configPublicKeyCommand) Run() error {
	token, err := config.ReadToken(c.File)
	if err != nil {
		return err
	}
	if len(token) < config.MinSecret {
		return fmt.Errorf("the token in %s is so short that it could be guessed from its public key; make one with `openssl rand -hex 32`", c.File)
	}
	fmt.Println(trust.KeyOfToken(token))
	return nil
}
