# KN5: a fleet bounced a new account while its database listed nobody

**Fixed.**

- **Found by:** a check of the known issues.
- **Showed:** `550 5.1.1` three listings later, and status said OK.
- **Cause:** only `account follow` knew that the listing had failed.
- **Fix:** it tells the directory. Unknown names are then deferred, and status warns. See [what the directory knows](../what-the-directory-knows.md).
- **Cost:** a read of the pairs' keys with each listing.
- **Test:** `TestAFleetKnowsWhenItsCopyOfADatabaseIsOutOfDate`.
