package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestHost(t *testing.T) {
	const fleet, ports = "pair = 'p'\ndirectory.endpoints = ['http://127.0.0.1:1']\n", `side = 'a'
data = 'data'
witness = 'witness'
imap.listen = ':143'
lmtp.listen = ':24'
admin.listen = ':7080'
peer.listen = ':7070'
peer.key_file = 'key'
`
	for text, want := range map[string]string{
		fleet + "host = 'mail1'":                                "mail1:7070",
		fleet + "host = '::1'":                                  "[::1]:7070",
		fleet + "host = 'mail1'\npeer.advertise = '10.0.0.1:9'": "10.0.0.1:9",
		fleet:                       "peer.address",
		fleet + "host = 'mail1:24'": "with no port",
		fleet + "host = '0.0.0.0'":  "with no port",
		fleet + "peer.address = 'b:1'\npeer.advertise = 'a:1'": "needs `host`",
		"accounts = 'passwd'\nhost = 'mail1'":                  "only for a server of a fleet",
	} {
		path := filepath.Join(t.TempDir(), "twinbox.toml")
		if err := os.WriteFile(path, []byte(ports+text), 0o600); err != nil {
			t.Fatal(err)
		}
		if c, err := Load(path); err != nil && !strings.Contains(err.Error(), want) || err == nil && c.Seat().Link != want {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}
