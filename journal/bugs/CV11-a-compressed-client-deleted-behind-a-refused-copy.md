# CV11: a client with COMPRESS, or a DELETE, still deleted behind a refused COPY

**Fixed.** Rank 2. It is what [OG5](OG5-three-writes-deleted-behind-a-refused-copy.md)'s fix had left, and was never released.

- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** COPY got NO on a full disk, the commands behind it got OK, and the mail was in no folder.
- **Cause:** the end of the last command's flush passed for input, so nothing waited for more. DELETE did not ask the guard.
- **Fix:** the look goes on past such bytes, and DELETE is refused too.
- **Test:** `TestNothingIsDeletedBehindACopyThatFoundNoRoom`, for DELETE. For COMPRESS there is only the script that showed it, which holds.
