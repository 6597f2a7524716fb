package config

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"os"
)

// Admin is the [admin] table.
type Admin struct {
	Listener
	TokenFile string `toml:"token_file"`
	Peer      string `toml:"peer"`
}

// AdminToken returns the secret without which the admin port shows no mail and changes nothing.
// Unless a file is named it follows from the pair's key, so both sides have the same.
func (c *Config) AdminToken() (string, error) {
	if c.Admin.TokenFile != "" {
		return readToken(c.Admin.TokenFile)
	}
	key, err := c.Peer.Key()
	if err != nil {
		return "", err
	}
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte("twinbox admin token"))
	return hex.EncodeToString(mac.Sum(nil)), nil
}

// readToken reads an admin token from a file.
func readToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("reading the admin token: %w", err)
	}
	if text = bytes.TrimSpace(text); len(text) == 0 {
		return "", fmt.Errorf("the admin token %s is empty; make one with `openssl rand -hex 32`", path)
	}
	return string(text), nil
}

// AdminAddresses returns where this machine reaches the admin ports of side a and side b.
func (c *Config) AdminAddresses() (addresses [2]string) {
	host, port, _ := net.SplitHostPort(c.Admin.Listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "localhost"
	}
	peer := c.Admin.Peer
	if peer == "" {
		peerHost, _, _ := net.SplitHostPort(c.Peer.Address)
		peer = net.JoinHostPort(peerHost, port)
	}
	addresses[c.Side()], addresses[c.Side().Peer()] = net.JoinHostPort(host, port), peer
	return addresses
}
