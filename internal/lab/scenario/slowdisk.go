package scenario

import (
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
)

const (
	healthyLimit = 600 * time.Millisecond
	leastRate    = 60 // deliveries a second
	// offeredRate is well above that, and keeps the record small.
	offeredRate = 200
	powerCuts   = 2
)

type slowDisk struct {
	IOPS     int           `name:"iops" default:"20" help:"Operations a second of side b's disk."`
	When     string        `enum:"running,returning,power-cuts,partition" default:"running" help:"running: it slows under load. returning: b comes back from an outage on it. power-cuts: b loses power twice meanwhile. partition: it slows while the sides are apart."`
	Duration time.Duration `default:"30s" help:"How long to measure."`
	Outage   time.Duration `default:"15s" help:"The length of the outage or the partition."`
}

func (c *slowDisk) needs() needs { return needs{accounts: 200, volumes: true} }

func (c *slowDisk) play(s *stage) func(*judge) {
	// The slow side has clients for only a quarter of the accounts, so its mark can't be live in the others.
	shared, others := s.Accounts[:len(s.Accounts)/4], s.Accounts[len(s.Accounts)/4:]
	s.awaitSafe()
	var start repair
	if c.When == "returning" {
		start = s.kill(b)
	}
	began, t := s.Now(), s.startTraffic()
	t.deliver(a, s.Accounts, offeredRate)
	t.open(a, s.Accounts, 20)
	t.deliver(b, shared, 2)
	t.open(b, shared, 5)
	s.sleep(3 * time.Second)

	var measured []history.Span
	measure := func(from history.Time, length time.Duration) {
		s.sleep(length)
		measured = append(measured, s.since(from))
	}
	// If the sides don't report a link in all that time, it is a miss, and the wait is what is measured.
	neverLinked := 0
	measureLinked := func(back history.Time, length time.Duration) {
		from, linked := s.awaitLinked(back, c.Duration)
		if !linked {
			from, length, neverLinked = back, 0, neverLinked+1
		}
		measure(from, length)
	}
	// After a break, only the others are held to the limits, and the shared may get a new UID for each.
	held, breaks := s.Accounts, 0
	var cure repair
	var cuts []history.Span // the moments at which the link was cut
	switch c.When {
	case "running":
		slowed := s.Now()
		cure = s.slow(b, c.IOPS)
		measure(slowed, c.Duration)
	case "returning":
		s.sleep(c.Outage)
		cure = s.slow(b, c.IOPS)
		measure(s.comeBack(start), c.Duration)
	case "power-cuts":
		cure = s.slow(b, c.IOPS)
		held, breaks = others, powerCuts
		s.sleep(c.Duration / 6)
		for range powerCuts {
			s.sleep(healthyLimit) // so that a request which was measured, and is on time, doesn't meet the cut
			restore := s.cutPower(b)
			s.sleep(2 * history.Lease)
			measureLinked(s.comeBack(restore), c.Duration/powerCuts)
		}
	case "partition":
		cutting := s.Now()
		heal := s.cut()
		held, breaks, cuts = others, 1, append(cuts, s.since(cutting))
		s.sleep(c.Outage)
		cure = s.slow(b, c.IOPS)
		s.sleep(history.Lease)
		measureLinked(s.comeBack(heal), c.Duration)
	}
	run := s.since(began)
	t.cancel()
	cure()
	t.end()

	return func(j *judge) {
		j.figure("when", c.When)
		j.figure("iops", c.IOPS)
		healthy := j.all.on(a).begun(measured...)
		j.quantile("ack_p99", healthy.of(held).deliveries().waits(), 0.99, healthyLimit)
		j.quantile("imap_p99", healthy.of(held).imap().waits(), 0.99, healthyLimit)
		j.quantile("longest_wait", j.all.on(a).begun(run).of(held).waits(), 1, history.WaitLimit)
		length := time.Nanosecond
		for _, span := range measured {
			length += span.Length()
		}
		taken := len(healthy.deliveries()) - healthy.deliveries().refused()
		j.atLeast("deliveries_per_s", int(float64(taken)/length.Seconds()), leastRate)
		j.atMost("refused", j.all.on(a).begun(run).refused(), 0)
		j.fresh(j.all.begun(measured...))
		j.noRenumbering(j.all.of(held))
		j.noLinkEnds(measured...)
		if breaks > 0 {
			j.newUIDs(j.all.of(shared), breaks, cuts...)
			j.atMost("never_linked", neverLinked, 0)
		}
		j.median("slow_side", j.all.on(b).begun(measured...).waits())
	}
}
