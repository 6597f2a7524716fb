package listen

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// openSocket listens on a Unix socket, in place of any that a killed server has left there.
func openSocket(path string, mode fs.FileMode) (net.Listener, error) {
	if err := socketFree(path); err != nil {
		return nil, err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, cmp.Or(mode, 0o660)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// socketFree returns nil if a socket may be made at a path: nothing is there, or only one that nobody answers on.
func socketFree(path string) error {
	if err := unix.Access(filepath.Dir(path), unix.W_OK|unix.X_OK); err != nil {
		return fmt.Errorf("can't make a socket in %s: %w", filepath.Dir(path), err)
	}
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("%s exists, and is not a socket", path)
	}
	switch conn, err := net.Dial("unix", path); {
	case errors.Is(err, syscall.ECONNREFUSED):
		return nil
	case err != nil:
		return err
	default:
		conn.Close()
		return fmt.Errorf("%s: %w", path, syscall.EADDRINUSE)
	}
}

// IsLocal reports whether a client is on this machine: on loopback, or on a Unix socket.
// Loopback in a PROXY header is on the proxy's machine.
func IsLocal(c net.Conn) bool { return isLoopback(c.RemoteAddr()) && isLoopback(hopOf(c).RemoteAddr()) }

func isLoopback(client net.Addr) bool {
	_, socket := client.(*net.UnixAddr)
	return socket || trustsLoopback && ipOf(client).IsLoopback()
}

// trustsLoopback is false in our container image. Some runtimes forward a published port from loopback, so that may be anybody.
var trustsLoopback = slices.Contains([]string{"", "trusted"}, os.Getenv("TWINBOX_LOOPBACK"))
