# S3: a damaged outbox overruled metadata that could be read

**Fixed.**

- **Showed:** four deliveries lost and two deletions undone, with every table and log sound.
- **Cause:** the outbox was read only up to its first damage, and its lines then cut off those of the metadata.
- **Fix:** the outbox is read past damage, and the metadata's lines fill each gap in it by position, in the middle as at the end. If neither was whole, the recovery says that unconfirmed changes may be missing (`store.GapUnconfirmed`).
- **Cost:** the record of each sync and the witness each have a new field (5, 40), by which an outbox that has lost its end shows.
- **Test:** `TestBugS3...`, `TestTheOutboxAndTheLogMakeUpForEachOther`, `TestARecoverySaysWhatItMayHaveLeftOut`.
- **Left:** a change whose two copies are both damaged is gone, and status says that mail may be missing. If the ends of both files are cut off, only the witness can tell, and a loss of power can take its last second. If the log is cut exactly between two records as well, the files are those of an older copy of the disk, and are taken for one.
