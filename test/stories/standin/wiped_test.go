package standin_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/node"
)

// Bug LR2. The new disk has seen the stream, and the peer is still reading it.
func TestTheAlarmAboutALostDiskOutlastsAFolderThatIsWipedUnread(t *testing.T) {
	tell(t, func(s *story) {
		s.alone()
		s.send("lodged", 4, 500_000, instant)
		s.Restart(a, s.destroy(a))
		s.Wire.Limit(20 << 10)
		s.boot(b)
		s.AwaitLink()
		time.Sleep(10 * time.Second)
		next := s.kill(a)
		s.Must(next.RemoveAll(node.StandInDir("/state/witness")))
		s.Wire.Limit(0)
		s.Restart(a, next)
		s.AwaitLink()
		time.Sleep(time.Minute)
		onB := s.status(b)
		if len(s.mailOf(b).texts) < 4 && !s.Sides[a].LostDisk().Any() && len(onB.Kept)+len(onB.Unheard) == 0 {
			s.T.Error("the mail is gone, and so is the alarm")
		}
	}, byDefault)
}
