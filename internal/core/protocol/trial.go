package protocol

import "time"

// A full line whose queue holds a packet or two drops small packets too, and shows no delay: its samples look like a
// lossy network's. But its losses stop when we send less. So a side that loses packets while it sends bulk holds that
// back for a moment, and goes by what is lost then. See journal/bugs/V21-a-full-line-with-a-short-queue.md.

const (
	// A trial lasts for trialSamples at most. Up to drainSamples of them don't count, as TCP is still sending what it had.
	trialSamples, drainSamples = 12, 6
	// clearScore is how many packets must cross, less lossWeight for each that doesn't.
	clearScore = 45
	// A trial that clears the network excuses its losses for firstTerm, which is all that a mistake costs. Each further one multiplies that.
	firstTerm, termGrowth, longestTerm = 2 * time.Second, 4, 32 * time.Second
	// retrialTime is how often a bad network gets a trial. Once it is repaired, its backlog may keep up the losses.
	retrialTime = 15 * time.Second
)

// A trial finds out whether this side causes its own losses.
type trial struct {
	left, draining int // samples
	clean          int // the score's mirror image

	term    time.Duration
	excused Moment // until when
	next    Moment // when another may begin
}

func (t *trial) running() bool { return t.left > 0 }

// planTrial ends one that has shown the network to be bad, or begins one.
func (n *network) planTrial(now Moment, fails, overflows bool) {
	t := &n.trial
	switch {
	case fails && !n.bad, t.running() && n.score >= badScore:
		n.trial = trial{next: now + retrialTime}
	case t.running() || now < t.next:
	case overflows && n.score >= doubtfulScore:
		t.begin(now)
		if n.bad { // or the trial would end at once
			n.score = doubtfulScore
		}
	}
}

func (t *trial) begin(now Moment) {
	t.left, t.draining, t.clean = trialSamples, drainSamples, 0
	if now > t.excused+longestTerm {
		t.term = 0
	}
}

// noteTrial reports whether a sample's losses may be this side's own doing.
func (n *network) noteTrial(now Moment, s Sample) bool {
	t := &n.trial
	if now > n.overflowing+firstTerm { // the line is no longer full
		t.excused = min(t.excused, now)
	}
	if now < n.full { // a queue explains them, whatever a trial shows
		t.left = 0
	}
	if !t.running() {
		return s.Moved && now < min(t.excused, n.overflowing)
	}
	t.left--
	if t.left == 0 { // it has shown nothing, so the score alone decides for a while
		t.next = now + calmTime
	}
	if s.Loaded && t.draining > 0 {
		t.draining--
		return true
	}
	t.clean = max(0, t.clean+s.Sent-lossWeight*s.Lost)
	if t.clean >= clearScore && s.Moved {
		term := min(max(termGrowth*t.term, firstTerm), longestTerm)
		n.trial, n.score, n.relapses = trial{term: term, excused: now + term}, 0, 0
	}
	return s.Crowded
}

// Hushed reports whether the link should hold back its bulk. Ask after each Tick.
func (s *Side) Hushed() bool {
	defer s.tables[0].lock().Unlock()
	return s.network.trial.running()
}
