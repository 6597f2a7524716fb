package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug L44.
func TestConfigCheckFailsForWhatStopsAStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	succeeds(t, "", "init", "--dir", dir, "127.0.0.1", "127.0.0.2")
	file := filepath.Join(dir, "a", "twinbox.toml")
	good := string(must.Get(os.ReadFile(file))(t))
	with := func(key, value string) string {
		return regexp.MustCompile(`(?m)^`+key+` .*`).ReplaceAllLiteralString(good, key+" = '"+value+"'")
	}
	for text, want := range map[string]string{
		good + "\n[pop3]\nlisten = '127.0.0.1:9'\n[sasl]\nlisten = '127.0.0.1:9'": "in use by another key",
		good + "\n[pop3]\nlisten = ':9'\n[sasl]\nlisten = '127.0.0.1:9'":          "in use by another key",
		with("data", file):         "data must be a folder",
		with("data", file+"/mail"): "not a directory",
		with("witness", dir):       "witness must be a file",
	} {
		must.Succeed(t, os.WriteFile(file, []byte(text), 0o600))
		refuses(t, want, "config", "check", file)
	}
}

// Bug Q40.
func TestConfigCheckTellsOfAnAccountFileThatTheServerCannotRewrite(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root to make another user's file")
	}
	t.Parallel()
	const server, other = 61001, 61002
	dir := must.Get(os.MkdirTemp("", "check"))(t) // only its owner gets into the test's own
	t.Cleanup(func() { os.RemoveAll(dir) })
	succeeds(t, "", "init", "--dir", dir, "127.0.0.1", "127.0.0.2")
	file := filepath.Join(dir, "a", "twinbox.toml")
	c := must.Get(config.Load(file))(t)
	must.Succeed(t, errors.Join(os.MkdirAll(c.Data, 0o700), os.Chown(c.Data, server, server), os.Chmod(dir, 0o755),
		os.Chown(filepath.Dir(c.Accounts), server, server), os.Chmod(c.Accounts, 0o660)))
	for _, owner := range []int{0, server, other} {
		must.Succeed(t, os.Chown(c.Accounts, owner, server))
		out := succeeds(t, "", "config", "check", file)
		if strings.Contains(out, "couldn't rewrite") != (owner == other) {
			t.Errorf("with a file of user %d: %s", owner, out)
		}
	}
}
