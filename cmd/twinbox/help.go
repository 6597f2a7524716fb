package main

import (
	_ "embed"
	"os"
	"strings"
	"text/template"

	"github.com/alecthomas/kong"
)

type helpCommand struct {
	Command []string `arg:"" optional:"" help:"Such as: account add"`
	Man     bool     `help:"Print the man page, for: man -l -"`
}

// manPage is filled in from the commands' own help, so that the two can't differ.
//
//go:embed twinbox.1.tmpl
var manPage string

func (c helpCommand) Run(parser *kong.Context) error {
	if !c.Man {
		_, err := parser.Kong.Parse(append(c.Command, "--help"))
		return err
	}
	roff := strings.NewReplacer(`\`, `\e`, "-", `\-`, "\n", " ")
	page := template.Must(template.New("").Funcs(template.FuncMap{"roff": roff.Replace}).Parse(manPage))
	return page.Execute(os.Stdout, map[string]any{"Version": version(), "Commands": parser.Model.Leaves(true)})
}
