package peer

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// kernelState is what TCP knows of a connection. Its word concerns the network alone: the kernel of a peer that is slow or frozen still acknowledges.
type kernelState struct {
	segment      int    // the most bytes in a packet
	sent, resent uint32 // packets so far; these wrap
	bytes, acked uint64 // sent so far, repeats too; and acknowledged
	received     uint64
	early        uint32 // packets that came ahead of a missing one
	unacked      int    // packets
	timeouts     int    // in a row
	rate         uint64 // bytes a second that crossed in a recent round trip

	roundTrip, deviation, shortest time.Duration
}

// rateSince returns 0 unless full packets have crossed meanwhile, as TCP's rate takes every packet for a full one.
func (is kernelState) rateSince(was kernelState) float64 {
	if is.rate == was.rate || is.acked-was.acked < 2*uint64(is.segment) {
		return 0
	}
	return float64(is.rate) * float64(is.bytes-was.bytes) / float64(max(1, int(is.sent-was.sent)*is.segment))
}

// kernel returns the zero value unless the socket is an open one of TCP's.
func (s *socket) kernel() (state kernelState) {
	s.control(func(fd uintptr) { state = kernelStateOf(fd) })
	return state
}

func (s *socket) control(do func(fd uintptr)) {
	tcp, ok := s.tcp()
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err == nil {
		_ = raw.Control(do)
	}
}

// Persist has TCP try again at a steady pace, where it would wait twice as long each time. It is for a path whose losses are no sign that it is full.
// The window stays open too. It would shrink to one piece, and all bodies would wait for each lost packet.
func (l *Link) Persist() {
	l.sampler.knownBad.Store(true)
	l.window.mu.Lock()
	l.window.gauge.floor = firstLimit
	l.window.mu.Unlock()
	l.controlAll(retrySteadily)
	l.controlAll(retryEachSecond)
}

func (l *Link) controlAll(do func(fd uintptr)) {
	for _, s := range l.streams {
		s.conn.socket.control(do)
	}
}

// Hush holds back all backlog and bodies, or lets them go again. Meanwhile the samples show what the path loses when it isn't full.
func (l *Link) Hush(on bool) { l.window.hushed.Store(on) }

// A Sample is how the network has treated what this side sent, since the last one. protocol.Sample explains the fields.
type Sample struct {
	Length                                     time.Duration
	Sent, Lost                                 int
	Stalled                                    time.Duration
	Moved, Queued, Overflowed, Loaded, Crowded bool
}

const (
	// leastSample is about TCP's shortest timeout.
	leastSample = 200 * time.Millisecond
	// smallPacket is the mean size up to which a connection is sending no bursts.
	smallPacket = 500
	// lightLoad is how many bytes of large packets fill no path, in one sample.
	lightLoad = 4 * ethernetFrame
	// Nor does lightShare of the best rate, which fades by bestFading with each sample.
	lightShare, bestFading = 0.25, 0.98
	// crowdedShare of a path's width may cost small packets their place in its queue. TCP finds that out within lossLag.
	crowdedShare, lossLag = 0.25, 600 * time.Millisecond
	// leastCrossing is the time of a large packet at 4 Mbit/s.
	leastCrossing = 3 * time.Millisecond
	// A peer that keeps its link through peerPatience of losses, with no pause of lossGap, takes them for its own doing.
	peerPatience, lossGap = 3 * time.Second, 1500 * time.Millisecond
	// longestLull is the time of a large packet at 16 kbit/s.
	longestLull = 750 * time.Millisecond
	// ackDelay is how long Linux may keep back the acknowledgement of a lone packet.
	ackDelay = 40 * time.Millisecond
	// leastQueue is more than a busy machine adds to a round trip.
	leastQueue = 8 * time.Millisecond
)

// A sampler remembers the last states of a link's connections.
type sampler struct {
	at      time.Duration // in the link's life
	states  [streamCount]kernelState
	moved   [streamCount]time.Duration // when each last got on, or had nothing to send
	queued  bool                       // when any last got on
	loaded  time.Duration              // when one last carried a large packet, either way
	best    float64                    // the most bytes a second that have lately crossed
	widest  float64                    // the most that any has carried for a round trip; loss hardly lowers that, as it does best
	crowded time.Duration              // until when
	// When the peer's large packets began to be lost, and when one last was.
	peerLosing, peerLost time.Duration

	steadied sync.Once
	knownBad atomic.Bool // so losses count even in a crowd; see Persist
}

// Sample returns the zero value if the last was only just taken. It is for one goroutine.
func (l *Link) Sample() Sample {
	now := time.Since(l.began)
	if now < l.sampler.at+leastSample {
		return Sample{}
	}
	var states [streamCount]kernelState
	for i, s := range l.streams {
		states[i] = s.conn.socket.kernel()
		if states[i] == (kernelState{}) {
			return Sample{}
		}
	}
	sample := l.sampler.take(now, states)
	l.stalled.Store(sample.Stalled > 0)
	if sample.Crowded && sample.Overflowed { // a few packets that are lost in a row must not silence a connection for seconds
		l.sampler.steadied.Do(func() { l.controlAll(retrySteadily) })
	}
	loses := sample.Lost > 0 || sample.Overflowed
	explained := sample.Queued || sample.Crowded && !l.sampler.knownBad.Load()
	if loses && sample.Moved && !explained || l.window.hushed.Load() {
		l.probe()
	}
	sample.Overflowed = sample.Overflowed || l.sampler.peerOverflows(now)
	return sample
}

// probe sends three small packets on each connection, so that the next sample has enough to go by. Those for bodies need their whole windows.
// They leave one by one, as a burst would overflow a short queue.
func (l *Link) probe() {
	streams := [...]int{controlStream, roundsStream, longStream, backlogStream, asksStream, callsStream, paceStream}
	const probes = 3 * len(streams)
	for i := range probes {
		stream := l.streams[streams[i%len(streams)]]
		time.AfterFunc(leastSample*time.Duration(i)/time.Duration(probes), func() { stream.sendMark(markKeepalive) })
	}
}

func (p *sampler) notePeersLoss(now time.Duration) {
	if p.peerLost == 0 || now > p.peerLost+lossGap {
		p.peerLosing = now
	}
	p.peerLost = now
}

// peerOverflows reports whether its mail does. Its acknowledgements share that queue, so our connections stall too.
func (p *sampler) peerOverflows(now time.Duration) bool {
	return p.peerLost >= p.peerLosing+peerPatience && now <= p.peerLost+lossGap
}

func (p *sampler) take(now time.Duration, states [streamCount]kernelState) Sample {
	sample, shortest := Sample{Length: now - p.at}, time.Duration(math.MaxInt64)
	var acked, delayed float64 // bytes, and each one's round trip
	var large uint64           // bytes
	for i, is := range states {
		was := p.states[i]
		sent, lost := int(is.sent-was.sent), int(is.resent-was.resent)
		switch {
		case is.bytes-was.bytes > uint64(sent*smallPacket):
			large += is.bytes - was.bytes
			p.widest = max(p.widest, is.rateSince(was))
			sample.Overflowed = sample.Overflowed || lost > 0 && is.acked-was.acked > smallPacket
		case was.timeouts == 0: // or it is only making up for an earlier loss
			sample.Sent, sample.Lost = sample.Sent+sent, sample.Lost+lost
		}
		if is.early != was.early && is.received-was.received > 2*smallPacket {
			p.notePeersLoss(now)
		}
		if is.acked > was.acked || is.unacked == 0 {
			p.moved[i] = now
		}
		if is.timeouts >= 2 { // one is an everyday loss
			sample.Stalled = max(sample.Stalled, now-p.moved[i])
		}
		if max(is.acked-was.acked, is.received-was.received) > 2*smallPacket {
			p.loaded = now
		}
		// A queue delays every packet. Lost or late acknowledgements delay only some, and add more to the deviation than to the mean.
		steady := max(is.roundTrip-is.deviation, is.shortest)
		bytes := float64(is.acked - was.acked)
		acked, delayed, shortest = acked+bytes, delayed+bytes*float64(steady), min(shortest, is.shortest)
	}
	p.at, p.states, p.best = now, states, max(p.best*bestFading, acked/sample.Length.Seconds())
	sample.Loaded = float64(large) > max(lightLoad, lightShare*p.best*sample.Length.Seconds())
	if acked > 0 {
		// A full path has half a packet or more in its queue. With few packets, late acknowledgements look the same.
		perPacket := min(time.Duration(float64(sample.Length)*ethernetFrame/2/acked), ackDelay)
		p.queued = time.Duration(delayed/acked) > shortest+shortest/8+leastQueue+perPacket
		// On a narrow path a large packet takes longer than a small one, even with no queue.
		narrow := time.Duration(delayed/acked) > shortest+leastCrossing
		if narrow && float64(large) > cmp.Or(crowdedShare*p.widest*sample.Length.Seconds(), lightLoad) {
			p.crowded = now + lossLag
		}
	}
	sample.Crowded = now < p.crowded
	// A path that carries next to nothing, either way, is not full.
	sample.Moved, sample.Queued = acked > 0, p.queued && now < p.loaded+longestLull
	return sample
}
