package config

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/support/trust"
)

var ownKeys = map[string]any{"side": "a", "pair": "p", "data": "/mail", "witness": "/witness", "host": "h", "directory.endpoints": []string{"https://etcd:2379"},
	"peer.key_file": "/key", "imap.listen": ":1", "lmtp.listen": ":2", "peer.listen": ":3", "admin.listen": ":4", "admin.hosts": []string{"h"}}

func rendered(texts ...string) (*Config, Settings, error) {
	s, err := ParseSettings(texts...)
	if err != nil {
		return nil, s, err
	}
	text, err := s.Render(ownKeys)
	if err != nil {
		return nil, s, err
	}
	c, err := parse("/twinbox.toml", text)
	return c, s, err
}

func TestAPairsSettingsOverrideTheFleetsKeyByKey(t *testing.T) {
	c, s, err := rendered("grace = '1h'\nadmin.hosts = ['x']\n[peer]\nlease = '3s'\nwait = '1s'\n[autoexpunge]\nData = '1d'", "Peer.Wait = '2s'")
	if err != nil {
		t.Fatal(err)
	}
	if s.Grace.Duration != time.Hour || c.Peer.Lease.Duration != 3*time.Second || c.Peer.Wait.Duration != 2*time.Second ||
		!slices.Equal(c.Admin.Hosts, []string{"x", "h"}) || c.Autoexpunge["Data"].Duration != day {
		t.Errorf("got %+v", c)
	}
}

func TestWhatASideWouldLoseByAdoption(t *testing.T) {
	hosted, _, err := rendered(fmt.Sprintf("admin.operators.fleet = %q", trust.KeyOfToken("x")))
	if err != nil {
		t.Fatal(err)
	}
	own := *hosted
	own.Data, own.Peer.Address, own.IMAP.Listen, own.Admin.Operators, own.Admin.Hosts, own.Directory.CAFile = "/srv", "b:7001", Addresses{":143"}, nil, nil, "/ca"
	if differ := own.SettingsThatDiffer(hosted); len(differ) > 0 {
		t.Errorf("only what a host sets differs, yet: %v", differ)
	}
	own.KeepDeleted.Duration, own.IMAP.ListenTLS, own.POP3.Listen, own.Admin.Operators = 0, Addresses{":993"}, Addresses{":110"}, map[string]trust.PublicKey{"ann": "y"}
	if differ := own.SettingsThatDiffer(hosted); !slices.Equal(differ, []string{"keep_deleted", "imap.listen_tls", "admin.operators", "services"}) {
		t.Errorf("got %v", differ)
	}
}

func FuzzSettings(f *testing.F) {
	for _, text := range []string{"", "DATA = '/x'", "[Peer]\nKey_File = 'x'", "admin = 1", "admin.hosts = 'x'", "services = ['pop3']", "[[imap]]\nlisten = ':9'", "Grace = '3s'"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, _, err := rendered(text)
		if err == nil && (c.Data != "/mail" || c.Witness != "/witness" || c.Peer.KeyFile != "/key" || c.IMAP.Listen.Port() != ":1" || len(c.Volumes)+len(c.StandIn) > 0 || len(c.Directory.Endpoints) != 1) {
			t.Errorf("the settings have changed what the host sets: %+v", c)
		}
	})
}
