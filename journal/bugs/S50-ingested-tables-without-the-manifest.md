# S50: a recovery without the manifest undid a snapshot

**Fixed.**

- **Found by:** [the attack on snapshots](../checks/attack-snapshots.md), before they were released.
- **Showed:** an account's old head and deleted keys came back, and an earlier deletion of a range erased the snapshot's entries.
- **Cause:** a table that Pebble ingests has its sequence number only in the manifest. Read by itself, it is older than everything.
- **Fix:** each such table has a sequence number among its properties, and the log's note of it is replayed in its turn.
- **A second attack:** 45 of 300 random histories still differed. Pebble writes no note if the tables overlap no memtable, so a flushed log was replayed over them.
  One key is now deleted both in the log and in the tables. That left 3 of 300, as Pebble also writes none behind four memtables, so it is flushed first if it has three. Then 0 of 600.
- **Cost:** one tiny table for each ingest, and a flush even on a server that writes nothing else.
- **Since then:** [shelves](../shelves.md) have replaced that fix, and its cost. Their keys are new, so they need no sequence number.
- **Test:** `TestLargeCommitsKeepTheirOrderWithoutTheManifest`.
