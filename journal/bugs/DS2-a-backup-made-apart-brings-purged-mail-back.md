# DS2: a backup that was made apart brings purged mail back, once the purge has lapsed

**Gone.** Rank 2. Found by an independent test of the fixes of disks, erasure and lapsed purges, at e22d8f97.

- **Promise:** D51, and undelete.md: a side that "is restored beside its peer, obeys the purge". D51's frozen limit allows it of an old disk, but S35 is called fixed.
- **Shows:** A user deletes a message on side b during a cut. Side b is backed up in that cut. After the heal the operator undeletes and purges it, as the runbook says. When the purge has lapsed, b is restored. `undelete` on side a returns the message.
- **Cause:** `ObeyMissedPurges` (ledger/purge.go) spares a record with `Line > Covered`, as a deletion that never crossed. But `Covered` is the backup's. The deletion did cross, after the backup was made.
- **Earlier builds:** 2b23a2a5 holds, so the fix for TB4 brought it back. 1.1.0 has it, as part of S35.
- **Idea for a fix:** Spare a record only if the peer has never heard of that position of this side. Or spare none that is older, by `At`, than `keep_deleted`: it would have expired on a side that ran.
- **Outcome:** TB4's fix was undone, so no purge lapses.
