# OP6: an erasure held the whole account in memory, on both sides

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** servers that held 480,000 messages in 200 MiB went past 640 MiB when the account was erased.
- **Cause:** one step loaded every record, and had a deletion for each key in one batch.
- **Fix:** the step reads a page at a time, deletes the records by range, and lists the bodies' references on disk. See [the design](../erasing-in-bounded-memory.md). A move's source is emptied in the same way.
- **Cost:** 49 more bytes are written for each message. The account is locked until the list is worked off.
- **Tests:** `TestAWipeKeepsNothingInMemoryForEachMessage`, `TestACrashInALargeWipeLeavesAllOrNothing`.
- **Left:** the batch still has a small key for each body that is lacking or lost, and each repeated delivery.
