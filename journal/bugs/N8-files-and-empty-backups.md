# N8: Pebble panicked when files ran out, a nearly empty backup became "the newest", and a side with no room was "ready"

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** with the limit on open files lowered, the process ended in a panic. The backup of an empty or half-rebuilt side only warned, and a restore from the folder then took it. Both were reproduced first.
- **Cause:** Pebble panics if it can't start a log. A backup did not record the state of its server's disk.
- **Fix:** creating a log, a manifest or a flushed table waits up to 20 s for a descriptor, and the server then stops with an error. Opening a table to read it did not wait until [N22](N22-sessions-used-up-the-files.md), so the server could stop sooner: in the review of 50b7ed17, with a limit of 1,024 and about 980 idle sessions, it stopped within 2 s in two runs of three. Such a backup exits with 1, says so in its manifest, and is named `*.incomplete`, so that it is used only if it is named. A side with no room for metadata is hindered, as in [O8](O8-hung-disk-is-ready.md): it is not ready beside a peer that is better off, and stays ready as the only side.
- **Cost:** commits wait meanwhile. A new field in `manifest.json`.
- **Test:** `TestALogWaitsForADescriptor`, `TestTheBackupOfAnEmptyDiskIsNotTheNewest`. `TestAStoreThatGetsNoDescriptor...` and `TestASideWithNoRoom...`; the tests marked `Bug G1` asks `/readyz` on a tmpfs that is really full.
- **Attack:** the stop after 20 s works. A sync that waited for room passed for a hung disk (see O8), and a stop could wait for it for ever ([G1](G1-stop-waits-for-room.md)).
