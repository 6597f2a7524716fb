# J1: two runs of `export --all` left an account short, and marked it whole

**Fixed.**

- **Found by:** whoever made [the attack on the commands](../checks/attack-commands.md).
- **Showed:** a second run was started while the first was at work, as after a dropped session. In 9 of 12 tries the account ended with 1,258 to 5,711 of its 6,000 messages. The first run often exited with 0, and every later one did.
- **Cause:** each run clears `.partial` of what a broken run has left, and so deleted the files that the other had written. `restore server` did the same in the data folder.
- **Fix:** the export takes a lock in `.partial`. The restore takes the server's own, so no server starts under it either.
- **Cost:** the export's file system must have locks.
- **Test:** `TestASecondRunLeavesTheFirstsFilesAlone` (test/clients).
- **Attack:** none broke it. Exports to a file system that really filled up, at eleven sizes, failed, and the next run was whole.
