// Package pairtest gives tests a pair of real processes.
package pairtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
)

const (
	readyTimeout = time.Minute
	logTail      = 16 << 10
)

// Start is New, and then Link.
func Start(t testing.TB, opts pair.Options) *pair.Pair {
	t.Helper()
	p := New(t, opts)
	if opts.Dovecot || opts.Cyrus {
		must.Succeed(t, p.Start(readyContext(t)))
	} else {
		Link(t, p)
	}
	return p
}

// Link starts both sides, and waits until they have met. They greet clients before that, but can't yet call a name unknown.
func Link(t testing.TB, p *pair.Pair) {
	t.Helper()
	ctx := readyContext(t)
	must.Succeed(t, p.Start(ctx))
	must.Succeed(t, watch.AwaitCurrent(ctx, p.A.Admin))
}

func readyContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	t.Cleanup(cancel)
	return ctx
}

// New returns a pair that ends with the test. Dir, Program and Users have
// defaults. The test fails if a server reports a data race or panics, and a
// failed test shows the logs. A test whose rival is missing is skipped;
// in CI it fails.
func New(t testing.TB, opts pair.Options) *pair.Pair {
	t.Helper()
	p, err := pair.New(WithDefaults(t, opts))
	if errors.Is(err, pair.ErrNoRival) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		p.Close()
		Review(t, p)
	})
	return p
}

// Part is Pair.Part, for a test.
func Part(t testing.TB, p *pair.Pair) {
	t.Helper()
	must.Succeed(t, p.Part(readyContext(t)))
}

// CloneB copies side b's disk and witness to a machine of their own, which can reach side a, and isn't running yet.
func CloneB(t testing.TB, p *pair.Pair, config string) *pair.Server {
	t.Helper()
	config += fmt.Sprintf("\npeer.address = %q\npeer.key_file = %q", p.A.Peer, filepath.Join(filepath.Dir(p.Accounts), "pair.key"))
	clone := New(t, pair.Options{Config: config}).B
	if p.B.Running() {
		p.B.Pause()
		defer p.B.Resume()
	}
	if out, err := exec.Command("cp", "-a", p.B.Data, p.B.Witness, clone.Dir).CombinedOutput(); err != nil {
		t.Fatalf("copying side b: %v: %s", err, out)
	}
	return clone
}

// WithDefaults fills in what a test has left out.
func WithDefaults(t testing.TB, opts pair.Options) pair.Options {
	t.Helper()
	if opts.Dir == "" {
		opts.Dir = tempDir(t)
	}
	if opts.Program == "" && !opts.Dovecot && !opts.Cyrus {
		opts.Program = Program(t)
	}
	opts.Users = cmp.Or(opts.Users, 10)
	// By default the race detector holds up every exit for a second.
	opts.Env = append([]string{"GORACE=atexit_sleep_ms=0"}, opts.Env...)
	return opts
}

// tempDir is not t.TempDir, as Dovecot's user can't enter that, and its path
// may be too long for a socket.
func tempDir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "pair")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// Review fails the test if a server has crashed or raced, and shows the logs of a failed test.
func Review(t testing.TB, p *pair.Pair) {
	logs := map[string]string{"side a": p.A.Log(), "side b": p.B.Log()}
	if p.StandIn != nil {
		logs["the stand-in"] = p.StandIn.Log()
	}
	for who, log := range logs {
		log = "\n" + log
		for _, alarm := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if at := strings.Index(log, alarm); at >= 0 {
				t.Errorf("%s reported:\n%s", who, log[at:min(len(log), at+logTail)])
			}
		}
	}
	if t.Failed() {
		for _, s := range p.Servers() {
			log := s.Log()
			fmt.Fprintf(t.Output(), "the log of side %v ends:\n%s\n", s.Side, log[max(0, len(log)-logTail):])
		}
	}
}

// Program returns the path of a twinbox program built from this tree, with the
// race detector if the test has it. It is linked once for all packages.
func Program(t testing.TB) string {
	t.Helper()
	program, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), program.Fd())
}

var buildOnce = sync.OnceValues(build)

// build returns the program as an open file, which a later build of changed sources can't replace under a running test.
func build() (*os.File, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return nil, fmt.Errorf("finding the module: %w", err)
	}
	root := filepath.Dir(string(module))
	// go test reuses a result until a file that the test looked at changes. It
	// knows nothing of the server's sources unless we look at them.
	for _, sources := range []string{"cmd", "internal"} {
		filepath.WalkDir(filepath.Join(root, sources), func(string, fs.DirEntry, error) error { return nil })
	}
	// Linking takes seconds, and go build leaves a program alone that is up to date. So packages take turns at one path.
	dir := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	turn, err := openUnseen(dir)
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	if err := unix.Flock(int(turn.Fd()), unix.LOCK_EX); err != nil {
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	race := fmt.Sprint("-race=", fakeclock.Racing())
	path := filepath.Join(dir, "twinbox"+race)
	cmd := exec.Command("go", "build", race, "-buildvcs=false", "-ldflags=-w", "-o", path, "./cmd/twinbox")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building twinbox: %w\n%s", err, out)
	}
	return openUnseen(path)
}

// openUnseen is os.Open, but go test doesn't hear of it. Each build touches the program, so no result would ever be reused.
func openUnseen(path string) (*os.File, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	return os.NewFile(uintptr(fd), path), nil
}
