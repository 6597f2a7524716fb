# L16: a late disk doubled an import's batch

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** home was lost with a batch that had not crossed, the import was run again, and the first disk came back.
- **Cause:** each run gave the same messages new identities.
- **Fix:** the identity follows from the source's folder, UIDVALIDITY, UID and bytes. If that is taken, by a message or a tombstone, the next in a chain is used.
  What is imported after a lost disk is pinned, so that the late disk doesn't undo its deletion.
- **Cost:** a hash and a lookup for each imported message. On a pair that has lost a disk, its tombstone is kept for good.
- **Test:** the tests marked `Bug L16` (`stories`).
- **Attack:** the pin held only for a retry window after the loss, so a later rerun had its deletions undone. It now has no limit, and the test in `merge` runs that late.
