# V1: nothing stopped a build from before the fixes serving a data folder from after them

**Fixed.**

- **Found by:** reading.
- **Showed:** by reading. The fixes added tagged fields, which an earlier build passes over, and drops when it next writes the record. Among them are the gaps and marks that keep a last copy ([O1](O1-source-lost-in-a-rebuild.md), [K2](K2-move-on-an-old-disk.md)).
- **Cause:** the disk format's number was still 4. Only the runbook said not to go back.
- **Fix:** it is 5. A folder of format 4 is served as it is, and labelled anew before its first client.
- **Cost:** to take a side back to 101206c needs an empty disk, as [the runbook](../../docs/runbook/upgrade.md#going-back) says. That build can't serve a newer backup either.
- **Test:** `TestTheFormatBeforeIsServedAndLabelledAnew` (`cmd/twinbox`).
