package healing

import "time"

// An upgrade is a stop too, which a healer of any release honours. It leaves an operator's own stop as it was.

// Upgrades returns the version that the host is to restart for now, or "".
func (w Wish) Upgrades(now time.Time) string {
	if now.Before(w.StopUntil) {
		return w.Upgrade
	}
	return ""
}

// WithStop returns the wish with an operator's stop, which revives no upgrade.
func (w Wish) WithStop(until, now time.Time) Wish {
	if w.Stop, w.Upgrade = until, w.Upgrades(now); w.Upgrade == "" || until.After(w.StopUntil) {
		w.StopUntil = until
	}
	return w
}

// WithUpgrade returns the host's wish with one that has begun, or goes on.
func (h Host) WithUpgrade(version string, until, now time.Time) Wish {
	w := h.Wish
	if w.Upgrade == "" && h.IsStopping(now) {
		w.Stop = w.StopUntil
	} else if w.Upgrade == "" { // the host is back from any stop
		w.Stop = time.Time{}
	}
	if w.Upgrade, w.StopUntil = version, until; w.Stop.After(until) {
		w.StopUntil = w.Stop
	}
	return w
}

// WithoutUpgrade is for one that has ended.
func (w Wish) WithoutUpgrade() Wish {
	w.Upgrade, w.StopUntil = "", w.Stop
	return w
}
