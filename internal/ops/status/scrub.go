package status

import (
	"fmt"
	"math"
	"time"

	"twinbox.dev/twinbox/internal/replication/repair"
)

// Scrub is how far a side has got with checking its disk.
type Scrub struct {
	// LastPassAge is the time since the scrub, or verify, last got to the end. It is nil if neither has on this disk.
	LastPassAge *Seconds             `json:"last_pass_age_seconds"`
	Background  repair.ScrubProgress `json:"background"`
	Verify      repair.ScrubProgress `json:"verify"`
}

func scrubOf(s repair.ScrubStatus) Scrub {
	scrub := Scrub{Background: s.Background, Verify: s.Verify}
	if s.LastWhole != 0 {
		scrub.LastPassAge = new(seconds(max(0, time.Since(time.Unix(s.LastWhole, 0)))))
	}
	return scrub
}

func (s *Seconds) orNaN() float64 {
	if s == nil {
		return math.NaN()
	}
	return float64(*s)
}

func (s Scrub) String() string {
	text := "no whole pass known"
	if s.LastPassAge != nil {
		text = "last pass " + max(1, *s.LastPassAge).String() + " ago"
	}
	switch {
	case s.Verify.Running:
		return fmt.Sprintf("verify at %d%%, %s", int(100*s.Verify.Done), text)
	case s.Background.Running:
		return fmt.Sprintf("at %d%%, %s", int(100*s.Background.Done), text)
	}
	return text
}
