package pair

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"github.com/pelletier/go-toml/v2"
)

type twinbox struct{ program, accounts, keyFile, standIn string }

func newTwinbox(program, accounts string, users int) (*twinbox, error) {
	t := &twinbox{program: program, accounts: accounts, keyFile: filepath.Join(filepath.Dir(accounts), "pair.key")}
	if _, err := os.Stat(t.keyFile); err != nil { // a folder that is used again keeps its key
		if err := os.WriteFile(t.keyFile, []byte(rand.Text()+rand.Text()+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	return t, writeAccounts(accounts, users, "")
}

type table = map[string]any

// config sets only the keys that every release knows, and stand_in if there is one.
func (t *twinbox) config(s *Server, extra string) ([]byte, error) {
	config := table{
		"side":     s.Side.String(),
		"data":     s.Data,
		"witness":  s.Witness,
		"accounts": t.accounts,
		"imap":     table{"listen": s.IMAP},
		"lmtp":     table{"listen": s.LMTP},
		"peer":     table{"listen": s.Peer, "address": s.dials, "key_file": t.keyFile},
		"admin":    table{"listen": s.Admin},
	}
	if t.standIn != "" {
		config["stand_in"] = []string{t.standIn}
	}
	var more table
	if err := toml.Unmarshal([]byte(extra), &more); err != nil {
		return nil, fmt.Errorf("the extra configuration: %w", err)
	}
	if more["sieve"] != nil {
		config["sieve"] = table{"listen": s.Sieve}
	}
	if more["pop3"] != nil {
		config["pop3"] = table{"listen": s.POP3}
	}
	merge(config, more)
	return toml.Marshal(config)
}

func merge(into, from table) {
	for key, value := range from {
		old, wasTable := into[key].(table)
		if more, isTable := value.(table); wasTable && isTable {
			merge(old, more)
		} else {
			into[key] = value
		}
	}
}

func (t *twinbox) command(s *Server) (*exec.Cmd, error) {
	words := []string{cmp.Or(s.Program, t.program), "serve", "--config", s.ConfigFile}
	if s.Site != nil {
		return s.Site.Command(words...), nil
	}
	return exec.Command(words[0], words[1:]...), nil
}

func (*twinbox) kick(context.Context, *Server) error { return nil }

func (*twinbox) forks() bool { return false }

// Verify runs `twinbox verify` until the server has checked all its own files, which it may restart for.
func (s *Server) Verify(ctx context.Context) error {
	checked := regexp.MustCompile(fmt.Sprintf(`(?m)^side %v: \d`, s.Side))
	for {
		if err := s.WaitReady(ctx); err != nil {
			return err
		}
		out, err := s.Command(ctx, "verify")
		switch {
		case errors.Is(err, errNoCommands):
			return err
		case checked.Match(out): // its exit status speaks of the peer too
			return nil
		case ctx.Err() != nil:
			return s.failure(fmt.Errorf("was not verified: %s", out))
		}
	}
}

var errNoCommands = errors.New("only Twinbox has that command")

// Command runs one of twinbox's with the server's configuration, and returns all that it prints.
func (s *Server) Command(ctx context.Context, args ...string) ([]byte, error) {
	t, ok := s.product.(*twinbox)
	if !ok {
		return nil, errNoCommands
	}
	cmd := exec.CommandContext(ctx, cmp.Or(s.Program, t.program), append(args, "--config", s.ConfigFile)...)
	cmd.Env = append(cmd.Environ(), s.env...)
	return cmd.CombinedOutput()
}

// FindProgram returns the twinbox beside the running program, or else builds one from this source tree into dir.
func FindProgram(ctx context.Context, dir string) (string, error) {
	if self, err := os.Executable(); err == nil {
		if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), "twinbox")); err == nil {
			return beside, nil
		}
	}
	program := filepath.Join(dir, "twinbox")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", program, "twinbox.dev/twinbox/cmd/twinbox").CombinedOutput(); err != nil {
		return "", fmt.Errorf("found no twinbox program, and can't build one; name it with --server (%w: %s)", err, out)
	}
	return program, nil
}
