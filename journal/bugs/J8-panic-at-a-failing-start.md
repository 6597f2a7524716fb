# J8: a start whose disk fails can end in a panic, not in its error

**Fixed.**

- **Showed:** a sync failed with EIO while Pebble was opening. The log had a stack in place of the error. That start was failing anyway, and the next was sound. In one of about 100 random runs with such errors, the panic came from `Open` itself, and the start took sound metadata for damaged. The same could end a running server, if its disk failed as a backup added the peer's mail to its checkpoint.
- **Cause:** the flush of the replayed log starts a compaction, and the collection of statistics. If Pebble's `Open` then fails, it closes its caches under those.
- **Fix:** from that flush on, a call that fails never returns to Pebble. It stops the store with its error, as a failed sync does in one that is open. A backup's checkpoint is opened with no such work.
- **Cost:** none.
- **Test:** `TestBugJ8...` (`store`).
- **Attack:** the first cure made that flush in an `Open` of its own, with no such work. But the second `Open` flushes its empty log too, and panicked in the same way if the failure came then. It has been replaced.
