package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

// The rules by which a side's clients go on before an account has joined.
func init() {
	const slow = "core/protocol/slowreport.go"
	seen := func(rule string, caughtBy judge.Promise, edits ...edit) {
		row := mutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, edits
		mutations = append(mutations, row)
	}
	seen("a report ahead resting on what is durable", judge.Lost, edit{slow, "commit{s.ticket, max", "commit{0, max"}, edit{slow, "Ticket: s.ticket}", "Ticket: 0}"})
}
