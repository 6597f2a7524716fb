# RT2: after a rebuild, all mail of that time left a record for good when it was deleted

**Fixed.**

- **Found by:** a review of 43dbbf6a.
- **Showed:** after 5,000 later deletions, a backup with no mail had 160 KiB of metadata, against 19.
- **Cause:** a rebuild pinned every delivery, as the lost disk might have another attempt at any.
- **Fix:** it pins [only those that it can have](../tombstones-for-a-time.md#pins).
- **Test:** `TestOldMailThatOutlivedARebuildLeavesNoTombstone`, `TestARebuildPinsOnlyWhatTheLostDiskMayHaveHadToo`.
