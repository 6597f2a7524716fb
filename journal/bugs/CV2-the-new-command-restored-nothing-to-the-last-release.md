# CV2: the new command could restore no account to a server of 1.3.0

**Fixed.** Rank 3. It came with OG8's fix, and was never released.

- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** `restore account` exited with 1, and said that it could not create a folder with no name.
- **Cause:** a run's beginning was sent as a batch with no folder, which 1.3.0 tried to create.
- **Fix:** it names INBOX, to which 1.3.0 then adds nothing.
- **Test:** none in the project. The script that showed it holds.
