package config

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

const minimal = `side = "b"
data = "/srv/twinbox"
witness = "/var/lib/twinbox/witness"
accounts = "passwd"
[imap]
listen = "127.0.0.1:1143"
[lmtp]
listen = "127.0.0.1:2424"
[peer]
listen = "127.0.0.1:7001"
address = "127.0.0.1:7002"
key_file = "/etc/twinbox/pair.key"
[admin]
listen = "127.0.0.1:7080"
`

// load reads the minimal file after the given replacements.
func load(t *testing.T, oldNew ...string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "twinbox.toml")
	if err := os.WriteFile(path, []byte(strings.NewReplacer(oldNew...).Replace(minimal)), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestMinimalFileIsComplete(t *testing.T) {
	c, err := load(t)
	if err != nil {
		t.Fatal(err)
	}
	if c.Side() != mailbox.B || c.Peer.Lease.Duration != 2*time.Second || c.RetryWindow.Duration != 7*day || !filepath.IsAbs(c.Accounts) {
		t.Errorf("got %+v", c)
	}
	stranger := netip.MustParseAddr("192.0.2.1")
	if !c.IMAP.Allow.Contains(stranger) || c.LMTP.Allow.Contains(stranger) || c.Admin.Allow.Contains(stranger) {
		t.Error("by default, only IMAP is open to other hosts")
	}
}

func TestValues(t *testing.T) {
	c, err := load(t, "[imap]\n", `retry_window = "3d"
disk_budget = "2 GB"
max_message_size = 1000
[imap]
allow = ["10.0.0.0/8", "2001:db8::1"]
`)
	if err != nil {
		t.Fatal(err)
	}
	if c.RetryWindow.Duration != 3*day || c.DiskBudget != 2e9 || c.MaxMessageSize != 1000 {
		t.Errorf("got %+v", c)
	}
	for ip, want := range map[string]bool{"10.1.2.3": true, "2001:db8::1": true, "2001:db8::2": false, "192.0.2.1": false} {
		if got := c.IMAP.Allow.Contains(netip.MustParseAddr(ip)); got != want {
			t.Errorf("%s allowed: %v", ip, got)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"[lmtp]\n", "[lmtp]\nlisen = 1\n", `line 8: unknown key "lmtp.lisen"`},
		{"[admin]", "[gopher]\n[admin]", `line 13: unknown key "gopher"`},
		{`"b"`, `"c"`, `line 1: side must be "a" or "b"`},
		{`"b"`, `b`, "line 1: "},
		{`"b"`, `2`, "line 1: "},
		{"[peer]\n", "[peer]\nlease = 2\n", "line 10: "},
		{"[peer]\n", "[peer]\nlease = \"soon\"\n", `line 10: "soon" is no duration`},
		{"[peer]\n", "[peer]\nlease = \"1ms\"\n", "line 10: peer.lease must be between"},
		{"[lmtp]\n", "[lmtp]\nallow = [\"mx1\"]\n", `line 8: "mx1" is no network`},
		{"[imap]\n", "disk_budget = \"2 floppies\"\n[imap]\n", `line 5: "2 floppies" is no size`},
		{"[imap]\n", "[imap]\nlisten_tls = \":993\"\n", "line 6: imap.listen_tls needs a certificate"},
		{`"127.0.0.1:2424"`, `["127.0.0.1:24", "unix:lmtp"]`, "line 8: lmtp.listen must name a socket by its whole path"},
		{`"127.0.0.1:7080"`, `"unix:/run/admin"`, "admin.listen must have a host and a port"},
		{"[imap]\n", "[quota]\nreply = 550\n[imap]\n", "line 6: quota.reply must be 452"},
		{":2424", "", "line 8: lmtp.listen must be a host and a port"},
		{"7002", "7001", "line 11: peer.address must be the other side's"},
		{"/var/lib", "/srv", "line 3: witness must lie outside"},
		{"[imap]\n", "[imap]\nmax_connections = \"10\"\n", "line 6: imap.max_connections must be a whole number, without quotes"},
		{"[imap]\n", "[imap]\nallow = \"10.0.0.1\"\n", "line 6: imap.allow must be a list"},
		{"[imap]\n", "quota.at_rcpt = 1\n[imap]\n", "line 5: quota.at_rcpt must be true or false"},
		{`"b"`, `true`, "line 1: side must be text in quotes"},
		{"[imap]\n", "log_level = \"info.\"\n[imap]\n", `line 5: "info." is no log level`},
		{` "b"`, "\u00a0\"b\"", "line 1: column 7 has a non-breaking space"},
		{`"b"`, "“b”", "line 1: column 8 has U+201C"},
		{"side", "\ufeffside", "line 1: save the file as UTF-8"},
		{"key_file", "#", "peer.key_file is missing"},
	} {
		if _, err := load(t, c.old, c.new); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %s", c.new, err, c.want)
		}
	}
}
