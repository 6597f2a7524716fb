package config

import (
	"slices"
	"testing"
	"time"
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
