# KN17: erased mail stayed readable in the data folder

**Fixed.** Found by a check of the documented limits.

- **Showed:** after `account erase` the text was in a segment, and the subject in a log of the metadata. In 1.2.0 a folder's name still stayed in Pebble's manifest, and nothing said that an erasure had yet to reach the files.
- **Cause:** a segment was rewritten only once a fifth of it was garbage, Pebble reuses its logs, and its manifest quotes each table's first and last key.
- **Fix:** after an erasure each side *scours*: it rewrites every segment that has any garbage, renews its outbox and its logs, compacts its tables, and [has the manifest renewed](../erasure-remains.md). A mark on disk has that done again after a crash or a restore. At most one begins in half an hour. Until it has ended, status has the note `an erasure is pending`.
- **Cost:** a pair with daily erasures rewrites segments all the time, within collection's budget of 28 GiB an hour, or the whole store in a week. Rewriting only the account's segments was rejected: nothing says where its mail that expired earlier lies.
  Each scour also rewrites the metadata that has changed since the last. It has not been tried on a large store.
- **Tests:** `TestErasedMailLeavesEveryFile`, `TestAScourLeavesNoDeletedRecordInAnyFile`, `TestAScourEndsOnlyOnceNoSnapshotOrManifestKeepsWhatWasDeleted`.
- See also [DS6](DS6-erased-scripts-stay-in-the-outboxs-spare.md) and [OS4](OS4-a-snapshot-kept-erased-records.md).
