# O3: one clock that was behind had a removed account erased at once

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `account remove` by a clock 40 days behind was final five seconds later.
- **Cause:** Both sides counted `keep_removed` from the command's date.
- **Fix:** The keeper notes when it first sees a removal, by the later of the two sides' clocks. Both sides count from that too.
- **Cost:** The time starts only when the sides are linked, and anew for removals by an earlier release. Format: `seen` in a removal's notes, and a question on the link.
- **Test:** `TestARemovalByAClockThatWasBehindCanBeUndone`.
- **Attack:** Held, with real processes; see [the check](../checks/attack-names.md#with-real-processes).
