package doveconf

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// spellAge writes a time as a configuration has it.
func spellAge(age time.Duration) string {
	if age%day == 0 {
		return fmt.Sprintf("%dd", age/day)
	}
	return age.String()
}

// duplicates carries the periods of Sieve's duplicate test, even Pigeonhole's defaults: ours are longer, and so would discard more mail.
func (c *conversion) duplicates() {
	if !c.delivers("sieve") && !c.mentions("sieve") {
		return
	}
	usual, longest := c.period("sieve_duplicate_default_period", 12*time.Hour), c.period("sieve_duplicate_max_period", 2*day)
	if longest == 0 { // no limit
		longest = longestAge
	}
	c.set("sieve", "duplicate_period", spellAge(max(usual, time.Second)))
	c.set("sieve", "duplicate_max_period", spellAge(longest))
	if c.varies("sieve_duplicate_") {
		c.todo("Dovecot's sieve_duplicate_* differ by protocol or user. Set sieve.duplicate_period and duplicate_max_period to the shortest, or scripts discard more mail than before.")
	}
}

var (
	sievePeriod = regexp.MustCompile(`^(\d+)\s*([smhd]?)$`)
	sieveUnits  = map[string]time.Duration{"": time.Second, "s": time.Second, "m": time.Minute, "h": time.Hour, "d": day}
)

// period takes one of Pigeonhole's durations. That ignores one which it can't read.
func (c *conversion) period(key string, otherwise time.Duration) time.Duration {
	parts := sievePeriod.FindStringSubmatch(strings.ToLower(c.plugin().peek(key)))
	if parts == nil {
		return otherwise
	}
	c.plugin().take(key)
	n, _ := strconv.ParseInt(parts[1], 10, 64) // too many digits give the highest number
	unit := sieveUnits[parts[2]]
	return time.Duration(min(n, int64(longestAge/unit))) * unit
}
