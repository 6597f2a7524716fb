# V20: a backup that was taken during a catch-up lacked mail, and exited with 0

**Fixed.** It was never released.

- **Found by:** [the promise check](../checks/after-the-shared-sync.md), seed 9305, round 14.
- **Showed:** a backup began just as a partition ended. It named 13 messages whose bodies it didn't hold, and was called whole. Only `backup --check` said so. The pair had all of them.
- **Cause:** after a whole backup, the next looks for missing bodies only if its checkpoint lists any. Those that a catch-up awaits are listed under that catch-up's number.
  A copy of the metadata was opened without its watermarks, so it always looked under number 1, which is right only for a disk's first catch-up.
- **Fix:** a copy reads its watermarks. So the backup waits for those bodies, or exits with 1.
- **Test:** `TestACheckpointKnowsOfTheBodiesThatAnyCatchUpAwaits`.
