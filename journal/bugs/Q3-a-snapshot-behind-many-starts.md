# Q3: snapshots of both machines, and then 65 starts of one, still had a right disk emptied

**Fixed.**

- **Found by:** reading.
- **Showed:** by reading [O9](O9-right-disks-emptied.md)'s last fix, and then in a test. Both machines went back to snapshots, b started 65 times and later had a new disk, and a's right disk came. It was emptied, and what only it had was lost. With 64 starts it was kept.
- **Cause:** a disk kept where only its peer's last 64 epochs had ended, and the pair only 256 such ends. The one that gave the snapshot away was older.
- **Fix:** no end is dropped. A disk already kept every epoch of both sides.
- **Cost:** the disk's record, which each hello carries, grew with each start before. Now it grows by one more position for each start of the peer, and after a rebuild by one more for each start of either side. That comes to 27 bytes for each start of the peer, and 40 on a side that has been rebuilt. No new tag.
- **Test:** `TestTwoSnapshotsAndManyStartsCoverNoRightDisk` (`stories`), with 300 starts. `TestSnapshotsFromManyStarts...`, by somebody else, goes past each of the two old limits. Both its cases lost mail before this fix, and pass with it.
- **Attack:** with 40,000 starts the record has 1.6 MB. It was stored, and a rebuild took no longer. The witness has only the last 16. But on a narrow link the hello outlasted the greeting: see [G2](G2-a-long-hello.md).
