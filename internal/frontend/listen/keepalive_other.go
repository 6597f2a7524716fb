//go:build !linux

package listen

import "net"

var tcpSettings net.ListenConfig
