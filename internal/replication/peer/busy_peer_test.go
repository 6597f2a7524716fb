package peer

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// Bug S82.
func TestPingsThatWaitForAProcessorDoNotKeepALongLineEmpty(t *testing.T) {
	for _, wait := range []time.Duration{8 * time.Millisecond, 30 * time.Millisecond} {
		fakeclock.Test(t, func(t *testing.T) {
			l := newPath(t, 80*time.Millisecond)
			prompt, there := l.ping, l.there
			l.ping = func(number int64) {
				if number%4 != 0 {
					l.there += wait
				}
				prompt(number)
				l.there = there
			}
			l.send(2 * time.Second)
			l.expectFull(2 * time.Second)
			time.Sleep(time.Second)
		})
	}
}
