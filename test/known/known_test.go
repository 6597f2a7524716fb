// Package known_test shows each open bug on real servers. Run it with `make known`.
package known_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A script must hit its moment, such as the middle of a catch-up. A run that misses it has no verdict, so there is another.
const tries = 3

func TestWhatAnOpenBugBreaks(t *testing.T) {
	if os.Getenv("TWINBOX_PROGRAMS") == "" {
		t.Skip("make known runs these")
	}
	if output, err := apart(t.Context(), "true").CombinedOutput(); err != nil {
		t.Skipf("the scripts need root, and namespaces: %v: %s", err, output)
	}
	nameThePrograms(t)
	for _, script := range must.Get(filepath.Glob("scripts/*-*.py"))(t) {
		name := strings.TrimSuffix(filepath.Base(script), ".py")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if id, _, _ := strings.Cut(name, "-"); !isolate.KnownBug(t, id, "BUG: ") {
				play(t, script)
			}
		})
	}
}

// nameThePrograms sets up the environment of the scripts, unless the process that started this one has.
func nameThePrograms(t *testing.T) {
	const done = "TWINBOX_PROGRAMS_NAMED"
	if os.Getenv(done) != "" {
		return
	}
	programs := os.Getenv("TWINBOX_PROGRAMS")
	for name, value := range map[string]string{
		done:               "yes",
		"PATH":             programs + ":" + os.Getenv("PATH"),
		"TWINBOX":          filepath.Join(programs, "twinbox"),
		"TWINLAB":          filepath.Join(programs, "twinlab"),
		"TWINBOX_DEPLOY":   must.Get(filepath.Abs("../../deploy"))(t),
		"TWINBOX_1_3":      pairtest.LastRelease(t),
		"TWINBOX_1_1":      pairtest.Build(t, pairtest.Release1_1),
		"TWINBOX_FORMAT_4": pairtest.Build(t, pairtest.LastOfFormat4),
		"TWINBOX_1_0":      pairtest.Build(t, pairtest.LastOfFormat5),
	} {
		must.Succeed(t, os.Setenv(name, value))
	}
}

func play(t *testing.T, script string) {
	for range tries {
		bug, err := verdictOf(t.Context(), must.Get(filepath.Abs(script))(t))
		if err != nil {
			fmt.Fprintln(t.Output(), err)
			continue
		}
		if bug != "" {
			t.Error(bug)
		}
		return
	}
	t.Errorf("the script broke %d times", tries)
}

var bugLine = regexp.MustCompile(`(?m)^BUG: .*`)

// verdictOf returns how the promise was broken, or "" if it held.
func verdictOf(ctx context.Context, script string) (bug string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 290*time.Second)
	defer cancel()
	cmd := apart(ctx, "sh", "-c", `ip link set lo up && python3 -B "$0"; exit $?`, script)
	output, err := cmd.CombinedOutput()
	switch bug = string(bugLine.Find(output)); {
	case err == nil && bug == "":
		return "", nil
	case cmd.ProcessState.ExitCode() == 1 && bug != "":
		return bug, nil
	}
	return "", fmt.Errorf("%v\n%s", err, output)
}

// apart returns a command whose network, mounts and processes end with it.
func apart(ctx context.Context, command ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "unshare", append([]string{"--net", "--mount", "--pid", "--mount-proc", "--kill-child"}, command...)...)
}
