# EC7: a delivery with a `+` waited 3.6 s for a database that fails slowly

**Fixed.** Rank 3. CN14's second fix had brought it.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** With a `statement_timeout` of 1.8 s and a locked table.
- **Cause:** It waited for a question and then for the probe, with no bound.
- **Fix:** It waits 2.5 s at most. It then gets 451 if the question has failed and the probe was answered. Otherwise the database's last word stands.
- **Test:** `TestADatabaseThatFailsSlowlyHoldsNoDetailUpForLong`.
