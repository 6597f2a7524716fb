package status

import "time"

// progress is how far a catch-up has come. It has two measures, and goes by the worse: the work that has yet to be sent,
// and the messages that the peer has yet to confirm. Bodies are sent long before their messages are confirmed.
type progress struct {
	work, messages int64     // the most that this catch-up has had left
	moved          time.Time // when it last got on
}

func (p *progress) observe(last, now Sample, caughtUp bool) {
	p.work, p.messages = max(p.work, now.work), max(p.messages, now.Messages)
	if caughtUp {
		p.work, p.messages = 0, 0
	}
	due := now.Linked && last.Linked && now.work > 0
	if !due || p.moved.IsZero() || now.work < last.work || now.crossed > last.crossed {
		p.moved = now.at
	}
}

// catchUp returns nil if nothing is left.
func (p *progress) catchUp(now Sample, recent []Sample) *CatchUp {
	if now.work+now.Messages == 0 {
		return nil
	}
	c := &CatchUp{Done: 1, Idle: seconds(now.at.Sub(p.moved))}
	measure := func(peak int64, of func(Sample) int64) {
		left := of(now)
		c.Done = min(c.Done, 1-float64(left)/float64(max(1, peak, left)))
		for _, then := range recent {
			if then.Linked && of(then) > left {
				c.ETA = max(c.ETA, seconds(now.at.Sub(then.at))*Seconds(left)/Seconds(of(then)-left))
				return
			}
		}
	}
	measure(p.work, func(s Sample) int64 { return s.work })
	measure(p.messages, func(s Sample) int64 { return s.Messages })
	return c
}
