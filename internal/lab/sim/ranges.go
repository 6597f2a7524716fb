package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// A range is only shorthand for its messages' facts. So wherever one is made or merged, that is done both ways on copies of the records.

// Shorthand is broken if they then differ.
const Shorthand judge.Promise = "a range does something else than its messages' facts"

// makesRanges is true in the runs in which a STORE is one, however few messages it names.
func (w *world) makesRanges() bool { return w.seed%17%2 == 1 }

// spelledKey names a range that has been sent.
type spelledKey struct {
	acc *account
	ledger.Position
}

// doubleOf returns the rules on a copy of an account's records, as they were before this step.
func doubleOf(s *server, a *protocol.Account, fewestInRange int) (*merge.Account, func()) {
	kv := copyKV(s.kvs[slices.Index(s.open[:], a)])
	double := &merge.Account{Ledger: ledger.Open(kv, s.disk.Base), Key: a.Rules.Key, Home: a.Rules.Home, Self: a.Rules.Self, Stance: a.Rules.Stance}
	double.Self.FewestInRange, double.Self.Withdrew, double.Self.Changed = fewestInRange, nil, nil
	return double, func() {
		double.Ledger.Flush()
		double.Ledger = ledger.Open(kv, s.disk.Base)
	}
}

// storeBothWays compares the facts that a STORE leaves, what is then sent of them to a peer that takes no ranges, and the view.
func storeBothWays(s *server, a *protocol.Account, ref mailbox.Ref, uids []mailbox.UID, c mailbox.FlagChange) {
	if !s.w.makesRanges() || s.w.accounts[slices.Index(s.open[:], a)].damaged {
		return
	}
	var results [2][]string
	for fewest := range results {
		double, reopen := doubleOf(s, a, fewest)
		if _, err := double.Open(ref); err != nil {
			return
		}
		clock, seq := double.Ledger.Clock, double.Ledger.Seq
		var err error
		deeds := double.Watch(func() { _, err = double.Store(ref, uids, c) })
		reopen()
		result := []string{fmt.Sprint(err, double.Ledger.Seq, double.Ledger.Backlog)}
		for _, d := range deeds {
			result = append(result, fmt.Sprint(d))
		}
		sent, _ := double.ChangesAfter(seq, math.MaxInt)
		for _, ch := range sent {
			if ch.Message != nil {
				result = append(result, fmt.Sprint("sent ", ch.Outdated, factOf(*ch.Message, clock)))
			}
		}
		results[fewest] = append(result, outcomeIn(double, ref.Folder, clock)...)
	}
	compareWays(s, "a STORE", results)
}

// noteRanges keeps the facts that the ranges among some changes stand for.
func noteRanges(s *server, acc *account, changes []merge.Change) {
	for _, ch := range changes {
		if ch.Range == nil || ch.Range.Recovered {
			continue
		}
		a, n := s.open[acc.index], len(ch.Range.IDs)
		plain := merge.Account{Ledger: a.Ledger, Self: a.Rules.Self}
		spelled, _ := plain.ChangesAfter(ch.Seq-uint64(n), n)
		s.w.stats["ranges"]++
		if spelled = slices.DeleteFunc(spelled, func(c merge.Change) bool { return c.Seq > ch.Seq || c.Message == nil }); len(spelled) == n { // or a deletion follows
			s.w.spelled[spelledKey{acc, ch.Position}] = codec.Append(nil, &protocol.Message{Changes: spelled})
			s.noteTold(acc, spelled)
		}
	}
}

// mergeBothWays comes before a message is taken.
func mergeBothWays(s *server, acc *account, a *protocol.Account, m *protocol.Message) {
	for i, ch := range m.Changes {
		var spelled protocol.Message
		coded := s.w.spelled[spelledKey{acc, ch.Position}]
		if ch.Range == nil || coded == nil || acc.damaged || m.Keywords != nil && i > 0 || codec.Decode(coded, &spelled) != nil {
			continue
		}
		var results [2][]string
		for way, changes := range [...][]merge.Change{spelled.Changes, {ch}} {
			double, reopen := doubleOf(s, a, 0)
			double.Merge(m.Changes[:i])
			double.Merge(changes)
			reopen()
			results[way] = outcomeIn(double, ch.Range.Folder, math.MaxUint64)
		}
		compareWays(s, "a merge", results)
	}
}

// outcomeIn returns all facts, and a folder's view once that is numbered. It hides which stamps above clock the flags have.
func outcomeIn(a *merge.Account, id mailbox.FolderID, clock mailbox.Stamp) (all []string) {
	for _, m := range a.Ledger.Recount() {
		all = append(all, factOf(m.Message, clock))
		if m.Escape != nil {
			all = append(all, "escape "+factOf(m.Escape.Message, clock))
		}
	}
	if a.Health() != merge.Sound {
		return all
	}
	a.Number(0, math.MaxInt)
	f := a.Ledger.Folder(id)
	return append(all, fmt.Sprint(f.Digest, f.HighWater, f.Unseen, f.Deleted, a.Ledger.Sound(f), a.Ledger.Index(f), a.Ledger.Since(f, f.Agreed.ModSeq)))
}

func factOf(m mailbox.Message, clock mailbox.Stamp) string {
	m.Flags = slices.SortedFunc(slices.Values(m.Flags), func(x, y mailbox.Flag) int { return strings.Compare(x.Name, y.Name) })
	for i := range m.Flags {
		m.Flags[i].Changed = min(m.Flags[i].Changed, max(clock, clock+1))
	}
	return fmt.Sprintf("%s %v %x", judge.Short(m.ID), m.Flags, codec.Append(nil, &m))
}

func compareWays(s *server, what string, results [2][]string) {
	s.w.stats["ranges_compared"]++
	slices.Sort(results[0])
	slices.Sort(results[1])
	only := func(way int) []string {
		return slices.DeleteFunc(slices.Clone(results[way]), func(line string) bool { return slices.Contains(results[1-way], line) })
	}
	if !slices.Equal(results[0], results[1]) {
		s.w.fail(Shorthand, "%s on %v: only single facts give %q, and only a range %q", what, s.side, only(0), only(1))
	}
}
