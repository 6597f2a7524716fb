# K87: a resumed side keeps some tombstones for good

**A limit.** It costs a small record for each such deletion, and no client sees it.

- **Found by:** seeds 3300009238, 3300114200, 3300128280 and others, in [the release's seeds](../checks/a-million-seeds.md). Those three fail at 03097b4c too.
- **Showed:** "logs or tombstones were not pruned". One side had once been rebuilt. Later the other got an old or empty disk, was resumed, and deleted mail before its own rebuild had ended. Those tombstones never expired.
- **Cause:** that disk's records of the account are from before the peer's rebuild, so `resupplyDue` holds. A deletion is then marked as one that a lost disk may not have heard of, and is kept in case that disk turns up.
- **Why it stays:** keeping a tombstone is the safe mistake. The judge doesn't excuse it, so such seeds still fail.
- **Test:** none. `twinlab sim --replay 3300009238` shows it.
