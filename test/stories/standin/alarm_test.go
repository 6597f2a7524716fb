package standin_test

import (
	"fmt"
	"testing"
	"time"
)

// Bug PC4.
func TestTheAlarmAboutALostDiskEndsThoughTheNewOneRestarts(t *testing.T) {
	for after := 100 * time.Millisecond; after < 5*time.Second; after *= 2 {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			tell(t, func(s *story) {
				s.alone()
				s.send("lodged", 4, 1000, instant)
				next := s.destroy(a)
				s.boot(b)
				s.Restart(a, next)
				s.AwaitLink()
				time.Sleep(after)
				s.Restart(a, s.kill(a))
				if s.rest(); s.Sides[a].LostDisk().Any() {
					s.T.Error("the alarm is still on")
				}
			}, byDefault)
		})
	}
}
