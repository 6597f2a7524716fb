package sim

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// inflow is how far a side has got with its peer's bodies on a link. See protocol's awaited.go.
type inflow uint8

const (
	unstreamed inflow = iota // nothing more is awaited, as on a link to an older build
	streaming                // -> unstreamed
	checked                  // it has raised its watermark
	whole
)

// beginStream leaves a script's links without one, and a quarter of the others.
func (s *server) beginStream() {
	if s.w.seed != 0 && (s.w.seed+s.link.number)%4 != 0 {
		s.link.inflow = streaming
	}
}

func (s *server) describeStream(set protocol.Setting) protocol.Setting {
	if e := s.link; e != nil {
		set.Streaming, set.PeerWhole = e.inflow == streaming, e.peerWhole
	}
	return set
}

// tendStream takes the next step towards both watermarks. The link is carrying traffic.
func (s *server) tendStream() {
	e := s.link
	if swept := e.swept; swept != nil && s.w.chance(0.3) {
		e.swept = nil
		swept()
	}
	switch {
	case e.inflow == streaming && !s.w.chance(s.w.bodyLag):
		s.takeOffers()
	case e.inflow == unstreamed:
		s.checkAwaited()
	case e.inflow == checked && s.caughtUp() && !s.lacksBodies() && len(s.unsynced) == 0:
		e.inflow = whole
	}
	if e.peerWhole || e.far.inflow != whole || !s.caughtUp() || s.disk.Fill != merge.Rebuilt {
		return
	}
	e.peerWhole = true
	for _, name := range s.Aside() {
		s.step(s.w.account(name), func(a *protocol.Account) { a.Ledger.ListPeerAwaits() })
	}
	s.raiseWatermark(ledger.Out)
}

// takeOffers brings some of the bodies that the peer uses. The offers may end with any number left out.
func (s *server) takeOffers() {
	peer := s.peer()
	for _, kv := range peer.kvs {
		for _, content := range kv.Contents() {
			if peer.bodies[content] && !s.bodies[content] && s.w.chance(0.2) {
				s.bodies[content] = true
			}
		}
	}
	if s.w.chance(0.2) {
		s.sweep(pick(s.w, s.w.accounts))
	}
	if s.w.chance(0.05 + s.w.bodyLag*s.w.bodyLag*s.w.bodyLag/2) {
		s.link.inflow = unstreamed
	}
}

// sweep checks one account by itself, and tells it a while later, when it may have come to await more.
func (s *server) sweep(acc *account) {
	kv := s.kvs[acc.index]
	if !kv.Awaits(ledger.In) {
		return
	}
	missing, checked := s.missing(acc), ledger.Open(kv, 0).Seq
	s.link.swept = func() {
		s.step(acc, func(a *protocol.Account) {
			for _, id := range missing {
				a.Rules.LookFor(id)
			}
			a.CheckedManifests(checked)
			a.CheckAwaited()
		})
		s.checkKnowsWhatItLacks(acc)
	}
}

func (s *server) checkKnowsWhatItLacks(acc *account) {
	l := ledger.Open(copyKV(s.kvs[acc.index]), 0)
	for _, id := range s.bodiless(l, func(m *ledger.Message) bool { return !l.Lacks(m.ID) && !l.Awaits(m) }) {
		s.w.fail(NotSafe, "%s on %v has stopped awaiting %s, which it lacks", acc.name, s.side, judge.Short(id))
	}
}

func (s *server) checkAwaited() {
	for _, acc := range s.w.accounts {
		missing := s.missing(acc)
		if len(missing) == 0 {
			continue
		}
		s.w.stats["bodies_left_out"]++
		s.step(acc, func(a *protocol.Account) {
			for _, id := range missing {
				a.Rules.LookFor(id)
			}
		})
	}
	s.link.inflow = checked
	s.raiseWatermark(ledger.In)
}

// missing returns the messages of an account's manifests whose bodies are not here.
func (s *server) missing(acc *account) (ids []mailbox.ID) {
	for _, manifest := range s.kvs[acc.index].Manifests() {
		if len(manifest) == 0 {
			return s.bodiless(ledger.Open(copyKV(s.kvs[acc.index]), 0), func(*ledger.Message) bool { return true })
		}
		for content, id := range manifest.All {
			if !s.bodies[content] {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// bodiless returns the messages whose bodies are neither here nor lost, and that pass a test.
func (s *server) bodiless(l *ledger.Ledger, wanted func(*ledger.Message) bool) (ids []mailbox.ID) {
	for _, m := range l.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone && !m.Lost() && !s.bodies[m.Content] }) {
		if wanted(m) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (s *server) lacksBodies() bool {
	for _, kv := range s.kvs {
		if kv.Queued() && ledger.Open(kv, 0).Lacking.Messages > 0 {
			return true
		}
	}
	return false
}

func (s *server) raiseWatermark(way ledger.Way) {
	for _, acc := range s.w.accounts {
		kv := s.kvs[acc.index]
		if !kv.Awaits(way) {
			continue
		}
		s.log("%s passes watermark %d", acc.name, way)
		s.w.stats["watermarks"]++
		kv.RaiseWatermark(way)
		if err := kv.Commit(); err != nil {
			s.w.fail(Records, "%s on %v: %v", acc.name, s.side, err)
		}
		s.whenDurable(func() {})
		s.checkKnowsWhatItLacks(acc)
		if s.open[acc.index] != nil {
			s.step(acc, nil)
		}
	}
}
