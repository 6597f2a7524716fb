package status

import (
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

// Bug ST15.
func TestALostVolumesMailCountsAsOnOneDiskUntilItIsRefilled(t *testing.T) {
	if isolate.KnownBug(t, "ST15", "while 26 MiB have yet to cross") {
		return
	}
	a := Side{Side: "a", Linked: true, Current: true, Ready: true, For: 75}
	b := a
	b.Side, b.RefillBytes = "b", 26<<20
	var text strings.Builder
	Judge("", [2]Side{a, b}).Print(&text)
	for _, row := range regexp.MustCompile(`(?m)^on .* disk only +no mail +no mail`).FindAllString(text.String(), -1) {
		t.Errorf("while 26 MiB have yet to cross, status says %q", row)
	}
}
