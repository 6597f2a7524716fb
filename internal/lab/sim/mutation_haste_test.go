package sim

// The rules of Side.Hasten. See journal/agent.md.
func init() {
	rare := func(rule, caughtBy, old, new string) {
		row := rareMutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{"core/protocol/lease.go", old, new}}
		rareMutations = append(rareMutations, row)
	}
	rare("haste only when alone", "TestHasteDoesNotKeepASideFromBeingAlone", "s.alone && s.hastened < mostHastened", "s.hastened < mostHastened")
	rare("haste only a few times", "TestASideThatIsAloneSkipsItsPauseOnlyAFewTimes", "s.alone && s.hastened < mostHastened", "s.alone")
}
