package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

const (
	recordFile = "core/protocol/record.go"
	memberFile = "core/seating/member.go"
	entryFile  = "core/seating/entry.go"
)

// The rules of the pair's record. See journal/pair-record.md.
func init() {
	mutations = append(mutations, []struct {
		rule     string
		caughtBy judge.Promise
		edits    []edit
	}{
		{"record: only seated machines link", Forked, []edit{{"core/protocol/disk.go", "case unseated != nil:", "case unseated != nil && false:"}}},
		{"record: both sides hold it", Forked, []edit{{recordFile, " && heldBy(&other.Disk).Term == 0 && (h.Record.Term == 1 || !other.Protocol15 || other.Lone)", ""}}},
		{"record: compare-and-swap", Forked, []edit{{"lab/sim/seats.go", ", d.revision != r.revision:", ":"}}},
		{"record: only a seated machine seats another", Forked, []edit{{memberFile, "case seated && m.Refusal(e) == nil:", "case m.Refusal(e) == nil && m.Caller.Machine != 0:"}}},
		{"record: only a sound side gives up its peer", Forked, []edit{{memberFile, "case !m.Sound && !m.Resumed &&", "case false &&"}}},
		{"record: no lower term", Forked, []edit{{memberFile, "r.Term != 0 && r.Term >= m.Held.Term", "r.Term != 0"}}},
		{"record: the term in the witness", Forked, []edit{{recordFile, "if w.Term > d.Record.Term {", "if false {"}}},
		{"record: both sides confirm it after a restore", Forked, []edit{{entryFile, "e.Reported(mailbox.A) && e.Reported(mailbox.B)", "e.Reported(mailbox.A) || e.Reported(mailbox.B)"}}},
		{"record: a seat is vacated only beside a whole copy", Abandoned, []edit{{entryFile, " || !e.Reports[other].Sound", ""}}},
		{"record: a former machine stops", Usurped, []edit{{recordFile, "d.Service = Unseated", ""}}},
		{"record: a new term ends the link", Usurped, []edit{{recordFile, "return !r.Has(d.Side, d.Machine) || !r.Has(d.Side.Peer(), d.PeerMachine)", "return false"}}},
		{"record: only a seated machine speaks", Usurped, []edit{{memberFile, " && (r.Term == 0 || r.Has(m.Side, m.Own.Machine))", ""}}},
		{"record: a seat is kept for its host", Usurped, []edit{{memberFile, "case e.keptFrom(other, m.Caller.Host):", "case false:"}}},
		{"record: a former machine turns nobody away", Usurped, []edit{{"core/protocol/spare.go", ", outranks(visitor, d):", ":"}}},
		{"record: the survivor dismisses the former machine", Stuck, []edit{{"core/protocol/machine.go", "if RecordedAsFormer(d, other) {", "if false {"}}},
		{"record: an early knock counts for nothing", Stuck, []edit{{recordFile, "return room && (", "return false && room && ("}}},
		{"record: servers register their addresses", Stuck, []edit{{memberFile, "next.Seats[m.Side] = m.Own", "_ = host"}}},
	}...)
}
