package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/storage/store"
)

type versionCommand struct{}

func (versionCommand) Run() error {
	fmt.Printf("twinbox %s (peer protocol %d, disk format %d, %s)\n", version(), peer.Version, store.Format, runtime.Version())
	return nil
}

// version is the tag or commit that go build found in the checkout.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
}
