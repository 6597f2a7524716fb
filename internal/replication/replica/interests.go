package replica

import "twinbox.dev/twinbox/internal/support/sleep"

// interests keeps the peer told which accounts our clients use, where no client's call does. Package protocol's use.go has the rules.
type interests struct{ l *link }

// renew declares the accounts whose sessions have been idle since before the link. It is slow enough to hold up no heartbeat.
func (in interests) renew() {
	l, all := in.l, &in.l.r.side.Interests
	for i, name := range all.Undeclared() {
		perGlance := 8
		if l.Wide() {
			perGlance = 256
		}
		if i%perGlance == 0 && !sleep.For(l.ctx, l.r.timing.Glance()) {
			return
		}
		all.Renew(name)
	}
}

// giveUp leaves to the peer the accounts whose clients have gone there.
func (in interests) giveUp() {
	r := in.l.r
	for sleep.For(in.l.ctx, r.timing.Lease/2) {
		for _, name := range r.side.Interests.Unused(r.now()) {
			r.nudge(name, func(a *account) { r.side.Interests.GiveUp(a.rounds) })
		}
	}
}
