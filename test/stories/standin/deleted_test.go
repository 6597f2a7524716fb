package standin_test

import (
	"testing"
	"time"
)

// Bug PC3.
func TestDeletedMailOutlastsADiskThatIsLostWhileThePeerCatchesUp(t *testing.T) {
	// The tombstones cross at once, then the live mail, and the deleted mail last.
	for name, live := range map[string]int{"on live mail": 10, "on deleted mail alone": 0} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.KeepDeleted = time.Hour
				s.Pair()
				s.Part()
				s.SendAndDelete(a, users[0], "deleted", 10, 200_000)
				s.send("live", live, 200_000, instant)
				s.Wire.Limit(50 << 10)
				s.Rejoin()
				time.Sleep(10 * time.Second)
				next := s.destroy(a)
				s.Wire.Limit(0)
				s.Restart(a, next)
				s.rest()
				s.WantBinned("after the loss", users[0], 10, 10)
				s.WantBinsReadable(users[0])
			}, byDefault, third)
		})
	}
}
