package protocol

import "time"

// Moment is a reading of this process's monotonic clock, and never zero. The peer only ever echoes one.
type Moment = time.Duration

const never = Moment(1<<63 - 1)

// Timing is all the settings that waiting depends on.
type Timing struct {
	// Lease is how long a silence is.
	Lease time.Duration
	// Wait is how far behind the peer may be before nobody waits for it.
	Wait time.Duration
	// Prompt lets a side with a stand-in on a third machine wait less, as the peer's disk is then not the only second one.
	Prompt bool
}

// Interval is the time between heartbeats.
func (t Timing) Interval() time.Duration { return t.Lease / 8 }

// Glance is how often to look for something that no event announces.
func (t Timing) Glance() time.Duration { return t.Lease / 64 }

// instant is how far what a side has noted of its clocks may lag behind them.
func (t Timing) instant() time.Duration { return t.Lease / 64 }

// A link that dies within its youth doesn't break a silence.
func (t Timing) youth() time.Duration { return min(t.Lease/4, time.Second/2) }

// reprieve is how long after a silence a link may last, if the peer is plainly running.
func (t Timing) reprieve() time.Duration { return 2 * t.Lease }

// longestQueue is how long it may last while there are signs that the answers are in a queue.
func (t Timing) longestQueue() time.Duration { return 15 * t.Lease }

// mostLeeway keeps a greeting within the time after which a connection counts as dead.
func (t Timing) mostLeeway() time.Duration { return 3 * t.Lease }

// asideTime is how long an account is set aside for.
func (t Timing) asideTime() time.Duration { return 4 * t.Lease }

// lease decides when a side may serve. It needs a lease from the peer to show anything, unless it is alone. It becomes
// alone only after a silence or a goodbye, and once the lease that it gave has run out. Nothing here looks at a client.
type lease struct {
	Timing
	held   Moment // until when the peer won't be alone
	given  Moment // until when the peer may show views without asking us
	silent Moment // when the silence will be complete, unless the peer is heard
	rested Moment // when we will have been back from a start or a pause for a whole lease
	awake  Moment // when we last looked at the clock
	// grace is how long after rested we still wait for a peer that has answered since. A goodbye or a silence ends it.
	grace time.Duration

	listening listening // see absence.go

	// See silence.go for these.
	trips   roundTrips
	prompt  bool   // Timing.Prompt holds, and such a stand-in is at hand
	excused Moment // until when the peer's answers may have been held up by our own stall
	vouched Moment // until when the peer was surely not alone, as of the last lease

	// Of the present link.
	born      Moment
	mature    bool
	answered  Moment // when the peer last answered a heartbeat
	recovery  recovery
	brief     bool   // the network is doubtful, so leases are short: the peer may be unable to hand one back
	queued    Moment // the last sign that answers which are late are only waiting in the network's queue
	roundTrip time.Duration
	distance  time.Duration // the shortest round trip, which no queue of ours has lengthened

	next Moment // when there may be another link
	// hastened counts the pauses that were skipped since the last mature link.
	hastened int
	// leeway is how much longer than a lease a side that is alone gives a greeting. It grows while greetings lapse, as on starved machines.
	leeway time.Duration
}

// newLease is for a process that has just started. The one before it may have given a lease.
func newLease(t Timing, now Moment) lease {
	return lease{Timing: t, given: now + t.Lease, rested: now + t.Lease, awake: now,
		listening: listening{since: now, until: now + t.Lease, allowance: t.fullAllowance()}}
}

// wake notices a pause. Our own absence is no silence of the peer's.
func (l *lease) wake(now Moment) {
	if now-l.awake > l.Interval()*3/2 {
		l.excused = now
	}
	switch gap := now - l.awake; {
	case gap > l.Lease/2:
		l.returned(l.awake, now, gap)
	case gap > l.Interval()*3/2 && l.silent > l.awake:
		l.silent += gap - l.Interval()
	}
	l.awake = max(l.awake, now)
}

// back is for a side that could not serve until now. It waits a whole lease for a link, whatever it hears.
// A grace still ends when it would have. If it came on top of each such lease, a side that often stands still might never serve.
func (l *lease) back(now Moment) {
	rested := max(l.rested, now+l.Lease)
	l.rested, l.grace = rested, max(0, l.rested+l.grace-rested)
}

// handshakesPerLink is about how many times as long as one handshake a whole link takes to come up.
const handshakesPerLink = 6

// shook notes a handshake with the peer. A side that is back counts its lease again from the first, as it may be stale, and the peer can be reached.
// If that link dies young, the lease has room for the peer's pause, but not for making two links on a long or narrow path. So their time comes on top.
func (l *lease) shook(now Moment, took time.Duration) {
	extend := func(end Moment, grace *time.Duration) {
		if took > 0 && now < end && *grace == 0 {
			*grace = min(now+l.Lease-end+2*handshakesPerLink*took, 2*l.Lease)
		}
	}
	extend(l.rested, &l.grace)
	extend(l.listening.until, &l.listening.grace)
}

func (l *lease) endGrace() { l.grace, l.listening.grace = 0, 0 }

// free returns from when this side may become alone, if there is no link by then.
func (l *lease) free() Moment { return max(l.silent, l.rested+l.grace, l.given) }

func (l *lease) connect(now Moment) {
	l.born, l.mature, l.roundTrip = now, false, 0
	l.answered, l.recovery = 0, recovery{}
}

// youngEnd is when a young link's leases run out. It leaves time for the heartbeat that finds the link mature.
func (l *lease) youngEnd() Moment { return l.born + l.Lease*3/8 }

// grant returns the lease to give for a heartbeat. A peer that doesn't answer ours must not keep us from becoming alone.
func (l *lease) grant(now Moment) time.Duration {
	until := l.youngEnd()
	if l.mature {
		until = min(now+l.length(now), l.silent+l.Interval())
	}
	if l.brief {
		until = min(until, now+l.Lease/2+l.distance)
	}
	l.given = max(l.given, until)
	return max(0, until-now)
}

// usable is how much of a lease its holder counts on, as clocks run at slightly different rates.
func usable(length time.Duration) time.Duration { return length - length/16 }

// granted takes the peer's answer to a heartbeat. Only answers break a silence, as only they show that the link works both ways.
func (l *lease) granted(now, asked Moment, length time.Duration) {
	l.held = max(l.held, asked+usable(length))
	l.vouched = max(l.vouched, l.held)
	l.trips.note(now - asked)
	if l.roundTrip == 0 {
		l.roundTrip = now - asked
	}
	if l.answered == 0 {
		l.distance = now - asked
	}
	l.roundTrip += (now - asked - l.roundTrip) / 4
	l.distance = min(l.distance, now-asked)
	l.noteAnswer(now)
	l.mature = l.mature || now >= l.born+l.youth()
	if l.mature {
		l.silent, l.hastened = now+l.length(now), 0
	}
}

// lapses returns when the link must end, unless the peer is heard.
func (l *lease) lapses(alone bool) Moment {
	switch {
	case l.mature:
		return l.silent
	case alone: // it has had its silence, so each link gets a whole lease
		return l.born + l.Lease
	}
	return max(l.silent, l.rested, l.youngEnd())
}

// ends is lapses, or later if other traffic has come from the peer just before. On a starved machine, ours or the peer's, an answer can
// wait seconds for its turn behind other work. That costs clients a wait, where the link's end would cost them their UIDs.
// If the peer can't hear us at all, it ends the link itself. What a link carried in its youth doesn't count.
// On a narrow link one burst can hold up the answers for longer still, so the reprieve counts from the last sign of that.
func (l *lease) ends(alone bool, traffic Moment) Moment {
	lapses := l.lapses(alone)
	if traffic < l.born+l.youth() {
		return lapses
	}
	return min(max(lapses, traffic+min(l.Lease/2, l.length(traffic))), max(lapses, l.queued)+l.reprieve(), lapses+l.longestQueue())
}

// fragile reports whether the link came so late in a silence that one late answer would end it. That lasts until it is mature.
func (l *lease) fragile(alone bool) bool {
	return !l.mature && l.lapses(alone) < l.youngEnd()+l.youth()
}

// disconnect ends a link. If links kept dying young with no pause between them, their leases would keep us from ever being alone.
// The pause is short: a peer that starts meanwhile must find us within a lease, or it would serve alone.
func (l *lease) disconnect(now Moment) {
	l.vouched = min(l.vouched, now)
	if l.held = 0; !l.mature && now >= max(l.silent, l.rested) {
		l.next = now + l.Lease/2
	}
}

// mostHastened is what a new machine needs: a meeting that finds the records to differ, one that has it seated, and one that has the registrar asked.
const mostHastened = 3

// Hasten skips that pause, after a meeting that failed only for something that takes a moment. A side that is alone has nothing to wait for.
func (s *Side) Hasten(now Moment) {
	defer s.lockToChange(now)()
	if s.alone && s.hastened < mostHastened {
		s.next, s.hastened = 0, s.hastened+1
	}
}

// patience is how old the peer's oldest debt may be while clients still wait for it.
func (l *lease) patience() time.Duration { return max(l.Wait, min(3*l.roundTrip, l.Lease/2)) }
