# J8: a start whose disk fails can end in a panic, not in its error

**Open.**

- **Showed:** a sync failed with EIO while Pebble was opening. The log had a stack in place of the error. That start was failing anyway, and the next was sound.
- **Cause:** the flush of the replayed log starts a compaction. If Pebble's `Open` then fails, it closes its caches under that compaction.
- **Fix:** none yet.
- **Cost:** none.
- **Test:** `TestBugJ8...` (`store`), expected to fail.
- **Left:** all of it. No cure was built. Compactions would have to wait until `Open` returns, and Pebble exports no scheduler to wrap but one for tests. One of our own would govern every compaction, which is riskier than this bug.
