package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/support/trust"
)

// orRecalling runs a command that an old copy of the directory can't lead to any harm. On a fleet's server, while the directory is away,
// that goes by what the server has last heard. account is the one that the command is about, or "" if it asks every pair.
func (m *mailFlags) orRecalling(account string, command func() error) error {
	own, err := m.local()
	if err != nil || !own.config.InFleet() {
		return command()
	}
	away := m.accounts().withDirectory(func(ctx context.Context, d *directory.Client) error { return d.Answers(ctx) })
	if !errors.Is(away, context.DeadlineExceeded) {
		return command()
	}
	r, err := own.recall(account)
	if err != nil {
		return errors.Join(away, err)
	}
	if account != "" && r.Key == "" {
		return fmt.Errorf("%w\nPair %s has no account %s, and only the directory knows which has. Run this on a server of that pair", away, r.Own, account)
	}
	var unasked error
	if len(r.Pairs) == 0 {
		keys, _ := m.publicKeys(own.config) // local has read them
		r.Pairs = []directory.Pair{{Name: r.Own, Sides: [2]directory.Side{{Admin: own.Address}, {Admin: own.Address}}}}
		r.Keys = map[string][]trust.PublicKey{r.Own: keys}
		if account == "" {
			unasked = fmt.Errorf("only pair %s was asked: this server has heard of no other since it started", r.Own)
		}
	}
	fmt.Fprintf(os.Stderr, "The directory doesn't answer, so this goes by what side %v of %s has last heard.\n", own.config.Side(), r.Own)
	m.recalled, m.unasked = &r, unasked
	return errors.Join(command(), unasked)
}

func (l local) recall(account string) (r directory.Recollection, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	path := server.RecallPath
	if account != "" {
		path = server.RecallAccountPath + "?account=" + url.QueryEscape(account)
	}
	answer, err := l.Open(ctx, http.MethodGet, path, nil)
	if err != nil {
		return r, err
	}
	defer answer.Close()
	return r, json.NewDecoder(answer).Decode(&r)
}

func (m mailFlags) guide(d *directory.Client) directory.Guide {
	if m.recalled != nil {
		return m.recalled
	}
	return d
}
