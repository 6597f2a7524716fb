# S3: a damaged outbox overruled metadata that could be read

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** four deliveries lost and two deletions undone, with every table and log sound.
- **Cause:** the outbox was read only up to its first damage, and its lines then cut off those of the metadata.
- **Fix:** the outbox is read past damage, and the metadata's lines fill each gap in it by position, in the middle as at the end. If neither was whole, the recovery says that unconfirmed changes may be missing (`store.GapUnconfirmed`).
- **Cost:** the record of each sync and the witness each have a new field (5, 40), by which an outbox that has lost its end shows. So does a new file, `outbox/appended`, which takes a write for each frame and a sync each second. The witness counts unconfirmed mail (52).
- **Test:** the tests marked `Bug S3`, `TestTheOutboxAndTheLogMakeUpForEachOther`, `TestARecoverySaysWhatItMayHaveLeftOut`.
- **Attack:** three silent losses, all fixed. (1) New with the fix: if `meta` was deleted beside an earlier `meta-damaged`, that one's positions passed for confirmations, and the outbox's mail was dropped. Metadata that never saw the outbox's last epoch now fills no gaps. (2) A lost log beside an outbox with a flipped bit, or none, passed for an old disk. Behind its witness, a disk whose outbox is not whole is now damaged. So is one whose log is cut in its first record. (3) Deleted metadata beside a damaged base passed for an empty disk; a base now shows that there was some. Cost: a copy of the data folder that was made without its outbox goes through a recovery, and a gap.
- **A second attack:** a log and an outbox that were both cleanly cut passed for an older copy, in silence. An older copy has an older `outbox/appended` too, so they now differ, and the side recovers with a gap, which keeps the bodies (`TestALogAndAnOutboxThatHaveBothBeenEmptied...`).
  The bodies could not have told: a snapshot has some that no record names.
- **A third attack** looked for false alarms. 180 real power cuts under load, with kills and full disks, raised none. A copy of a *running* data folder now raises a gap in 5 of the 8 ways tried, where it did in 2:
  those that took `appended` after the frames. It loses nothing, and looks just like a cut outbox, so that was left. [The runbook](../../docs/runbook/restore.md#back-up) says to use `twinbox backup`.
- **What is still lost:** a change whose two copies are both destroyed; status says so. A disk that loses its last writes to every file *is* an older copy, and what only it had is lost as with any disk. Its start now logs an error, with the witness's count of unconfirmed mail (`TestAnOldDiskSays...`).
  That is no gap, as the count has mail in flight too, and a plain swap or restore under load would then need an operator.
