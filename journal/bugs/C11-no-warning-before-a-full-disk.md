# C11: Nothing warned before a disk was full

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** status said OK right up to the first 452, at 87% of a 900 MB disk.
- **Cause:** only "full" left the store.
- **Fix:** status warns from 80% of the file system or of `disk_budget`, with `twinbox_disk_used_ratio` and `TwinboxDiskNearlyFull`. [The choices](../honest-status.md#the-disk).
- **Cost:** a pair that is that full now exits with 1.
- **Test:** `TestDisksThatFillUp`, `TestTheDiskIsMeasuredAsDfDoes`.
