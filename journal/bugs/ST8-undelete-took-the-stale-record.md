# ST8: `undelete` took the returning side's stale record

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** mail came back without its flags, and `--deleted-since` took all that was deleted in an outage.
- **Cause:** a side that catches up gets only the tombstone, and binned its own old copy with the time of that moment.
- **Fix:** the tombstone carries the deletion's time, flags and mark, and the bin goes by its folder. A record that has those beats one that hasn't.
- **Cost:** about 30 bytes and the flags, in each tombstone.
- **Test:** `TestASideThatWasAwayKeepsAMessageAsItWasDeleted`.
- **Left:** a deletion by 1.1.0 carries none of that.
