package sim

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// Uninformed is the check that only new mail for INBOX is filed by records that are out of date. See silence.go for the exception.
const Uninformed judge.Promise = "a delivery went by records that were out of date"

// ackedChange is a change to an account that a side has answered for.
type ackedChange struct {
	ledger.Position
	by       *process
	birth    uint32 // a machine that is admitted gets a new one, and hands over only its mail
	at       time.Duration
	steers   uint64 // its last line about a script, a name or a right, or 0
	unwarned bool   // it is new mail, or steers none, and the silent peer may lack it for a lease
}

// toldOf is the last notice that a side has had.
type toldOf struct {
	by, from *process
	link     uint64
	position uint64
}

// noteAcked comes with each answer.
func (r *request) noteAcked(c *protocol.Call) {
	if r.wrote.Seq != 0 {
		r.acc.acked[r.side] = append(r.acc.acked[r.side],
			ackedChange{r.wrote, r.of, r.birth, r.w.now, r.steers, (c.Need == protocol.ToDeliver || r.steers == 0) && peerSilent(r.server)})
	}
}

// noteSteering follows a call whose lines follow seq.
func (r *request) noteSteering(a *protocol.Account, seq uint64) {
	a.Ledger.Log(seq, func(ch *ledger.Change) bool {
		if ch.Own && (ch.Folder != nil || ch.Name != nil || ch.Note != nil && ch.Note.Kind != mailbox.Memo) {
			r.steers = ch.Seq
		}
		return true
	})
}

// watchFiling is for a delivery that has just come. What it returns judges the step that files it, whose lines follow seq.
func (r *request) watchFiling() func(a *protocol.Account, seq uint64, retry bool) {
	link, came, told, acked := r.Standing(r.moment()).Link, r.w.now, r.acc.told[r.side], r.acc.acked[r.peer().side]
	return func(a *protocol.Account, seq uint64, retry bool) {
		decided := retry
		a.Ledger.Log(seq, func(made *ledger.Change) bool {
			decided = decided || made.To > mailbox.InboxID
			return true
		})
		if !decided {
			return
		}
		if a.Rules.Health() != merge.Sound {
			r.w.fail(Uninformed, "%s: on an old or empty disk", r.acc.name)
		}
		alone := r.Standing(r.moment()).Alone
		for _, ch := range slices.Backward(acked) {
			if ch.by != r.peer().process || ch.birth != r.peer().disk.Birth || a.Ledger.HasHeard(ch.Position) {
				continue
			}
			steers := ch.steers != 0 && !a.Ledger.HasHeard(ledger.Position{Epoch: ch.Epoch, Seq: ch.steers})
			recent := came < ch.at+leaseLength
			switch {
			case steers && !alone && told.by == r.of && told.from == ch.by && told.link == r.w.links && ch.Seq <= told.position:
				r.w.fail(Uninformed, "%s: without line %d, of which it had notice", r.acc.name, ch.Seq)
			case link == 0 || link != a.Link():
			case ch.unwarned && recent:
			case !steers && !a.Settled(): // mail goes ahead of a backlog that has no script, name or right in it
			case peerSilent(r.server) && (recent || !steers):
			default:
				r.w.fail(Uninformed, "%s: without line %d, which the linked peer had acknowledged", r.acc.name, ch.Seq)
			}
		}
	}
}
