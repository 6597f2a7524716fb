# VT6: with volumes, a stand-in's copy of a lost metadata disk's changes is not read

**Fixed.**

- **Found by:** [test/check](../checks/record-1.3.md#after-slips-flag-pages-and-dying-volumes), seed 710112, with `restored` beside the faults of volumes. `all` leaves those out, and the `lost-` faults empty the volumes too.
- **Showed:** the 40 messages and the deletions of the 2 s after a backup were missing, which breaks S1, D1 and D11. The log said `why=doubtful`. An empty data folder does the same, with the witness's folder or a third machine.
- **Cause:** the new data folder opens a gap of `ReplacedMetadata`, to keep the volumes' bodies. `Disk.doubts` takes any gap that a stream's head lacks for a sign that the reader may have forgotten something. So the very loss that the stream is for makes it doubtful.
- **Fix:** `doubts` passes over such a gap on the stream's own side, which takes nothing from the reader.
- **Left:** the gap still needs acknowledging. The simulator has no volumes, so only the story guards the rule.
- **Test:** `TestWhatALostMetadataDiskHadAnsweredAloneComesBack`.
