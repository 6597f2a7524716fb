package demo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/listen"
)

const (
	users       = 3
	password    = "secret"
	accountFile = "passwd"
	shared      = "team@example.test"
)

func user(i int) string { return fmt.Sprintf("u%d@example.test", i) }

type pair struct {
	number int // from 1
	dir    string
	sides  [2]*side
	cable  cable
	switches
}

func (p *pair) name() string { return fmt.Sprint("pair", p.number) }

// user returns the name of the pair's i'th user.
func (p *pair) user(i int) string { return user((p.number-1)*users + i) }

// preparePair picks a pair's ports, and writes its key and accounts unless an earlier run has.
func preparePair(root string, number int, ports *ports) (*pair, error) {
	p := &pair{number: number}
	p.dir = filepath.Join(root, p.name())
	for i, name := range []string{"a", "b"} {
		s := &side{name: fmt.Sprintf("pair %d side %s", number, name), dir: filepath.Join(p.dir, name)}
		c := &s.config
		c.SideName, c.Data, c.Witness, c.Accounts, c.Peer.KeyFile = name, "data", "witness", "../"+accountFile, "../pair.key"
		if err := errors.Join(os.MkdirAll(s.dir, 0o755), ports.take(&c.IMAP.Listen, &c.LMTP.Listen, &c.Peer.Listen, &c.Admin.Listen)); err != nil {
			return nil, err
		}
		p.sides[i] = s
	}
	return p, errors.Join(
		p.once("pair.key", func(path string) error { return auth.Replace(path, string(config.NewKey()), nil) }),
		p.once(accountFile, func(path string) error { return auth.Add(path, p.accounts()...) }),
	)
}

// configure writes the configuration afresh for each run, as the ports may have moved.
func (p *pair) configure(ctx context.Context) (err error) {
	p.cable.heal(ctx)
	for i, s := range p.sides {
		if s.config.Peer.Address, err = p.cable.plug(ctx, p.sides[1-i].config.Peer.Listen.Port()); err != nil {
			return err
		}
		s.config.Admin.Peer = p.sides[1-i].config.Admin.Listen.Port()
		if err := os.WriteFile(s.configFile(), s.config.Minimal(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// once makes one of the pair's files, unless an earlier run has.
func (p *pair) once(name string, create func(path string) error) error {
	path := filepath.Join(p.dir, name)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return create(path)
}

func touch(path string) error { return os.WriteFile(path, nil, 0o644) }

// accounts returns those that the pair starts with. The first pair has the shared one.
func (p *pair) accounts() (records []auth.Record) {
	team := auth.Record{Account: auth.Account{Name: shared}}
	for i := range users {
		name := p.user(i)
		records = append(records, auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}" + password})
		team.Members = append(team.Members, name)
	}
	if p.number == 1 {
		records = append(records, team)
	}
	return records
}

// ports hands out addresses on loopback: rising from next or, if that is 0, any.
type ports struct{ next int }

func (p *ports) take(addresses ...*config.Addresses) error {
	for _, address := range addresses {
		free, err := listen.Reserve(p.next)
		if err != nil {
			return fmt.Errorf("%w; move the ports with --port, or use --port 0 for free ones", err)
		}
		if *address = (config.Addresses{free}); p.next != 0 {
			p.next++
		}
	}
	return nil
}
