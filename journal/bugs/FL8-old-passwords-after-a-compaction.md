# FL8: after etcd's compaction, a restarted side obeyed old passwords for a second

**Fixed.**

- **Found by:** independent tests of accounts and of fleets.
- **Showed:** 7 to 12 logins of a locked user worked.
- **Cause:** As [AC15](AC15-a-fleets-side-starts-with-old-locks.md), and the side slept for a second before it loaded a fresh copy.
- **Fix:** [The gate](../accounts-gate.md). After a start, a pause or an outage, a record counts only if the directory still has it so, or the copy has caught up. A compaction is followed by a load at once.
- **Cost:** One read of etcd for each lookup meanwhile, and one range over the pair's keys.
- **Test:** `TestAnOldCopyServesOnlyWhatTheDirectoryStillSays`.
