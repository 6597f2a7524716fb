package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs XS1, PB2 and FH13. The key goes while its lease lasts, as when a clone has taken it over and been switched off.
func TestAnAgentThatIsNotShownAliveBeginsAgainAndStaysStopped(t *testing.T) {
	s := found(t, 1)
	s.do("fleet", "settings", s.write("settings", "grace = '6s'\n"+s.do("fleet", "settings")))
	s.do("host", "stop", "h1", "--for", "1h")
	c := s.as(s.keys.Path("root.pem"))
	gone := must.Get(c.Delete(t.Context(), root+"host/h1/alive"))(t).Header.Revision
	must.Await(t, "a new pulse", func() bool {
		kvs := must.Get(c.Get(t.Context(), root+"host/h1/alive"))(t).Kvs
		return len(kvs) > 0 && kvs[0].ModRevision > gone
	})
	s.await(hosts.AllAlive(1))
	if list := s.do("host", "list"); !strings.Contains(list, "stopped until") {
		t.Errorf("new leases have taken the stop back:\n%s", list)
	}
	s.hosts["h1"].stop()
	s.hosts["h1"].start()
	s.await(func(f healing.Fleet) error {
		if h := f.Hosts["h1"]; h.IsStopping(time.Now()) {
			return fmt.Errorf("after its restart: %+v", h)
		}
		return nil
	})
}
