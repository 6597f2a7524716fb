package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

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
