package main

import (
	"context"
	"fmt"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

// directoryFlags is how a command finds the fleet's directory: from these, or else from a server's configuration.
type directoryFlags struct {
	configFlag
	etcdFlags
}

type etcdFlags struct {
	Directory     []string `placeholder:"URL" env:"TWINBOX_DIRECTORY" help:"The etcd members, in place of those that the configuration names."`
	DirectoryCA   string   `name:"directory-ca" placeholder:"FILE" env:"TWINBOX_DIRECTORY_CA" help:"The authority that signed their certificates."`
	DirectoryCert string   `placeholder:"FILE" env:"TWINBOX_DIRECTORY_CERT" help:"The certificate to show them."`
	DirectoryKey  string   `placeholder:"FILE" env:"TWINBOX_DIRECTORY_KEY" help:"Its key."`
}

func (e etcdFlags) where() config.Directory {
	return config.Directory{Endpoints: e.Directory, CAFile: e.DirectoryCA, CertFile: e.DirectoryCert, KeyFile: e.DirectoryKey}
}

// withDirectory calls f, whose context ends at Ctrl-C.
func (d directoryFlags) withDirectory(f func(context.Context, *directory.Client) error) error {
	where := d.where()
	if len(d.Directory) == 0 {
		c, err := config.Load(d.Config)
		if err != nil {
			return fmt.Errorf("name the directory with --directory, or a server of the fleet with --config: %w", err)
		}
		if !c.InFleet() {
			return fmt.Errorf("%s is of a lone pair, and has no [directory]; name one with --directory", d.Config)
		}
		where = c.Directory
	}
	client, err := directory.Open(where)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, stop := untilSignal()
	defer stop()
	return f(ctx, client)
}
