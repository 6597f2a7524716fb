# S54: small accounts waited for the largest snapshots

**Fixed.**

- **Found by:** [the attack on snapshots](../checks/attack-snapshots.md), before they were released.
- **Showed:** with accounts of 1,000,000 and 450,000 messages on four busy cores, the new side's p99 was 26 s for a delivery and 40 s for an open.
- **Cause:** a huge snapshot joined the convoy that was gathering, whose members were all locked while it was installed. And room is given in order, so all queued behind the second large account that wanted some.
- **Fix:** a snapshot that would fill a convoy goes alone, and large ones queue apart.
- **Test:** `TestASmallSnapshotPassesALargeOneThatWaitsForRoom`, for the room. Only the benchmark shows the convoy's part.
