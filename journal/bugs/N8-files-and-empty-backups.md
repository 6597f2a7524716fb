# N8: Pebble panicked when files ran out, and a nearly empty backup became "the newest"

**Fixed.**

- **Showed:** with the limit on open files lowered, the process ended in a panic. The backup of an empty or half-rebuilt side only warned, and a restore from the folder then took it. Both were reproduced first.
- **Cause:** Pebble panics if it can't start a log. A backup did not record the state of its server's disk.
- **Fix:** files of the metadata wait up to 20 s for a descriptor, and the server then stops with an error. Such a backup exits with 1, says so in its manifest, and is named `*.incomplete`, so that it is used only if it is named.
- **Cost:** commits wait meanwhile. A new field in `manifest.json`.
- **Test:** `TestBugN8ALogWaitsForADescriptor`, `TestBugN8TheBackupOfAnEmptyDiskIsNotTheNewest`. The stop after 20 s has no test.
