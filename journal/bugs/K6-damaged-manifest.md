# K6: one flipped bit while the other disk was being replaced destroyed all mail, in silence

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** 0 of 200 messages were left, their sound bodies were collected 24 s later, and `status`, `loss` and `verify` said OK.
- **Cause:** a recovery ended with its rebuild, even by an empty peer, and nothing recorded what it had left out. Also, no scrub read the MANIFEST, and a failed open could delete tables.
- **Fix:** a meeting with no sound disk, a `resume` on an incomplete recovery, and a recovery that may have lost unconfirmed changes are each stored as a gap ([O1](O1-source-lost-in-a-rebuild.md)). Until `twinbox loss acknowledge`, both sides keep every body, `status` and `verify` are critical, and `loss` says what may be missing. Beside a sound peer an ordinary recovery still needs no operator.
- **Fix, for the files:** a start opens the metadata read-only, and checks it, before Pebble may write or delete. With a damaged or missing MANIFEST the recovery merges the tables by their sequence numbers, and replays the logs, so all 200 messages are kept. The scrub, `verify` and a backup compare the MANIFEST, logs, options and outbox with what was written, and look for the markers. They replace all but the MANIFEST in place. Nothing that was set aside is deleted ([S2](S2-endless-recovery.md)).
- **Cost:** no space is freed until then, even on a full disk. Each start replays the log twice. A recovery without a MANIFEST needs room for a third set of metadata.
- **Test:** the tests marked `Bug K6` (`stories`, `cmd/twinbox`), `gap_test.go` and `recovery_test.go` (`stories`), `TestTablesAndLogsSayAllWithoutTheirManifest` and `TestAGapIsCriticalUntilItIsAcknowledged`.
- **The last part:** `loss acknowledge` destroyed the bodies that had lost their records, and nothing gave them back. A side that learns of an acknowledgement, from the operator or from its peer, now marks the segments that it has not vetted. So does one that is resumed with no metadata at all. What the index lacks of them is read first.
  A body there that no record names, and that none has let go of, is collected only once it is in a zip file in `unlisted` (`body/unlisted.go`). If that disk would be over 75% full it keeps its place, and other space is still freed.
  The test is `TestAcknowledgingAGapSavesTheBodiesThatHaveLostTheirRecords`. The first script only looked for the segment, so it was rerun with a look for the message in that folder.
- **Its cost:** those files stay until the operator deletes them, and may hold mail that was refused, or purged or erased before the recovery: nothing tells that from lost mail. Nor does anything say whose a message was, so the operator delivers it again.
  A further recovery, before a crowded disk has had room to save them, forgets the marks.
- **Limits:** nothing shows whether a table is missing, so a recovery without a MANIFEST always counts as incomplete. The scrub reads neither the label nor the witness: a start can do without both.
- **Weighed, and not built:** collecting, during a gap, the bodies whose deletion is on record: a body is shared, so a lost record may have named it too. After the acknowledgement such a body goes as any deleted one does.
- **Attack:** on the files: a table that a long read had kept on the disk did bring deleted keys back in the merge. Obsolete tables are now listed in `meta/obsolete` before any is removed, at one small sync for each compaction (`TestAnObsoleteTable...`). 308 runs of `verify` under load and 51 kills, power cuts and bad disks raised no false alarm.
