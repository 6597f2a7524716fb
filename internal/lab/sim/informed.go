package sim

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// Uninformed is the check that only new mail for INBOX is filed by records that are out of date.
const Uninformed judge.Promise = "a delivery went by records that were out of date"

// ackedChange is the last change to an account that a side has answered for.
type ackedChange struct {
	ledger.Position
	by    *process
	birth uint32 // a machine that is admitted gets a new one, and hands over only its mail
}

// noteAcked comes with each answer.
func (r *request) noteAcked() {
	if last := &r.acc.acked[r.side]; r.wrote.Seq != 0 && (last.by != r.of || last.Seq < r.wrote.Seq) {
		*last = ackedChange{r.wrote, r.of, r.birth}
	}
}

// watchFiling is for a delivery that has just come. What it returns judges the step that files it, whose lines follow seq.
func (r *request) watchFiling() func(a *protocol.Account, seq uint64, retry bool) {
	link, acked := r.Standing(r.moment()).Link, r.acc.acked[r.peer().side]
	return func(a *protocol.Account, seq uint64, retry bool) {
		decided := retry
		a.Ledger.Log(seq, func(made *ledger.Change) bool {
			decided = decided || made.To > mailbox.InboxID
			return true
		})
		switch {
		case !decided:
		case a.Rules.Health() != merge.Sound:
			r.w.fail(Uninformed, "%s: on an old or empty disk", r.acc.name)
		case link != 0 && link == a.Link() && acked.by != nil && acked.by == r.peer().process && acked.birth == r.peer().disk.Birth &&
			!a.Ledger.HasHeard(acked.Position):
			r.w.fail(Uninformed, "%s: without line %d, which the linked peer had acknowledged", r.acc.name, acked.Seq)
		}
	}
}
