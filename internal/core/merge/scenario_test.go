package merge_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"twinbox.dev/twinbox/internal/lab/sim"
)

// TestScenarios plays the stories in testdata. With -rewrite it records their outcomes.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		if !strings.HasSuffix(path, ".txt") {
			return
		}
		script := sim.NewScript(0)
		end := func() {
			if err := script.End(); err != nil {
				t.Error(err)
			}
		}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "afresh" {
				end()
				script = sim.NewScript(len(d.CmdArgs))
			}
			told, err := script.Play(d.Input)
			if err != nil {
				d.Fatalf(t, "%v", err)
			}
			return told
		})
		end()
	})
}
