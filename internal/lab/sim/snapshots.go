package sim

import (
	"cmp"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// supply is what a server keeps for an account whose snapshot it is to send.
type supply struct {
	queued, room bool
	frozen       *ledger.Ledger
}

// takesSnapshots is false in the runs whose accounts are all rebuilt through the log, as very large ones are.
func (w *world) takesSnapshots() bool { return w.seed%7 != 0 }

const ampleMemory = 1 << 30

// maxGathered has some worlds refuse snapshots part way, for want of memory.
func (w *world) maxGathered() int64 {
	if w.seed%11 == 5 {
		return 512
	}
	return ampleMemory
}

// tendSnapshot follows each step.
func (s *server) tendSnapshot(acc *account, a *protocol.Account, rd *protocol.Ready) {
	supply := &s.supplies[acc.index]
	if slices.ContainsFunc(rd.Messages, func(m *protocol.Message) bool { return m.Closing != nil }) {
		s.noteSnapshot(acc, cmp.Or(supply.frozen, ledger.Open(copyKV(s.kvs[acc.index]), 0)))
	}
	_, _, supply.queued = a.NeedsRoom()
	supply.room = supply.room && supply.queued
	if a.SendsSnapshot() && supply.frozen == nil {
		s.w.stats["long_snapshots"]++
	}
	supply.frozen = freeze(supply.frozen, a, s.kvs[acc.index])
	short := s.w.maxGathered() < ampleMemory && errors.Is(rd.Events.Refusal, protocol.ErrLargeSnapshot)
	if short {
		s.w.stats["oversized_snapshots"]++
	}
	if rd.Events.Has(protocol.EventRefused) && !acc.damaged && !short {
		s.w.fail(Mismatch, "%v refuses the snapshot of %s: %v", s.side, acc.name, rd.Events.Refusal)
	}
}

// freeze returns the next step's Setting.Frozen.
func freeze(was *ledger.Ledger, a *protocol.Account, kv *memkv.KV) *ledger.Ledger {
	switch {
	case !a.SendsSnapshot():
		return nil
	case was == nil:
		return ledger.Open(copyKV(kv), 0)
	}
	return was
}

// noteSnapshot lets the judge know what the peer may come to know of.
func (s *server) noteSnapshot(acc *account, source *ledger.Ledger) {
	s.w.stats["snapshots"]++
	var changes []merge.Change
	for _, f := range source.Folders() {
		changes = append(changes, merge.Change{Folder: &f.Fact})
	}
	for _, m := range source.Recount() {
		changes = append(changes, merge.Change{Message: &m.Message})
	}
	s.noteTold(acc, changes)
}

// giveRoom does so after a while, as other accounts come first.
func (s *server) giveRoom(acc *account) {
	if supply := &s.supplies[acc.index]; supply.queued && !supply.room && s.w.chance(0.2) {
		supply.room = true
		s.step(acc, nil)
	}
}
