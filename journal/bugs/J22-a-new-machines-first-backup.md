# J22: the first backup of a new machine was empty, and passed for whole

**Fixed.**

- **Found by:** the check of the promises (`test/check -operator`, seed 761), as a breach of D32.
- **Showed:** a side's machine was replaced, and backed up before it had met its peer. The backup had no mail. The command warned, but exited with 0, and the folder counted as the newest.
- **Cause:** a side that knows of no pair was taken for half of a new one, unless an earlier backup in the same folder showed otherwise ([N8](N8-files-and-empty-backups.md)). A first backup has none before it.
- **Fix:** such a backup is always `.incomplete`, and exits with 1. The server first waits up to 5 s for a meeting, so that a pair that has just been started can be backed up.
- **Cost:** the first side of a new pair has no whole backup until the second has joined, or it is resumed. What it has taken meanwhile is in the `.incomplete` one. `manifest.json` no longer has `unpaired`.
- **Test:** `TestTheFirstBackupOfANewMachineIsNotCalledWhole`, and the guard `TestANewPairCanBeBackedUpAsSoonAsItHasStarted` (`cmd/twinbox`). The test of files' modes backed up a side with no peer, and now starts that first.
