# ST15: status doesn't count a lost volume's mail as on one disk while it is refilled

**Open.**

- **You see:** Status says "no mail" is on one disk, and only warns, while a side fetches a lost volume's mail.
- **When:** A volume is dead, or an empty one was accepted in its place.
- **What to do:** Go by that warning, `refill_bytes` and `caught_up`. Keep the peer's disks until the pair is safe.
- **Found by:** [ST2](ST2-a-lost-volume-counted-as-safe.md)'s script on real processes, which held before volumes could die.
- **Showed:** 75 s into a refill, 26 MiB of 43 were on the peer only. Both rows of the table said "no mail", `bodies_awaited` was 0, and status was a warning. The pair was rightly not safe.
- **Cause:** the script holds just before 58e36302, and fails on it. Since then such mail is counted in `RefillBytes`, and no longer as damaged. Neither the table nor the clock of 60 s looks at that.
- **A lead:** the warning seems to be meant, so that a volume that heals pages nobody. Then [monitoring.md](../../docs/monitoring.md) must name that exception to "on one disk for 60 s, linked or not". The rows are wrong either way.
- **Test:** `TestALostVolumesMailCountsAsOnOneDiskUntilItIsRefilled`, which is expected to fail. ST2's own test removes the segments of a side without volumes, and so still passes.
