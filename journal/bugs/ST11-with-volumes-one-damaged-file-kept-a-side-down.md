# ST11: with volumes, a lost log or `volumes.json` kept a side down

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** each start said that the data folder was older than its volume. Without volumes the side healed.
- **Cause:** a side that makes no changes of its own writes few frames, so its outbox can't show that the log's end is gone. It passed for an old disk, which is refused beside volumes. So was a data folder with no roster.
- **Fix:** metadata that is behind its witness counts as damaged if the stamps and the outbox are up to date. A recovery collects nothing, and has all of the side's own changes.
  A lost roster is written again if the metadata is as far as the witness, every volume has this side's label, and the index names just the files that those have. The labels alone would not do: they can't show a volume that was retiring, or an older copy.
- **Cost:** a side with no changes of its own, whose data folder and volumes are rolled back together within one run, is now called damaged, and heals, where it was refused.
- **Tests:** `TestALostLogBesideVolumesIsDamageAndNotAnOlderDisk`, `TestALostRosterIsWrittenAgain`, `TestALostRosterHidesNoOtherFault`.
