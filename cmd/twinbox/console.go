package main

import (
	"fmt"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/console"
)

type consoleCommand struct{ adminFlags }

func (c consoleCommand) Run() error {
	server, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	tokens, err := c.tokens(server)
	if err == nil {
		fmt.Println(console.Link(server.AdminAddresses()[server.Side()], tokens[0]))
	}
	return err
}
