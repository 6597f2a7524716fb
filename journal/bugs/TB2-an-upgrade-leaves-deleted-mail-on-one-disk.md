# TB2: an upgrade leaves deleted mail on one disk, and status says OK

**Open.** Rank 2. Found by an independent test of de5b2999.

- **Promise:** D51, "after one lost disk". undelete.md now says that deleted mail "is on both disks once status says OK".
- **Shows:** b is stopped for its upgrade from 1.1.0. A message comes and is deleted on a. Both sides are upgraded, and status and `verify` say OK. Side a gets a new disk. `undelete` brings back 0 messages.
- **Also seen:** with a on this release and b on 1.1.0, b ended with one record of six, and no body for it. After both upgrades and a's new disk, `undelete` exited with 1.
- **Cause:** only `MissBinned` lists a bin. `missBinned` (merge/bin.go) passes by a tombstone with no `Deletion`, as all of 1.1.0's are. And nothing lists what a side missed while it ran 1.1.0, such as all bins after a rebuild.
- **1.1.0:** loses it too, and says so. RC6's fix is incomplete for `keep_deleted` after an upgrade.
- **Idea:** compare every bin once, at the first link on which both sides run this release after either has run 1.1.0. The side that has a bin must name it, as the other may have none.
- **Not chosen:** listing the bin at each tombstone with no `Deletion`. It would cure only the first case. And as such a tombstone has no time, each upgrade would send whole bins (TB7).
