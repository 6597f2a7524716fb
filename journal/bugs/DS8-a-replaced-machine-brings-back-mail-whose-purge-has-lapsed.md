# DS8: a replaced machine brings back mail whose purge has lapsed

**Gone.** Rank 3. Found by an independent test of the fixes of disks, erasure and lapsed purges, at e22d8f97.

- **Promise:** D51. No mail is kept after `--purge`. DA5 is called fixed.
- **Shows:** As DA5, but the old machine boots after the purge has lapsed. The user deletes the message there, the machine hands over, and `undelete` on the pair returns it.
- **Cause:** `isTooLate` (deleted/late.go) compares a live note with `Arrived`, but the stamp of lapsed purges with `At`.
- **Earlier builds:** 2b23a2a5 holds. The fixes for RJ3 and TB4 brought it together.
- **Idea for a fix:** Compare the stamp with `Arrived` too, for a message that the pair has heard of and no longer has. The pair's own bin has it if it was deleted in time.
- **Outcome:** TB4's fix was undone, so no purge lapses.
