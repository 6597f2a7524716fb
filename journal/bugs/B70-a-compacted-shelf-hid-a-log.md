# B70: a compacted shelf made a recovery without the manifest pass over a log

**Fixed.**

- **Found by:** reading, in [the attack on shelves](../checks/attack-shelves.md), before they were released. It was then staged in a store, and never seen on a server.
- **Showed:** the recovery lacked all that was only in that log. The outbox and the peer would have had to supply it.
- **Cause:** a log counts as flushed if a table has a later sequence number. A shelf gets its number without passing through the log,
  and a compaction writes that into a table if a reader is open. That can come before the log's flush when shelves arrive out of order, as they do side by side.
- **Fix:** the keys on shelves no longer say how far the tables reach. Every sync writes others.
- **Test:** `TestAShelfThatIsCompactedEarlyHidesNoLogWithoutTheManifest`.
