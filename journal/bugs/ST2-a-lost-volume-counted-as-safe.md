# ST2: a lost volume's mail counted as safe

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** with 359 of 600 messages on one disk, both sides were caught up, and status never turned critical.
- **Cause:** "safe" came from the link and its queue alone.
- **Fix:** a side with damaged bodies, unchecked files or a missing volume is not safe, and status then says so for both sides. Damaged bodies count as awaited, and are critical after 60 s.
- **Cost:** none.
- **Test:** `TestDamagedMailCountsAsOnOneDiskUntilItIsFetched`.
- **Left:** the sound side's own metrics don't show it.
