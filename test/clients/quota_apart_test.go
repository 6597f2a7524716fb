package clients

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Bug AC17.
func TestALevelThatTheSidesPassTogetherWhileApartIsWarnedOf(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: "quota = {default = '100KiB', warn = [50, 80]}"})
	warned := func(level int) {
		t.Helper()
		for _, side := range p.Servers() {
			s := login(t, side, user)
			must.Await(t, fmt.Sprintf("side %v has the warning of %d%%", side.Side, level), func() bool {
				s.do("EXAMINE INBOX")
				return len(s.do(`SEARCH SUBJECT "is %d%% full"`, level).Untagged[0].Fields) > 0
			})
		}
	}
	says(t, fmt.Sprint(offer(t, p.A, user, "large", 68)), "250")
	warned(50)
	converged(t, p, user)
	pairtest.Part(t, p)
	for _, side := range p.Servers() {
		says(t, fmt.Sprint(offer(t, side, user, fmt.Sprint("on ", side.Side), 7)), "250")
	}
	for _, side := range p.Servers() {
		must.Succeed(t, side.Stop())
		must.Succeed(t, side.Start())
	}
	p.Wire.Heal()
	converged(t, p, user)
	warned(80)
}
