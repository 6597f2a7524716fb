# X70: 50b7ed17's summaries stayed after the upgrade, unused

**Fixed**, before any release.

- **Found by:** [the attack on the search index and the summaries](../checks/attack-search-and-summaries.md).
- **Showed:** an upgraded server kept up to 900 bytes for each listed message, which nothing read, and then stored as much again. That is more than [sizing](../../docs/sizing.md) allows for.
- **Cause:** they shared a prefix with the new records that say where a summary lies, so each went only with its mail.
- **Fix:** those records have a prefix of their own. The first collection after a start deletes the old range, if it has anything, and flushes.
  Without the flush the deletion stayed in memory, and no table shrank. Pebble drops the tables that lie wholly in the range, and the rest as it compacts.
- **Gain:** on a store of 30,000 messages with long subjects that 50b7ed17 had listed, the tables went from 57 MB to 6.4 MB, 20 s after the start. One of 2 MB did not shrink in 40 s.
- **Test:** `TestTheSummariesOfFormat5LeaveTheDiskThoughTheirMailStays`.
