# DS3: one lapsed purge makes a restore drop other deleted mail, even today's

**Gone.** Rank 2. Found by an independent test of the fixes of disks, erasure and lapsed purges, at e22d8f97.

- **Promise:** D51. Deleted mail is kept for `keep_deleted`, which is each side's own setting. undelete.md says that an old disk drops only deleted mail "from before" the purge.
- **Shows:** Side b keeps deleted mail for 14 days, and side a none. A message is deleted, and b is backed up. An unrelated one is purged on a. A retry window later another is deleted, and b is restored. The backup has both, and `undelete` finds neither. With no purge it brings both back.
  By reading, the second is also lost with equal settings, if the backup is three weeks old and the peer's bin has given way at 75%.
- **Cause:** `Purge` (merge/undelete.go) sets `Until` by the purging side's `keep_deleted`, so `ObeyMissedPurges` drops mail that is still due on the other. And `binDoubted` (merge/bin.go) drops all that *arrived* before the purge, whenever it was deleted.
- **Earlier builds:** The fix for TB4 brought it: 1.1.0 and 2b23a2a5 hold.
- **Idea for a fix:** In `PutNote`, keep a purge for at least this side's own `keep_deleted`, and tell the longer of the two. The second cause needs the bodies' names: a short hash of each lapsed purge, in a filter of bounded size, would spare nearly all other mail.
- **Outcome:** TB4's fix was undone, so no purge lapses.
