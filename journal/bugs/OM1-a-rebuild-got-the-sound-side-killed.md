# OM1: in a container of 512 MiB, a rebuild got the sound side killed

**Fixed.**

- **Found by:** a review of 43dbbf6a at scale, in three runs of four.
- **Showed:** the kernel killed the side that had the only copy, seconds after its peer came back with an empty disk.
- **Cause:** Go took its 60% of the limit, and Pebble's cache 40% where 25% was planned, as C's heap kept the free pages between its blocks.
- **Fix:** [one budget](../one-budget-for-memory.md), which measures what lies outside Go.
- **Test:** the tests marked `Bug OM1` check the measure and the shares. The kill itself needs a cgroup and a store of 1.6 GB, and was only tried by hand.
