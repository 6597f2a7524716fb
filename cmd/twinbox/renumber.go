package main

import (
	"fmt"

	"twinbox.dev/twinbox/internal/ops/manage"
	"twinbox.dev/twinbox/internal/support/amount"
)

type renumberCommand struct {
	accountsFlags
	Folder string `arg:"" optional:"" help:"A folder, whose gaps are closed however small they are. Otherwise it is each folder with a wide gap."`
	List   bool   `help:"Only list the folders: of all accounts, unless you name one."`
}

func (renumberCommand) Help() string {
	return "Some clients, such as Horde and Nextcloud Mail, fail on a gap of millions of UIDs. This numbers a folder's mail from the beginning again, " +
		"under a new UIDVALIDITY, so every client fetches that folder once more. The sides must be linked."
}

func (c renumberCommand) Run() error {
	r := manage.Request{Verb: manage.Renumber, DryRun: c.List}
	if c.Folder != "" {
		r.Query.Folders = []string{c.Folder}
	}
	c.All = c.All || c.List && c.Account == ""
	n, err := c.do(r)
	switch {
	case c.JSON, err != nil && n == 0:
	case n == 0:
		fmt.Println("No folder has a gap to close.")
	case !c.List:
		fmt.Printf("Renumbered %s.\n", amount.Count(n, "folder"))
	}
	return err
}
