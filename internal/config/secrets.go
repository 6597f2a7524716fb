package config

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/support/textfile"
)

// MinSecret is the length of the shortest key that is accepted, in bytes.
const MinSecret = 16

// NewKeyFile holds the pair's next key while the key is being rotated. Renaming it to KeyFile ends that.
func (p Peer) NewKeyFile() string { return p.KeyFile + ".new" }

// Keys reads the pair's shared secret. During a rotation there are two, and the new one comes first.
func (p Peer) Keys() ([]string, error) {
	// In this order, a rename between the two reads can't hide the new key.
	next, nextErr := readKey(p.NewKeyFile())
	key, err := readKey(p.KeyFile)
	switch {
	case err != nil:
		return nil, err
	case errors.Is(nextErr, fs.ErrNotExist), next == key:
		return []string{key}, nil
	case nextErr != nil:
		return nil, nextErr
	}
	return []string{next, key}, nil
}

func readKey(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("reading the pair's key: %w", err)
	}
	const remedy = "make one with `openssl rand -base64 32`, and give both sides the same"
	switch key := bytes.TrimSpace(text); {
	case len(key) == 0:
		return "", fmt.Errorf("the pair's key %s is empty; %s", path, remedy)
	case len(key) < MinSecret:
		return "", fmt.Errorf("the pair's key %s is too short: it has %d bytes, and needs at least %d; %s", path, len(key), MinSecret, remedy)
	default:
		return string(key), nil
	}
}

// AdminTokens returns the secrets that open all of this pair's admin ports, newest first.
// Unless a file is named, one follows from each of the pair's keys, so both sides have the same.
func (c *Config) AdminTokens() ([]string, error) {
	if c.Admin.TokenFile != "" {
		token, err := ReadToken(c.Admin.TokenFile)
		if err != nil {
			return nil, err
		}
		return []string{token}, nil
	}
	keys, err := c.Peer.Keys()
	return TokensOf(keys), err
}

// TokensOf returns the admin tokens that follow from a pair's keys.
func TokensOf(keys []string) (tokens []string) {
	for _, key := range keys {
		tokens = append(tokens, derive(key, "twinbox admin token"))
	}
	return tokens
}

// MonitorToken returns the read-only token that goes with an admin token, and doesn't give that away.
func MonitorToken(admin string) string { return derive(admin, "twinbox monitor token") }

// BackupToken is the same for the one that can only copy the mail.
func BackupToken(admin string) string { return derive(admin, "twinbox backup token") }

func derive(secret, purpose string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(purpose))
	return hex.EncodeToString(mac.Sum(nil))
}

// ReadToken reads a token from a file.
func ReadToken(path string) (string, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return "", fmt.Errorf("reading the admin token: %w", err)
	}
	if text = bytes.TrimSpace(text); len(text) == 0 {
		return "", fmt.Errorf("the admin token %s is empty; make one with `openssl rand -hex 32`", path)
	}
	return string(text), nil
}

// Exposures says how secrets lie open now, each with its remedy. None keeps a server from working.
func (c *Config) Exposures() (found []string) {
	type secret struct{ what, path string }
	secrets := []secret{
		{"the pair's key", c.Peer.KeyFile}, {"the pair's new key", c.Peer.NewKeyFile()}, {"the admin token", c.Admin.TokenFile},
		{"the key of the TLS certificate", c.TLS.KeyFile}, {"the key for the directory", c.Directory.KeyFile},
		{"the file of master users", c.Login.Masters}, {"the password for the database", c.Database},
	}
	for _, name := range slices.Sorted(maps.Keys(c.TLS.Names)) {
		secrets = append(secrets, secret{"the key of the TLS certificate for " + name, c.TLS.Names[name].KeyFile})
	}
	for _, secret := range secrets {
		if info, err := os.Stat(secret.path); err == nil && info.Mode()&0o004 != 0 {
			found = append(found, fmt.Sprintf("%s is world-readable: run `chmod o= %s`", secret.what, secret.path))
		}
	}
	if key, _ := readKey(c.Peer.KeyFile); strings.HasPrefix(key, "\ufeff") { // it counts, as sides that both have it are linked by it
		found = append(found, "the pair's key begins with a byte order mark, so it differs from the same text without one: save it without that on both sides")
	}
	return found
}
