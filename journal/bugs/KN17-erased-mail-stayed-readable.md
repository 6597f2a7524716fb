# KN17: erased mail stayed readable in the data folder

**Partly fixed.**

- **Found by:** a check of the documented limits.
- **Showed:** after `account erase` the text was in a segment, and the subject in a log of the metadata.
- **Cause:** a segment was rewritten only once a fifth of it was garbage, and Pebble reuses its logs.
- **Fix:** after an erasure each side *scours*: it rewrites every segment that has any garbage, renews its outbox, starts its logs in new files, and compacts its tables. At first that was only the summaries, which left folder names, scripts and vacation replies. A mark on disk has that done again after a crash or a restore. At most one begins in half an hour.
- **Cost:** a pair with daily erasures rewrites segments all the time, within collection's budget. Rewriting only the account's segments was rejected: nothing says where its mail that expired earlier lies.
  Each scour also rewrites the metadata that has changed since the last, which on a busy pair is all of it.
- **Tests:** `TestErasedMailLeavesEveryFile`, `TestAScourLeavesNoDeletedRecordInAnyFile`.
- **Left:** that budget is 28 GiB an hour, or the whole store in a week, so a large store takes longer than the hour. The manifest quotes each table's first and last key until the second start after it, and that may be a folder's name. It has not been tried on a large store.
- **The outbox's spare** is fixed: see [DS6](DS6-erased-scripts-stay-in-the-outboxs-spare.md).
- **The manifest, by reading Pebble:** it has no call that starts a new one, and copies its options when it opens, so the size at which it does can't be lowered for a scour alone.
  Lowering it for good would have flushes and compactions make new manifests on a full disk too, where they would wait for room. That was not built.
