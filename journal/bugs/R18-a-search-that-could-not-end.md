# R18: a side that had restarted served alone beside a peer that it could reach

**Fixed**, and never released.

- **Found by:** `TestASideThatReturnsOnASlowDiskShowsNothingStale`, in 3 of some 900 runs on a loaded machine.
- **Showed:** a stale listing, or a renumbered message. The link came 4 s late, so the side's first lease ran out.
- **Cause:** the fix of [R16](R16-one-bad-path.md) dials again in place of a connection that fails, where the search used to end. But one that fails *after* it was given its stream can't be replaced.
  Here the chosen connection had waited in the starting side's backlog, and its 2 s ran out just as it was chosen. Both sides then held all but one stream until their timeouts.
- **Fix:** any connection that is lost between getting its stream and joining the link ends the search, at either end. The next begins 100 ms later.
- **Test:** the one marked `Bug R18`.
