package main

import (
	"fmt"
	"io"
	"regexp"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/amount"
)

// dovecotLine matches a line whose name Dovecot finds with its default settings.
var dovecotLine = regexp.MustCompile(`^[a-z0-9._@-]+:`)

// warnOfNames names the addresses that Dovecot would not know, if it were given an account file. If that can't be read here, the runbook must do.
func warnOfNames(out io.Writer, accountFile string) {
	lines, err := auth.Lines(accountFile)
	if err != nil {
		return
	}
	var names, aliases []string
	for r, line := range lines {
		if !dovecotLine.MatchString(line) {
			names = append(names, r.Name)
		}
		for _, alias := range r.Aliases {
			aliases = append(aliases, alias.Name)
		}
	}
	warn := func(addresses []string, why string) {
		const most = 20
		if len(addresses) > 0 {
			fmt.Fprintf(out, "With this account file Dovecot would bounce mail for %s, as %s: see docs/runbook/go-back.md.\n",
				amount.Some(addresses[:min(most, len(addresses))], len(addresses), "name"), why)
		}
	}
	warn(names, "it looks names up in small letters, and refuses unusual characters")
	warn(aliases, "it has no aliases")
}
