package status

import (
	"regexp"
	"strings"
	"testing"
)

// Bug ST15.
func TestALostVolumesMailCountsAsOnOneDiskUntilItIsRefilled(t *testing.T) {
	a := Side{Side: "a", Linked: true, Current: true, Ready: true, For: 75}
	b := a
	b.Side, b.RefillBytes = "b", 26<<20
	var text strings.Builder
	Judge("", [2]Side{a, b}).Print(&text)
	for _, row := range regexp.MustCompile(`(?m)^on .* disk only +no mail +no mail`).FindAllString(text.String(), -1) {
		t.Errorf("while 26 MiB have yet to cross, status says %q", row)
	}
	if !strings.Contains(text.String(), "would lose mail") {
		t.Errorf("it doesn't say that side a's disk is needed:\n%s", &text)
	}
	for lasted, want := range map[Seconds]Health{1: Warning, 75: Critical} {
		b.RefillFor = lasted
		if got := Judge("", [2]Side{a, b}).Health; got != want {
			t.Errorf("after %v it is %v", lasted, got)
		}
	}
}
