package config

import (
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// Listener is where a service listens, and who may use it.
type Listener struct {
	Listen Addresses `toml:"listen"`
	Allow  Networks  `toml:"allow"`
	// ProxyFrom lets allow, the login throttle and the mail log see a proxy's clients. The gain was not measured. It is off because
	// those addresses are believed about who is calling, and must send a PROXY header. Set it behind HAProxy, nginx or a router.
	// journal/fair-shares.md has the throttle; no entry weighs this key.
	ProxyFrom  Networks `toml:"proxy_from"`
	SocketMode Mode     `toml:"socket_mode"` // of Unix sockets; 0 is for their owner and group
}

// Addresses is written as one address, or as a list. Each is a host and a port, or "unix:" and a path.
type Addresses []string

// UnmarshalText implements encoding.TextUnmarshaler, for an address that is not in a list.
func (as *Addresses) UnmarshalText(text []byte) error {
	if *as = nil; len(text) > 0 {
		*as = Addresses{string(text)}
	}
	return nil
}

// Port returns the first address that is a host and a port, or "".
func (as Addresses) Port() string {
	for _, address := range as {
		if _, unix := SocketPath(address); !unix {
			return address
		}
	}
	return ""
}

func (as Addresses) String() string { return strings.Join(as, ",") }

// SocketPath returns the file of an address that is a Unix socket.
func SocketPath(address string) (path string, unix bool) { return strings.CutPrefix(address, "unix:") }

// Mode is a file's permissions, written in octal ("0660").
type Mode fs.FileMode

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mode) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 8, 9)
	if err != nil {
		return fmt.Errorf(`%q is no mode; write it as "0660"`, text)
	}
	*m = Mode(n)
	return nil
}

// maxSocketPath is what a sockaddr_un has room for.
const maxSocketPath = 107

// listens checks the addresses of a listener that must have some.
func (k *checker) listens(key string, as Addresses) {
	k.required(key, as.String())
	k.mayListen(key, as)
}

func (k *checker) mayListen(key string, as Addresses) {
	for i, address := range as {
		k.want(!slices.Contains(as[:i], address), key, "has "+address+" twice")
		if path, unix := SocketPath(address); unix {
			k.want(strings.HasPrefix(path, "/") && len(path) <= maxSocketPath, key,
				fmt.Sprintf(`must name a socket by its whole path, of at most %d bytes, such as "unix:/run/twinbox/lmtp"`, maxSocketPath))
		} else {
			k.want(isHostAndPort(address), key, `must be a host and a port, such as "127.0.0.1:1143", or a socket, such as "unix:/run/twinbox/lmtp"`)
		}
	}
}

func isHostAndPort(address string) bool {
	_, port, _ := net.SplitHostPort(address)
	_, err := strconv.ParseUint(port, 10, 16)
	return err == nil
}

// Loopback returns this machine's own networks.
func Loopback() Networks {
	return Networks{{netip.MustParsePrefix("127.0.0.0/8")}, {netip.MustParsePrefix("::1/128")}}
}
