# K81: the simulator took a rescued copy's tombstone for a leak

**Fixed.** It was a false alarm of the simulator.

- **Found by:** seed 3001002355, in [a run of fresh seeds](../checks/a-million-seeds.md). It fails at 03097b4c too, as does 3001012240, which the same fix cures.
- **Showed:** "logs or tombstones were not pruned". Side a dropped a double that b had moved. Side b stored the drop, rescued the message, and lost its disk before that copy had crossed.
  Side a then made the same copy, pinned, and kept its tombstone when a client deleted it.
- **Cause:** the server is right to, as the lost disk has that copy and may turn up with it. The check allowed such a tombstone only if the lost disk had not stored the deletion.
- **Fix:** it also allows the pinned tombstone of a rescued copy whose original's deletion was stored, but still in the log, when a disk was lost.
- **Test:** `TestARescueThatALostDiskMadeTooKeepsItsTombstone`.
