# G7: asking for the status just as the link came up could crash the server

**Fixed.**

- **Found by:** a test for another bug.
- **Showed:** once, on a very busy machine, as a nil pointer in `Status` during `TestAPairHasCaughtUpOnlyOnceTheBacklogsBodiesHaveCrossed`. The monitor asks for the status all the time.
- **Cause:** it loaded the last link's error twice, and a new link clears that.
- **Fix:** it loads it once. No other pointer that can be cleared is read in that way.
- **Cost:** none.
- **Test:** `TestTheStatusMayBeAskedForAsALinkClearsTheLastError` (`replica`), which sets and clears the error in a tight loop. Without the fix it crashed in 20 runs of 20.
