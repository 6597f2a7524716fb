package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/lastlogin"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/domain"
)

type accountLastLoginCommand struct {
	mailFlags
	Name   string   `arg:"" optional:"" account:"" help:"Only this account, or '*@example.org'."`
	JSON   bool     `help:"Print a JSON object for each account."`
	Import *os.File `placeholder:"FILE" help:"First take in an old server's. Each line has a name, a Unix time and, unless it is imap, a service."`
}

func (c accountLastLoginCommand) Run() error {
	of, err := domain.InPattern(c.Name)
	switch {
	case err != nil:
		return err
	case c.Import != nil && c.Name != "":
		return errors.New("with --import, the file names the accounts")
	case of != "":
		c.Name = ""
	}
	earlier, err := readLastLogins(c.Import)
	if err != nil {
		return err
	}
	found := false
	err = c.eachPair(c.Name, func(ctx context.Context, server transfer.Client) error {
		all, err := server.LastLogins(ctx, transfer.LoginsRequest{Name: auth.Canonical(c.Name), Earlier: earlier})
		for _, login := range all {
			delete(earlier, login.Name)
			if of != "" && domain.Of(login.Name) != of {
				continue
			}
			found = true
			if err := c.print(login); err != nil {
				return err
			}
		}
		return err
	})
	if err == nil && of != "" && !found {
		return domain.Empty(of)
	}
	if len(earlier) > 0 {
		err = errors.Join(err, fmt.Errorf("found no account for %s to import, such as %s", amount.Count(len(earlier), "name"), slices.Min(slices.Collect(maps.Keys(earlier)))))
	}
	return err
}

func (c accountLastLoginCommand) print(login transfer.LastLogin) error {
	date := func(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.RFC3339) }
	last := slices.Max(login.Times[:])
	object, line := map[string]string{"name": login.Name}, login.Name+"  never"
	if last != 0 {
		object["last"], line = date(last), login.Name+"  "+date(last)
	}
	for i, service := range auth.ServiceNames {
		if login.Times[i] != 0 {
			object[service] = date(login.Times[i])
			line += "  " + service + " " + object[service]
		}
	}
	if c.JSON {
		return printJSON(object)
	}
	_, err := fmt.Println(line)
	return err
}

// readLastLogins returns none if there is no file.
func readLastLogins(file *os.File) (map[string]lastlogin.Times, error) {
	if file == nil {
		return nil, nil
	}
	defer file.Close()
	text, err := cleanText(io.ReadAll(file))
	all := map[string]lastlogin.Times{}
	for i, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		times, err := parseLastLogin(fields[1:])
		if err != nil {
			return nil, fmt.Errorf("nothing was imported: %s, line %d: %w", file.Name(), i+1, err)
		}
		name := auth.Canonical(fields[0])
		all[name] = all[name].Merged(times)
	}
	return all, err
}

func parseLastLogin(fields []string) (none lastlogin.Times, _ error) {
	if len(fields) == 1 {
		fields = append(fields, auth.IMAP.String())
	}
	if len(fields) != 2 {
		return none, errors.New("want a name, a Unix time and perhaps a service")
	}
	unix, err := strconv.ParseInt(fields[0], 10, 64)
	if err != nil || unix < 0 || unix > time.Now().Add(time.Hour).Unix() { // one in the future would hide every real login
		return none, fmt.Errorf("%q is no past time, in seconds since 1970", fields[0])
	}
	var service auth.Services
	err = service.UnmarshalText([]byte(fields[1]))
	return lastlogin.At(time.Unix(unix, 0), service), err
}
