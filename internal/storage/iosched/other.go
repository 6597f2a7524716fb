//go:build !linux

package iosched

import "time"

// Elsewhere no disk is tried, and none is shared.
type (
	host   struct{}
	ticket struct{}
)

const clientsLine, turnsLine = 0, 1

func spins(string) bool             { return false }
func openHost(string) *host         { return nil }
func (*host) close()                {}
func (*host) hasClients() bool      { return false }
func (*host) take(int) *ticket      { return nil }
func (*ticket) isBehind() bool      { return false }
func (*ticket) begin()              {}
func (*ticket) used() time.Duration { return 0 }
func (*ticket) drop()               {}
