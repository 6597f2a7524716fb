# GK6: one pair can fill a stand-in's disk past its quota

**Open.** Rank 2. No fix has been tried.

- **You see:** A shared stand-in is full, though each pair has a quota.
- **When:** Somebody with one pair's key sends it huge requests for UIDs.
- **What to do:** Take that pair off its list, and change the key.
- **Found by:** an independent test of the guards that were new in 1.3.0.
- **Cause:** `registrar.Answer` counts against no budget, and reads the whole file for each call. `Raise.Account` has no limit. `merge.WithRaises` is quadratic, and runs before the check of `MaxRaises`.
- **A lead:** limit a petition's size and each name's, and check the count first.
- **Test:** its script in test/known, which is expected to fail.
