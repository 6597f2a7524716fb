# L16: a late disk doubled an import's batch

**Fixed.**

- **Showed:** home was lost with a batch that had not crossed, the import was run again, and the first disk came back.
- **Cause:** each run gave the same messages new identities.
- **Fix:** the identity follows from the source's folder, UIDVALIDITY, UID and bytes. If that is taken, by a message or a tombstone, the next in a chain is used.
  What is imported within a retry window of a lost disk is pinned, so that the late disk doesn't undo its deletion. A rerun that comes later than that has no such guard.
- **Cost:** a hash and a lookup for each imported message.
- **Test:** `TestBugL16...` (`node`).
- **Attack:** read, and its tests repeated; it held.
