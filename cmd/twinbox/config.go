package main

import "fmt"

type configCommand struct {
	Check configCheckCommand `cmd:"" help:"Check a configuration, and the key, accounts and certificate that it names."`
	Token configTokenCommand `cmd:"" help:"Print the admin token, for a script that calls the admin port."`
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

type configTokenCommand struct{ configFlag }

func (c configTokenCommand) Run() error {
	server, err := c.local()
	if err == nil {
		fmt.Println(server.Token)
	}
	return err
}
