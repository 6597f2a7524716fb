package main

import "fmt"

type configCommand struct {
	Check configCheckCommand `cmd:"" help:"Check a configuration, and the key, accounts and certificate that it names."`
}

type configCheckCommand struct {
	configFlag
	File string `arg:"" optional:"" help:"The same as --config."`
}

func (c configCheckCommand) Run() error {
	if c.File != "" {
		c.Config = c.File
	}
	if _, err := c.server(); err != nil {
		return err
	}
	fmt.Println(c.Config, "is good")
	return nil
}
