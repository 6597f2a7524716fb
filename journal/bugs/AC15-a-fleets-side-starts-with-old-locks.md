# AC15: a fleet's side started with its old locks and passwords

**Fixed.**

- **Found by:** independent tests of accounts and of fleets.
- **Showed:** A user who was locked while it was down got in during its first moments.
- **Cause:** The ports opened on the saved copy, and the watch raced the first client.
- **Fix:** [The gate](../accounts-gate.md). After a start, a pause or an outage, a record counts only if the directory still has it so, or the copy has caught up. A compaction is followed by a load at once.
- **Cost:** One read of etcd for each lookup meanwhile, and one range over the pair's keys.
- **Test:** `TestAnOldCopyServesOnlyWhatTheDirectoryStillSays`.
