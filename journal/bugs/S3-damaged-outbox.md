# S3: a damaged outbox overruled metadata that could be read

**Partly fixed.**

- **Showed:** four deliveries lost and two deletions undone, with every table and log sound.
- **Cause:** the outbox was read only up to its first damage, and its lines then cut off those of the metadata.
- **Fix:** the outbox is read past damage, and the metadata's lines fill each gap in it by position, in the middle as at the end. If neither was whole, the recovery says that unconfirmed changes may be missing (`store.GapUnconfirmed`).
- **Cost:** the record of each sync and the witness each have a new field (5, 40), by which an outbox that has lost its end shows.
- **Test:** `TestBugS3...`, `TestTheOutboxAndTheLogMakeUpForEachOther`, `TestARecoverySaysWhatItMayHaveLeftOut`.
- **Left:** a change whose two copies are both damaged is gone, and status says that mail may be missing. If the ends of both files are cut off, only the witness can tell, and a loss of power can take its last second. If the log is cut exactly between two records as well, the files are those of an older copy of the disk, and are taken for one, with no warning that mail is missing (`TestBugS3ALogAndAnOutboxThatHaveBothBeenEmptiedAreNoticed`, expected to fail). The witness shows that the disk is behind, but not why: no test of those files can tell them from a snapshot that was put back.
- **Attack:** three silent losses, all fixed. (1) New with the fix: if `meta` was deleted beside an earlier `meta-damaged`, that one's positions passed for confirmations, and the outbox's mail was dropped. Metadata that never saw the outbox's last epoch now fills no gaps. (2) A lost log beside an outbox with a flipped bit, or none, passed for an old disk. Behind its witness, a disk whose outbox is not whole is now damaged. So is one whose log is cut in its first record. (3) Deleted metadata beside a damaged base passed for an empty disk; a base now shows that there was some. Cost: a copy of the data folder that was made without its outbox goes through a recovery, and a gap.
