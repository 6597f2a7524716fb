package main

import (
	"encoding/json"
	"os"

	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/server/config"
)

// local is the server that a configuration describes.
type local struct {
	admin.Client
	config *config.Config
}

// local returns a server that answers Status even with an error, if only the token can't be read.
func (f configFlag) local() (local, error) {
	c, err := config.Load(f.Config)
	if err != nil {
		return local{}, err
	}
	token, err := c.AdminToken()
	return local{admin.Client{Address: c.AdminAddresses()[c.Side()], Token: token}, c}, err
}

func printJSON(v any) error { return json.NewEncoder(os.Stdout).Encode(v) }

// exitWith ends a command that has already said why, with the code that a monitor expects.
func exitWith(h status.Health) error {
	if h != status.OK {
		os.Exit(int(h))
	}
	return nil
}
