# K87: a resumed side kept some tombstones for good

**Fixed.**

- **Found by:** seeds 3300009238, 3300114200, 3300128280 and others, in [the release's seeds](../checks/a-million-seeds.md). Those three fail at 03097b4c too.
- **Showed:** "logs or tombstones were not pruned". One side had once been rebuilt. Later the other got an old or empty disk, was resumed, and deleted mail before its own rebuild had ended. Those tombstones never expired.
- **Cause:** that disk's records of the account are from before the peer's rebuild, so `resupplyDue` holds. A deletion is then marked as one that a lost disk may not have heard of, and is kept in case that disk turns up.
- **Fix:** only sound records, on a disk that was not resumed, mark a deletion so.
- **Cost:** if the peer's lost disk turns up with a move of such a message, the deletion wins.
- **Test:** `TestAResumedDiskKeepsNoTombstoneForARebuildThatIsOver`.
