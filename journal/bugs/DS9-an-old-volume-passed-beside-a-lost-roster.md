# DS9: With a lost `volumes.json`, an old copy of a volume passed as safe

**Fixed.**

- **Found by:** an independent test of the fixes of disks. ST11's fix had caused it.
- **Showed:** the side started with status OK, and five messages went with its peer's disk.
- **Cause:** only the segments' lengths were compared, and zeros go ahead of a segment's mail.
- **Fix:** the last record that the index names in each segment must be there.
- **Cost:** one small read for each segment, at a start without the roster.
- **Test:** `TestALostRosterHidesNoOtherFault`.
