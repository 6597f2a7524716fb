package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
)

const mbsyncConfig = `IMAPStore far
Host %s
Port %s
User %s
Pass %s
SSLType None
AuthMechs LOGIN

MaildirStore near
Path ./
Inbox ./INBOX

Channel all
Far :far:
Near :near:
Patterns INBOX
Create Near
Sync Pull
Expunge Near
SyncState *
`

// Mbsync has that program bring a folder's copy of an inbox up to date.
func Mbsync(ctx context.Context, dir, address, user, password string) error {
	host, port, err := net.SplitHostPort(address)
	config := fmt.Appendf(nil, mbsyncConfig, host, port, user, password)
	if err := errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, "config"), config, 0o600)); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "mbsync", "--config", "config", "all")
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("mbsync: %w: %s", err, out)
	}
	return nil
}

// ReadMaildir visits each message of such a copy, as the server sent it.
func ReadMaildir(dir string, visit func(text []byte) error) error {
	paths, err := filepath.Glob(filepath.Join(dir, "INBOX", "[cn][ue][rw]", "*"))
	if err != nil {
		return err
	}
	ownHeader := regexp.MustCompile("X-TUID: .{12}\n")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := visit(bytes.ReplaceAll(ownHeader.ReplaceAll(text, nil), []byte("\n"), []byte("\r\n"))); err != nil {
			return err
		}
	}
	return nil
}
