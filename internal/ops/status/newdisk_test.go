package status

import (
	"regexp"
	"strings"
	"testing"
)

// Bug K308.
func TestTheOnlySoundDiskOfARebuildIsSaidToBeNeeded(t *testing.T) {
	a := Side{Side: "a", Linked: true, Ready: true, Rebuilding: true, WitnessClear: true}
	for _, b := range []Side{{Refilling: true}, {Awaited: 12}} {
		b.Side, b.Linked, b.Rebuilding = "b", true, true
		var text strings.Builder
		Judge("", [2]Side{a, b}).Print(&text)
		if !regexp.MustCompile(`a new disk here +would lose mail +may change`).MatchString(text.String()) {
			t.Errorf("beside %+v:\n%s", b, &text)
		}
	}
}
