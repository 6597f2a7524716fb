package standin_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAMachineWithAnUnreadStreamNeitherRetiresNorMayBeWiped(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 4, 500_000, instant)
		s.Restart(a, s.destroy(a))
		s.Wire.Limit(20 << 10)
		s.boot(b)
		s.AwaitLink()
		if s.Sides[a].Retire(s.T.Context(), func(context.Context, bool) error { return nil }) == nil {
			s.T.Error("it has retired")
		}
		old := s.kill(a)
		s.Wire.Limit(0)
		s.Restart(a, vfs.NewCrashableMem())
		s.Settle()
		s.Restart(a, old)
		s.Await("it to be told", s.Sides[a].Replaced)
		time.Sleep(time.Minute)
		if why := s.Sides[a].Wipe().Keep; !strings.Contains(why, "an earlier disk's changes") {
			s.T.Errorf("it says %q, and %+v", why, s.Sides[a].Wipe())
		}
	}, byDefault)
}
