package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// With -mutate the simulator shows that it notices when a rule is missing. It is off because each rule needs a build of its own.
// Use it after changing a rule or a check, and commit what it writes to catchesFile. See journal/simulator.md.
var mutate = flag.Bool("mutate", false, "build the rules with each safety rule taken out; see `make mutations`")

// TestMutations gives these to each edited build of itself.
var (
	catch    = flag.String("catch", "", "look for a seed that breaks this promise")
	tryFirst = flag.Uint64("try-first", 0, "with -catch, the seed that broke it last time")
)

// mostSeeds is how many a mutation must pass to have survived.
const mostSeeds = 10_000

// overlay writes the edited files, and returns the flag that makes the go command use them.
func overlay(t *testing.T, edits []edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		path, _ := filepath.Abs(filepath.Join("..", "..", e.file))
		edited := filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		from := path
		if replace[path] != "" {
			from = edited
		}
		source, err := os.ReadFile(from)
		if err != nil || strings.Count(string(source), e.old) != 1 {
			t.Fatalf("%s must have %q exactly once (%v); bring this edit up to date", e.file, e.old, err)
		}
		if err := os.WriteFile(edited, []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		replace[path] = edited
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	path := filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return "-overlay=" + path
}

// testEdited runs `go test` on edited rules, and returns what it printed.
func testEdited(t *testing.T, overlay string, args ...string) string {
	args = append([]string{"test", overlay, "-vet=off", "-count=1", "-timeout=0", "-v"}, args...)
	out, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	return string(out)
}

// TestMutations shows that the checks can fail. Without -mutate it only checks that the edits still apply.
func TestMutations(t *testing.T) {
	if *catch != "" {
		findCatchingSeed(t, judge.Promise(*catch), *tryFirst)
		return
	}
	record := readCatches(t)
	for _, m := range mutations {
		t.Run(m.rule, func(t *testing.T) {
			edited, recorded := overlay(t, m.edits), record.seeds[m.rule]
			if !*mutate {
				return
			}
			t.Parallel()
			out := testEdited(t, edited, ".", "-run=^TestMutations$", "-catch="+string(m.caughtBy), fmt.Sprint("-try-first=", recorded))
			_, failure, _ := strings.Cut(out, caughtPrefix)
			var seed uint64
			_, err := fmt.Sscanf(failure, "seed %d:", &seed)
			if err != nil {
				t.Fatalf("no seed found that %s:\n%.2000s", m.caughtBy, out)
			}
			_, err = Run(seed, nil)
			if err != nil {
				t.Fatalf("it fails without the edit too: %v", err)
			}
			t.Logf("seed %d: %s", seed, m.caughtBy)
			if seed != recorded {
				record.write(t, m.rule, seed)
			}
		})
	}
}

const caughtPrefix = "caught by "

// findCatchingSeed runs in an edited build. If the recorded seed no longer breaks the promise, it looks for the lowest that does.
func findCatchingSeed(t *testing.T, promise judge.Promise, recorded uint64) {
	var first *Failure
	others := map[judge.Promise]int{}
	note := func(_ Stats, f *Failure) bool {
		switch {
		case f == nil:
		case f.Promise != promise:
			others[f.Promise]++
		case first == nil || f.Seed < first.Seed:
			first = f
		}
		return first == nil
	}
	if recorded != 0 {
		RunMany(t.Context(), recorded, 1, 1, note)
	}
	if first == nil {
		debug.SetGCPercent(GCPercent)
		RunMany(t.Context(), 1, mostSeeds, runtime.GOMAXPROCS(0), note)
	}
	if first == nil {
		t.Fatalf("of %d seeds, these broke other promises: %v", mostSeeds, others)
	}
	t.Log(caughtPrefix + first.Error())
}

// catches holds the seed that last caught each mutation, by its rule.
type catches struct {
	mu    sync.Mutex
	seeds map[string]uint64
}

const catchesFile = "testdata/catching-seeds.json"

func readCatches(t *testing.T) *catches {
	text, err := os.ReadFile(catchesFile)
	if err != nil {
		t.Fatal(err)
	}
	c := new(catches)
	err = json.Unmarshal(text, &c.seeds)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *catches) write(t *testing.T, rule string, seed uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seeds[rule] = seed
	text, _ := json.MarshalIndent(c.seeds, "", "\t")
	err := os.WriteFile(catchesFile, append(text, '\n'), 0o600)
	if err != nil {
		t.Fatal(err)
	}
}

func TestRareMutations(t *testing.T) {
	for _, m := range rareMutations {
		t.Run(m.rule, func(t *testing.T) {
			edited := overlay(t, m.edits)
			if !*mutate {
				return
			}
			t.Parallel()
			out := testEdited(t, edited, "-run=^"+m.caughtBy+"$", "../../core/protocol", "../../core/merge", ".")
			if !strings.Contains(out, "--- FAIL: "+m.caughtBy) {
				t.Errorf("%s didn't fail:\n%s", m.caughtBy, out)
			}
		})
	}
}

// TestOtherRules prints the busy folder's figures under the rules that we did not take.
func TestOtherRules(t *testing.T) {
	for name, edits := range map[string][]edit{"promote-low": promoteLow, "drift": drift} {
		t.Run(name, func(t *testing.T) {
			if edited := overlay(t, edits); *mutate {
				out := testEdited(t, edited, "-run=BusyFigures", ".", "-mutate")
				figures := regexp.MustCompile(`twinbox, .*`).FindAllString(out, -1)
				if t.Log("\n" + strings.Join(figures, "\n")); len(figures) == 0 {
					t.Errorf("%s", out)
				}
			}
		})
	}
}
