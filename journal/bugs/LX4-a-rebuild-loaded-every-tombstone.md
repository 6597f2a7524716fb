# LX4: the end of a rebuild loaded every tombstone of an account in one step

**Partly fixed.**

- **You see:** A side passes its limit on memory at the end of a rebuild or a catch-up, and one account's mail waits for seconds.
- **When:** That account has deleted about a million messages within `keep_tombstones`, and the side has 512 MiB.
- **What to do:** Give both sides more memory until the pair is safe.
- **Found by:** an independent test at the limits, on real processes with 512 MiB.
- **Showed:** with 600,000 tombstones the sound side took 881 MiB in its peer's rebuild, and the new one 848. A delivery to that account waited 8.8 s.
- **Cause:** `Ledger.Trim` looks at each tombstone of the lines that it drops, and a step keeps every record that it has read.
- **Fix:** it lets go of those that it has not changed. The same rebuild takes 408 and 402 MiB, and the delivery waits 2.6 s (one run each, on busy cores).
- **Left:** it is still one step, which writes a reminder for each tombstone. So memory and the wait still grow with their number. The figure of a million is by extrapolation.
- **Test:** `TestTrimmingALongLogKeepsNoTombstoneInMemory`. `TestALongLogIsTrimmedInSlices` is expected to fail.
