# KN12: a retried message's INTERNALDATE changed when it was moved, undeleted or restored

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** it was shown with the retry's date, and later had that of the first attempt.
- **Cause:** the merge gave the fact the earlier date, and the entry kept its own.
- **Fix:** a fact takes the date of its entry, and keeps it in a merge. One that a client has moved brings its date along.
- **Cost:** none.
- **Test:** `TestARetriedMessageKeepsTheDateThatWasShown`.
- **Left:** if it is deleted before the sides meet, each bin has its own side's date.
