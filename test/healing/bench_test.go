package healing_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A run this small misses the times, which are all fixed costs here.
func TestHealingIsTimedAndCheckedByTheBenchmark(t *testing.T) {
	needsNetwork(t)
	t.Parallel()
	twinlab := filepath.Join(t.TempDir(), "twinlab")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", twinlab, "../../cmd/twinlab").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cmd := exec.CommandContext(t.Context(), twinlab, "bench", "heal", "--server", pairtest.Program(t), "--hosts", "4", "--pairs", "2",
		"--pair-mib", "1", "--host-mib", "2", "--grace", grace.String())
	cmd.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	out, _ := cmd.CombinedOutput()
	for _, want := range []string{`replaced=1 `, `pages=0 copy_s=`, `messages=[1-9]\d* changes=[1-9]\d* lost=0 doubled=0 wrong=0 forks=0 `, `result=(ok|missed)`,
		`\| safe \| \d`, `\| the new hosts \| \d+%`, `Pairs left for a person's commands \| 0 `} {
		if !regexp.MustCompile(want).Match(out) {
			t.Fatalf("want %s in:\n%s", want, out)
		}
	}
}
