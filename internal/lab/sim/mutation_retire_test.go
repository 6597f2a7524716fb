package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

// The rules of a retirement. See journal/retirement.md.
func init() {
	const retire = "core/protocol/retire.go"
	seen := func(rule string, caughtBy judge.Promise, edits ...edit) {
		row := mutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, edits
		mutations = append(mutations, row)
	}
	anyWord := edit{retire, "Retired && visitor.Clear &&", "Retired &&"}
	seen("retiring only with a clear witness", judge.Backwards, anyWord, edit{retire, "!d.Clear || !d.MayClear()", "false"})
	seen("a dead disk's retiring only with a clear witness", judge.Backwards, anyWord, edit{retire, "case !w.Clear:", "case false:"})
	seen("no retirement on a snapshot's word", judge.Backwards, edit{retire, "seen.Epochs.has(host.peerLastSeen())", "true"},
		edit{retire, "host.accountsFor(seen.Peer) && ", ""})
	seen("a meeting using a retirement up", judge.Backwards, edit{"core/protocol/disk.go", "	d.Retirement = Retirement{}\n", ""})
	seen("no jump after a retirement", judge.Renumbered, edit{retire, "return r.PeerRetired &&", "return false && r.PeerRetired &&"})
	seen("a jump without the word", Unnoticed, edit{retire, "return r.PeerRetired &&", "return"})
	seen("no declaration of a retired peer", judge.Renumbered, edit{"core/protocol/jump.go", " || d.Retirement.PeerRetired", ""})
	seen("a retired witness outlasting its disk", Unnoticed, edit{retire, "r.Retired || w.Retired", "r.Retired"})
}
