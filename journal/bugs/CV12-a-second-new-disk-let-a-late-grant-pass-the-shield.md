# CV12: a second new disk let a late grant pass the shield

**Fixed.** Rank 2. It came with [CV1](CV1-a-late-grant-took-old-restored-mail-out-of-its-folder.md)'s fix, and was never released.

- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** as [OG14](OG14-a-late-grant-passed-the-shield.md), if the new disk was lost too before the stream was read.
- **Cause:** the second loss replaced the note of what the first disk had lacked.
- **Fix:** that note stays while its loss is unread.
- **Test:** `TestALateStreamsGrantShowsNoMailThatHasBeenPutBack`.
