# J8: a start whose disk fails can end in a panic, not in its error

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** a sync failed with EIO while Pebble was opening. The log had a stack in place of the error. That start was failing anyway, and the next was sound. In one of about 100 random runs with such errors, the panic came from `Open` itself, and the start took sound metadata for damaged. The same could end a running server, if its disk failed as a backup added the peer's mail to its checkpoint.
- **Cause:** the flush of the replayed log starts a compaction, and the collection of statistics. If Pebble's `Open` then fails, it closes its caches under those.
- **Fix:** while Pebble opens for writing, or writes a recovery's draft, a call that fails never returns to it. It stops the store with its error, as a failed sync does in one that is open. A backup's checkpoint is opened with no such work.
- **Cost:** a start fails at one passing error in its flush, which Pebble used to repeat. It keeps its lock until the process exits, which is at once.
- **Test:** the tests marked `Bug J8` (`store`).
- **Attack:** the first cure made that flush in an `Open` of its own, with no such work. But the second `Open` flushes its empty log too, and panicked in the same way if the failure came then. It has been replaced.
  The second began at the end of a flush that had succeeded, and an error at each call of a start broke it in four ways. The flush of an empty log, as after a failed start, didn't count, so the panic was back.
  A failed sync of the folder panicked in the flush, or on a new disk passed for damage. A flush that kept failing hung the start. And a recovery's draft had no guard. All are fixed, with tests.
  A running server also ended in a panic if it could not start a log. The making and reuse of logs now stay checked after the start (`TestALogThatCannotBeStartedStopsTheStoreWithItsError`). It still panicked if, at that moment, the folder's sync failed, or the last write or sync of the old log. Those stay checked too, and the test has each.
