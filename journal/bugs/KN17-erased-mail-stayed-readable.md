# KN17: erased mail stayed readable in the data folder

**Partly fixed.**

- **Found by:** a check of the documented limits.
- **Showed:** after `account erase` the text was in a segment, and the subject in a log of the metadata.
- **Cause:** a segment was rewritten only once a fifth of it was garbage, and Pebble reuses its logs.
- **Fix:** after an erasure each side *scours*: it rewrites every segment that has any garbage, starts its logs in new files, and compacts the summaries. A mark on disk has that done again after a crash or a restore. At most one begins in half an hour.
- **Cost:** a pair with daily erasures rewrites segments all the time, within collection's budget. Rewriting only the account's segments was rejected: nothing says where its mail that expired earlier lies.
- **Test:** `TestErasedMailLeavesEveryFile`.
- **Left:** that budget is 28 GiB an hour, or the whole store in a week, so a large store takes longer than the hour. Folder names, scripts and vacation replies stay in the tables until Pebble rewrites those. It has not been tried on a large store.
