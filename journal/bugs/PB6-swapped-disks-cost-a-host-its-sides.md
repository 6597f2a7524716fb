# PB6: two disks that swap their mount points cost a host its sides

**Open.** Rank 3. No fix has been tried.

- **You see:** `host list` says that a side's folder "is gone", and the side is replaced.
- **When:** Two of the host's disks have swapped their mount points.
- **What to do:** Swap them back, and mount by UUID.
- **Found by:** an independent test of other projects' bug reports against this one.
- **Cause:** `labelVolume` (ops/agent) writes only the host's name, so `checkMounted` can't tell its disks apart.
- **A lead:** give each volume an id, and follow it or say "swapped".
- **Test:** its script in test/known, which is expected to fail.
