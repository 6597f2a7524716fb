# S20: deleted mail gave way on a disk that was a fifth full

**Fixed**, before any release had it.

- **Found by:** the first run of `twinlab chaos` that undeleted (seed 1). 20 messages could not be brought back, though a sound disk should have had them.
- **Cause:** "75% full" was taken as "under a quarter of the total is available". That file system had 252 GB in all, 18 used and 74 available.
- **Fix:** it is now what `df` says: used, over used and available.
- **Test:** `TestADiskIsAsFullAsDfSays`. Every earlier test had set `disk_budget`, so as not to depend on the machine's disk, and so had hidden it.
