# J8: a start whose disk fails can end in a panic, not in its error

**Fixed.**

- **Showed:** a sync failed with EIO while Pebble was opening. The log had a stack in place of the error. That start was failing anyway, and the next was sound. In one of about 100 random runs with such errors, the panic came from `Open` itself, and the start took sound metadata for damaged. The same could end a running server, if its disk failed as a backup added the peer's mail to its checkpoint.
- **Cause:** the flush of the replayed log starts a compaction, and the collection of statistics. If Pebble's `Open` then fails, it closes its caches under those.
- **Fix:** a first `Open`, with neither, makes that flush. The second has nothing to flush, and so starts nothing until it has succeeded. A backup's checkpoint is opened with neither too.
- **Cost:** each start opens the metadata once more.
- **Test:** `TestBugJ8...` (`store`).
