# C13: Reserved blocks did not hold on Btrfs, and direct writes failed on large sectors

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** a full Btrfs under the witness hung deliveries, and under the data hung the first CREATE. With sectors of 16 KiB every delivery failed with EINVAL.
- **Cause:** Btrfs copies a block that is rewritten, preallocated or not. And F_SETFL takes O_DIRECT whatever alignment the disk needs.
- **Fix:** on Btrfs the witness is made without copy-on-write and at its full length; an existing one is copied to such a file at the start. Spare logs don't count there, so changes are refused once under 1 MiB is free. A disk whose alignment, by statx, is over 4 KiB is written through the page cache. [The experiments](../honest-status.md#btrfs).
- **Cost:** a statx for each body that is read for the peer. On Btrfs a snapshot still makes the next write of the witness need room.
- **Test:** `TestTheWitnessIsRewrittenOnAFullBtrfs`, `TestSpareLogsDoNotCountOnAFullBtrfs` and `TestADiskWithLargeSectorsIsWrittenAndRead`, on real file systems, and `TestMailFlowsOnLargeSectorsWithTheWitnessOnAFullBtrfs` with servers. By hand, with the data on a full Btrfs, CREATE was refused at once and SELECT after 1 s, and both worked again once there was room. The test of sectors at first passed without the fix: it is the device's sectors that count, and not those given to mkfs.
