# L45: PostgreSQL's second host was never tried while the first was silent

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Cause:** Without `connect_timeout`, pgx gives the first host the whole deadline.
- **Fix:** Each host gets an equal part of the time that is left, and at most 2 s. A fixed 1 s would also have failed listings over a slow link.
- **Test:** `TestPostgreSQLsSecondHostServesWhileTheFirstIsSilent` in test/accounts.
