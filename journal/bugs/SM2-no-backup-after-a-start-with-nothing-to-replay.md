# SM2: After a start that had nothing to replay, every backup failed

**Fixed.**

- **Found by:** `TestPowerCutsOneAfterAnotherAtAnyWrite`, which failed once on a busy machine, and then passed 52 times.
- **Showed:** "the copy of the metadata is not sound, so check the disk", with a malformed manifest, on a sound disk. It would have lasted until the next flush.
- **Cause:** Pebble copies as much of its manifest as its writer has written. A start that replays a log flushes it, and so begins a manifest. One that finds no log to replay, as a power cut can leave it, has no writer, and the copy is empty. We first suspected the leftovers of an earlier checkpoint. Opening 122 cut disks, each with a checkpoint at once, showed it on the one that had made no flush.
- **Fix:** `Store.Checkpoint` flushes first, if nothing has since the start.
- **Cost:** one flush, on a new store or after such a start.
- **Test:** `TestACheckpointAfterAStartThatHadNothingToReplay`.
