# OG13: a stand-in that a reload had taken out left a warning until both sides restarted

**Fixed.**

- **Found by:** an independent test of the guard's ways out, on real processes.
- **Showed:** a linked, safe pair's status stayed at 1, with "it is doing without its stand-in", and an address that was in no file.
- **Cause:** status went on listing that place, under its first address.
- **Fix:** a place with no address is left out. On hosts it stays, as there it means that the healer has found no other.
- **Test:** `TestAStandInThatAReloadHasTakenOutLeavesNoWarning`.
