# LX4: the end of a rebuild loaded every tombstone of an account in one step

**Fixed.**

- **Found by:** an independent test at the limits, on real processes with 512 MiB.
- **Showed:** with 600,000 tombstones the sound side took 881 MiB in its peer's rebuild, and the new one 848. A delivery to that account waited 8.8 s.
- **Cause:** `Ledger.Trim` kept each tombstone of the lines that it drops, and wrote a reminder for each.
- **Fix:** it keeps none, and writes one reminder for a long stretch. When that is due, it goes through the account in slices (ledger/sweep.go). The same rebuild takes 288 and 267 MiB, and the delivery waits 2.2 s (one run, on busy cores). See [the decision](../a-rebuild-in-slices.md).
- **Left:** that step still reads the log and each tombstone once, so the wait grows with their number. It also rewrites those of a folder's DELETE.
- **Test:** `TestTrimmingALongLogKeepsNoTombstoneInMemory`, `TestALongLogIsTrimmedInSlices`.
