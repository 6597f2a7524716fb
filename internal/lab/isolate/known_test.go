package isolate_test

import (
	"os"
	"os/exec"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestAKnownBugMayFailOnlyAsExpected(t *testing.T) {
	const chosen, expected = "TWINBOX_WAY_TO_FAIL", "the link ended"
	ways := map[string]struct {
		accepted bool
		fail     func(*testing.T)
	}{
		"not at all":       {true, func(*testing.T) {}},
		"as expected":      {true, func(t *testing.T) { t.Fatal(expected) }},
		"in a subtest":     {true, func(t *testing.T) { t.Run("sub", func(t *testing.T) { t.Error(expected) }) }},
		"in setting up":    {false, func(t *testing.T) { t.Fatal("no disk") }},
		"in two ways":      {false, func(t *testing.T) { t.Error(expected); t.Error("mail was lost") }},
		"on two lines":     {true, func(t *testing.T) { t.Error(expected + "\n" + expected) }},
		"on a later line":  {false, func(t *testing.T) { t.Error(expected + "\nmail was lost") }},
		"without a reason": {false, func(t *testing.T) { t.Fail() }},
		"and then panics":  {false, func(t *testing.T) { t.Error(expected); panic(expected) }},
		"and then exits":   {false, func(t *testing.T) { t.Error(expected); os.Exit(1) }},
	}
	if way, found := ways[os.Getenv(chosen)]; found {
		if !isolate.KnownBug(t, "the bug", expected) {
			way.fail(t)
		}
		return
	}
	for name, way := range ways {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), chosen+"="+name, "TWINBOX_KNOWN_BUGS=")
		output, err := cmd.CombinedOutput()
		if (err == nil) != way.accepted {
			t.Errorf("a test that fails %s: %v\n%s", name, err, output)
		}
	}
}
