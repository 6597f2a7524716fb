package main

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"os/user"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/textfile"
	"twinbox.dev/twinbox/internal/support/trust"
)

// adminFlags is part of every command that calls an admin port.
type adminFlags struct {
	configFlag
	TokenFile   string `placeholder:"FILE" env:"TWINBOX_TOKEN_FILE" help:"Your own token, in place of the pair's."`
	Certificate string `placeholder:"FILE" env:"TWINBOX_CERTIFICATE" help:"What \"twinbox config certificate\" prints, to know the servers by if you can't read the pair's key."`
}

// caller is a configuration, and who we are to the servers.
type caller struct {
	config *config.Config
	we     trust.Identity
}

// caller returns an anonymous one with its error, if only the token can't be read.
func (f adminFlags) caller() (caller, error) {
	c, err := config.Load(f.Config)
	if err != nil {
		return caller{}, err
	}
	tokens, err := f.tokens(c)
	return caller{c, trust.OfToken(tokens...)}, err
}

// local is the server that a configuration describes.
type local struct {
	admin.Client
	config *config.Config
}

// local returns a server that will do for Status even with an error, if only the secrets can't be read.
func (f adminFlags) local() (local, error) {
	c, tokenErr := f.caller()
	if c.config == nil {
		return local{}, tokenErr
	}
	keys, err := f.publicKeys(c.config)
	via := c.channel(keys)
	if err != nil {
		via = trust.NewChannel(c.ends())
	}
	return local{admin.Client{Address: c.config.AdminAddresses()[c.config.Side()], Via: via}, c.config}, cmp.Or(tokenErr, err)
}

func (f adminFlags) tokens(c *config.Config) ([]string, error) {
	if f.TokenFile == "" {
		return c.AdminTokens()
	}
	token, err := config.ReadToken(f.TokenFile)
	if err != nil {
		return nil, err
	}
	return []string{token}, nil
}

// publicKeys returns those by which to know the pair's servers.
func (f adminFlags) publicKeys(c *config.Config) ([]trust.PublicKey, error) {
	if f.Certificate != "" {
		return readCertificates(f.Certificate)
	}
	keys, err := c.Peer.Keys()
	if err != nil {
		return nil, fmt.Errorf("%w; without it, name the pair's certificate with --certificate", err)
	}
	return trust.OfPair(c.Pair, keys...).Keys, nil
}

func readCertificates(path string) (keys []trust.PublicKey, err error) {
	text, err := textfile.ReadPEM(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			keys = append(keys, trust.KeyOf(c))
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s holds no certificate; make it with `twinbox config certificate` on a server", path)
	}
	return keys, nil
}

// channel returns one on which only the holder of one of some keys can answer.
func (c caller) channel(keys []trust.PublicKey) *trust.Channel {
	ends := c.ends()
	ends.They = func() []trust.PublicKey { return keys }
	return trust.NewChannel(ends)
}

func (c caller) ends() trust.Ends {
	return trust.Ends{We: func() trust.Identity { return c.we }, Agent: agent()}
}

// agent says who runs this command, for the audit log.
func agent() string {
	name := os.Getenv("SUDO_USER")
	if u, err := user.Current(); name == "" && err == nil {
		name = u.Username
	}
	host, _ := os.Hostname()
	return "twinbox, run by " + name + "@" + host
}

func printJSON(v any) error { return json.NewEncoder(os.Stdout).Encode(v) }

// exitWith ends a command that has already said why, with the code that a monitor expects.
func exitWith(h status.Health) error {
	if h != status.OK {
		os.Exit(int(h))
	}
	return nil
}
