package config

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug GK11.
func TestTheOtherSidesFileHasNoneOfThisMachinesNames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "twinbox.toml")
	must.Succeed(t, os.WriteFile(path, []byte(`side = "a"
pair = "p1"
host = "mail-a"
host_address = "10.0.0.1"
data = "/srv/data"
witness = "/var/witness"
imap.listen = ":143"
lmtp.listen = "127.0.0.1:24"
admin.listen = "127.0.0.1:7080"
peer.listen = ":7001"
peer.key_file = "pair.key"
directory.endpoints = ["https://etcd:2379"]
`), 0o600))
	other := must.Get(Parse(path, must.Get(Mirror(path, "mail-a", "mail-c"))(t)))(t)
	if other.Host != "mail-c" || other.HostAddress != "" {
		t.Errorf("it is %q, at %q", other.Host, other.HostAddress)
	}
}
