package doveconf

import (
	"testing"
	"time"
)

func TestThePeriodsOfTheDuplicateTestAreCarried(t *testing.T) {
	const day = 24 * time.Hour
	for lines, want := range map[string][2]time.Duration{
		"sieve = ~/.dovecot.sieve": {12 * time.Hour, 2 * day},
		"sieve_duplicate_default_period = 1m\n sieve_duplicate_max_period = 7d":  {time.Minute, 7 * day},
		"sieve_duplicate_default_period = 90\n sieve_duplicate_max_period = 36H": {90 * time.Second, 36 * time.Hour},
		"sieve_duplicate_default_period = 0\n sieve_duplicate_max_period = 0":    {time.Second, 65535 * day},
		"sieve_duplicate_default_period = soon":                                  {12 * time.Hour, 2 * day},
	} {
		c, text := load(t, "plugin {\n "+lines+"\n}\n")
		if got := [2]time.Duration{c.Sieve.DuplicatePeriod.Duration, c.Sieve.DuplicateMaxPeriod.Duration}; got != want {
			t.Errorf("%q gives %v, want %v\n%s", lines, got, want, text)
		}
	}
}
