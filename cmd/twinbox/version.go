package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/migrate"
)

// release is set by `make release`.
var release string

type versionCommand struct{}

func (versionCommand) Run() error {
	fmt.Println(versionLine())
	return nil
}

func versionLine() string {
	return fmt.Sprintf("twinbox %s (peer protocol %d, disk format %d, %s)", version(), peer.Version, migrate.Format, runtime.Version())
}

// version is the release, or else the tag or commit that go build found in the checkout.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
}
