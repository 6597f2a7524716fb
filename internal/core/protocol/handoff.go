package protocol

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/merge"
)

// SortHanded is the rules' own, for a call that was admitted ToLearn. With no link it has learnt nothing, so
// a handoff that has overtaken this account's log goes on waiting, unless the operator has said that no more will come.
func (a *Account) SortHanded(source string, handed []merge.Handed) (untaken, safe []merge.Handed) {
	untaken, safe = a.Rules.SortHanded(source, handed)
	if a.place.link == 0 && !a.setting.PeerGone && a.setting.Fill != merge.Resumed {
		untaken = slices.DeleteFunc(untaken, a.Rules.Overtakes)
	}
	return untaken, safe
}
