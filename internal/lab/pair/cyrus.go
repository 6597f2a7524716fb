package pair

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

var (
	//go:embed cyrus.conf.tmpl
	cyrusConfig string
	//go:embed cyrus.services.tmpl
	cyrusServices string
	//go:embed cyrus.split.pl
	cyrusSplitter []byte
)

const (
	// cyrusRoot is where .ci/unpack-cyrus puts it, unless CYRUS_ROOT says otherwise.
	cyrusRoot = "/opt/twinlab-cyrus"
	// cyrusStreams is the number of sync_clients each way. Stock Cyrus has one; large sites run many instances on a host.
	cyrusStreams  = 8
	cyrusPatience = 2 * time.Minute
)

// cyrus is Cyrus 3.6, with rolling replication. See journal/cyrus-as-a-rival.md.
type cyrus struct {
	rival
	programs  string
	libraries []string
	splitter  string
	oneMaster bool
	settingUp bool // nothing is synced or replicated
}

func newCyrus(dir string, oneMaster bool) (_ *cyrus, err error) {
	root, err := filepath.Abs(cmp.Or(os.Getenv("CYRUS_ROOT"), cyrusRoot))
	if err != nil {
		return nil, err
	}
	c := &cyrus{programs: filepath.Join(root, "usr/lib/cyrus/bin"), splitter: filepath.Join(dir, "split.pl"), oneMaster: oneMaster}
	if _, err := os.Stat(filepath.Join(c.programs, "sync_client")); err != nil {
		return nil, fmt.Errorf("%w: found no Cyrus in %s: run .ci/unpack-cyrus, or set CYRUS_ROOT", ErrNoRival, root)
	}
	for _, pattern := range []string{"usr/lib/*-linux-gnu", "lib/*-linux-gnu"} {
		found, _ := filepath.Glob(filepath.Join(root, pattern))
		c.libraries = append(c.libraries, found...)
	}
	c.rival, err = newRival(dir)
	if err != nil {
		return nil, err
	}
	return c, os.WriteFile(c.splitter, cyrusSplitter, 0o644)
}

func (c *cyrus) sends(s *Server) bool { return s.Side == wire.A || !c.oneMaster }

func (c *cyrus) config(s *Server, extra string) ([]byte, error) {
	return c.render(cyrusConfig, s, map[string]any{"Sends": c.sends(s), "Extra": extra})
}

func (c *cyrus) command(s *Server) (*exec.Cmd, error) {
	services, err := c.render(cyrusServices, s, map[string]any{
		"Bin": c.programs, "Splitter": c.splitter, "Streams": cyrusStreams, "Sends": c.sends(s), "SettingUp": c.settingUp,
	})
	servicesFile, run := filepath.Join(s.Dir, "services"), filepath.Join(s.Dir, "run")
	err = errors.Join(err,
		os.WriteFile(servicesFile, services, 0o644),
		os.RemoveAll(run), // sockets and a pid file, after a kill
		os.Mkdir(run, 0o755),
		os.Chown(run, c.uid, c.gid),
		os.Chown(s.Data, c.uid, c.gid),
	)
	const script = `mkdir -p run/proc run/lock run/tmp data/conf/db data/conf/socket data/conf/sync data/spool/stage. data/spool/sync. &&
		ulimit -n 8192; exec "$@"`
	// If Cyrus gave up root by itself, it would no longer be killed when we end.
	cmd := c.asOwner(exec.Command("sh", "-c", script, "sh", filepath.Join(c.programs, "master"),
		"-D", "-l", "1024", "-C", s.ConfigFile, "-M", servicesFile, "-p", filepath.Join(run, "master.pid")))
	cmd.Dir = s.Dir
	cmd.Env = append(os.Environ(), "LD_LIBRARY_PATH="+strings.Join(c.libraries, ":"))
	if c.settingUp {
		cmd.Env = append(cmd.Env, "LD_PRELOAD=libeatmydata.so")
	}
	return cmd, err
}

// kick does nothing: the sync log is on disk, and sync_client dials again every second.
func (*cyrus) kick(context.Context, *Server) error { return nil }

// provision makes every inbox on side a, and copies its disk to side b, so that each has the same identity on both.
func (c *cyrus) provision(p *Pair, users int) error {
	c.settingUp = true
	defer func() { c.settingUp = false }()
	if err := p.A.Start(); err != nil {
		return err
	}
	if err := createInboxes(p.A, users); err != nil {
		return fmt.Errorf("making Cyrus's inboxes: %w", err)
	}
	p.A.Kill() // all that it has answered is in the page cache
	out, err := exec.Command("cp", "-a", p.A.Data, p.B.Dir).CombinedOutput()
	if err != nil {
		return fmt.Errorf("copying Cyrus's inboxes: %w: %s", err, out)
	}
	return nil
}

func createInboxes(s *Server, users int) error {
	ctx, cancel := context.WithTimeout(context.Background(), cyrusPatience)
	defer cancel()
	if err := s.WaitReady(ctx); err != nil {
		return err
	}
	admin, err := client.DialIMAPS(s.IMAP, cyrusPatience, nil)
	if err != nil {
		return err
	}
	defer admin.Close()
	err = admin.Login("repl@admin.test", Password)
	for i := 0; i < users && err == nil; i++ {
		_, err = admin.Do("CREATE user/%s", User(i))
	}
	return err
}
