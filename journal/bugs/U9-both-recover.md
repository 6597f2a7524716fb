# U9: after both sides had recovered, they were "caught up" with a body on one disk

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** replacing a disk then lost the message.
- **Cause:** a recovery keeps no list of the bodies that have yet to cross, and a salvage made none.
- **Fix:** `Salvage` lists each message whose body is not on this disk. That meeting is also a gap: see [O1](O1-source-lost-in-a-rebuild.md).
- **Cost:** a lookup for each message in a salvage. An account that lacks a body after one is refused while apart, as in any rebuild.
- **Test:** `TestSidesThatHaveBothRecoveredAreSafeOnlyOnceEveryBodyHasCrossed`, and the guard `TestOneSideStaysReadyWhenEachLacksABodyAfterASalvage`.
- **Attack:** read, and its tests repeated: nothing found.
