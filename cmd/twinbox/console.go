package main

import (
	"fmt"

	"twinbox.dev/twinbox/internal/ops/console"
)

type consoleCommand struct{ configFlag }

func (c consoleCommand) Run() error {
	server, err := c.local()
	if err == nil {
		fmt.Println(console.Link(server.Address, server.Token))
	}
	return err
}
