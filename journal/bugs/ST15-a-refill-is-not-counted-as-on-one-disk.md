# ST15: status doesn't count a lost volume's mail as on one disk while it is refilled

**Fixed.** No release has it.

- **Found by:** [ST2](ST2-a-lost-volume-counted-as-safe.md)'s script on real processes, which held before volumes could die.
- **Showed:** 75 s into a refill, 26 MiB of 43 were on the peer only. Both rows of the table said "no mail", `bodies_awaited` was 0, and status was a warning. The pair was rightly not safe.
- **Cause:** the script holds just before 58e36302, and fails on it. Since then such mail is counted in `RefillBytes`, and no longer as damaged. Neither the table nor the clock of 60 s looks at that.
- **Fix:** both rows name those bytes, the peer's disk "would lose mail", and status is critical after 60 s, as [monitoring.md](../../docs/monitoring.md) promises.
  While the sides are linked, `bodies_awaited` counts that mail and `damaged_for_seconds` its time, so `TwinboxMailOnOneDisk` fires for it as for damaged mail.
- **Left:** the sound side's `backlog` doesn't count it, as that side isn't told: see ST2.
- **Test:** `TestALostVolumesMailCountsAsOnOneDiskUntilItIsRefilled`, `TestADeadVolumesMailIsAwaitedUntilItIsRefilled`. ST2's own test removes the segments of a side without volumes, and so still passes.
