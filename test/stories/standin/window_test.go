package standin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// A body that finds the link's window full gets no slip, so only a stand-in has a second copy.
func TestMailThatFindsTheLinkFullOutlastsItsDisk(t *testing.T) {
	tell(t, func(s *story) {
		s.Pair()
		s.Part()
		for i := range 8 {
			s.Must(s.Send(a, users[i%2], fmt.Sprint("backlog ", i), 1<<20))
		}
		s.Wire.Limit(100_000)
		s.Rejoin()
		time.Sleep(5 * time.Second)
		for _, u := range users {
			s.Must(s.Send(a, u, "new", 1<<20))
		}
		disk := s.destroy(a)
		s.Wire.Limit(0)
		s.Restart(a, disk)
		s.rest()
		for side := range s.Sides {
			if names := s.mailOf(side).names(); strings.Count(names, "new") != len(users) {
				s.T.Errorf("side %d has only %s", side, names)
			}
		}
	}, byDefault, third)
}
