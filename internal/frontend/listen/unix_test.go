package listen

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestASocketReplacesOnlyADeadOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	open := func() (net.Listener, error) {
		return Open(config.Listener{Listen: config.Addresses{"127.0.0.1:0", "unix:" + path}, SocketMode: 0o606}, slog.New(slog.DiscardHandler))
	}
	must.Succeed(t, os.WriteFile(path, nil, 0o600))
	if _, err := open(); err == nil {
		t.Fatal("replaced a file")
	}
	must.Succeed(t, os.Remove(path))
	other := must.Value(net.ListenUnix("unix", &net.UnixAddr{Name: path}))
	if _, err := open(); err == nil || Free("unix:"+path) == nil {
		t.Fatal("took a socket that is in use")
	}
	other.SetUnlinkOnClose(false)
	other.Close()

	l := must.Get(open())(t)
	if mode := must.Value(os.Stat(path)).Mode().Perm(); mode != 0o606 {
		t.Errorf("its mode is %o", mode)
	}
	for network, address := range map[string]string{"tcp": l.Addr().String(), "unix": path} {
		defer must.Value(net.Dial(network, address)).Close()
		if conn := must.Value(l.Accept()); conn.LocalAddr().String() != address || !IsLocal(conn) {
			t.Errorf("accepted %s at %s, want %s", conn.RemoteAddr(), conn.LocalAddr(), address)
		}
	}
	must.Succeed(t, l.Close())
	if _, err := l.Accept(); err == nil || Free("unix:"+path) != nil {
		t.Error("it is still open")
	}
}
