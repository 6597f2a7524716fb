package main

import (
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestInitWritesAGoodPair(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	succeeds(t, "", "init", "--dir", dir, "mail-a.example.org", "2001:db8::b")
	var keys [2][]byte
	for i, side := range []string{"a", "b"} {
		succeeds(t, "", "config", "check", filepath.Join(dir, side, "twinbox.toml"))
		keys[i], _ = os.ReadFile(filepath.Join(dir, side, "pair.key"))
	}
	if string(keys[0]) != string(keys[1]) {
		t.Error("the keys differ")
	}
	refuses(t, "not empty", "init", "--dir", dir, "a", "b")
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "a", "passwd"), []byte("\nu@x:{ROT13}frperg\n"), 0o600))
	refuses(t, `line 2: unknown password scheme "ROT13"`, "config", "check", "--config", filepath.Join(dir, "a", "twinbox.toml"))
}

func TestInitWithACertificateOpensPort993(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cert, key := pairtest.Certificate(t)
	_, otherKey := pairtest.Certificate(t)
	refuses(t, "does not match", "init", "--dir", dir, "--cert", cert, "--key", otherKey, "a", "b")
	refuses(t, "--key", "init", "--dir", dir, "--cert", cert, "a", "b")
	succeeds(t, "", "init", "--dir", dir, "--cert", cert, "--key", key, "a", "b")
	for _, side := range []string{"a", "b"} {
		file := filepath.Join(dir, side, "twinbox.toml")
		succeeds(t, "", "config", "check", file)
		if c := must.Get(config.Load(file))(t); c.IMAP.ListenTLS.Port() != ":993" || c.IMAP.Listen.Port() != ":143" {
			t.Errorf("side %s has IMAP at %v, and with TLS at %v", side, c.IMAP.Listen, c.IMAP.ListenTLS)
		}
	}
}
