# BK1: a restored pair had deleted mail again, from the side whose copy was older

**Fixed.** For copies that are within `keep_tombstones` of each other.

- **Found by:** an independent test of backups.
- **Showed:** the follower couldn't reach side b for a while. After a restore of both, a draft, a folder and a purged message were back.
- **Cause:** each side takes its own last point. The later one had forgotten its deletions, so the earlier handed that mail over as new.
- **Tried:** d71005d0 left the earlier side empty, if the later point had heard all of its changes. That lost mail (FB1) and locks (FB3), and kept a side with volumes from starting (FB2). [It was undone](../choosing-a-point.md#a-whole-server-tried-and-undone).
- **Fix:** [tombstones for a time](../tombstones-for-a-time.md).
- **Test:** `TestTheOlderSidesCopyRevivesNothing`.
