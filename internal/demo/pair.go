package demo

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"twinbox.dev/twinbox/internal/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/listen"
)

const (
	users    = 3
	password = "secret"
	shared   = "team@example.test"
)

func user(i int) string { return fmt.Sprintf("u%d@example.test", i) }

type pair struct {
	dir   string
	sides [2]*side
}

// preparePair writes a pair's files. The key and the accounts of an earlier run are kept;
// the configuration is not, as the ports may have moved.
func preparePair(root string, number int, ports *ports) (*pair, error) {
	p := &pair{dir: filepath.Join(root, fmt.Sprint("pair", number))}
	for i, name := range []string{"a", "b"} {
		s := &side{name: fmt.Sprintf("pair %d side %s", number, name), dir: filepath.Join(p.dir, name)}
		c := &s.config
		c.SideName, c.Data, c.Witness, c.Accounts, c.Peer.KeyFile = name, "data", "witness", "../passwd", "../pair.key"
		for _, address := range []*string{&c.IMAP.Listen, &c.LMTP.Listen, &c.Peer.Listen, &c.Admin.Listen} {
			var err error
			if *address, err = ports.take(); err != nil {
				return nil, fmt.Errorf("%w; move the ports with --port, or use --port 0 for free ones", err)
			}
		}
		p.sides[i] = s
	}
	for i, s := range p.sides {
		s.config.Peer.Address = p.sides[1-i].config.Peer.Listen
		if err := os.MkdirAll(s.dir, 0o755); err != nil {
			return nil, err
		}
		if err := os.WriteFile(s.configFile(), s.config.Minimal(), 0o644); err != nil {
			return nil, err
		}
	}
	return p, errors.Join(
		p.once("pair.key", func(path string) error { return os.WriteFile(path, config.NewKey(), 0o600) }),
		p.once("passwd", addAccounts),
	)
}

// once makes one of the pair's files, unless an earlier run has.
func (p *pair) once(name string, create func(path string) error) error {
	path := filepath.Join(p.dir, name)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return create(path)
}

func addAccounts(path string) error {
	team := auth.Record{Account: auth.Account{Name: shared}}
	var records []auth.Record
	for i := range users {
		records = append(records, auth.Record{Account: auth.Account{Name: user(i)}, Password: "{PLAIN}" + password})
		team.Members = append(team.Members, user(i))
	}
	return auth.Add(path, append(records, team)...)
}

// ports hands out addresses on loopback: rising from next or, if that is 0, any.
type ports struct{ next int }

func (p *ports) take() (string, error) {
	port := p.next
	if port != 0 {
		p.next++
	}
	return listen.Reserve(port)
}
