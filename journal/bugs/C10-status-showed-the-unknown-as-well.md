# C10: The console and status showed what they did not know as well

**Fixed.**

- **Found by:** the review of 50b7ed17.
- **Showed:** "identical" for a folder whose sides each had hundreds of messages that the other lacked. 0 messages on one disk for a pair that was down. "lag none" beside a peer 69 s behind. "only on b" on mail that both had. A hung server "serving" for 15 s. 99% done with 52,369 of 71,200 messages on one disk. "serving" on full disks. A token with curly quotes made a healthy server look dead.
- **Cause:** each figure measured something narrower than its label: UIDs but not unnumbered mail or bodies, mail that a side had heard of, changes that had crossed, the newest 40 messages, bytes sent. A side that gave no answer was all zeros.
- **Fix:** [each now measures what it says, or says that it is unknown](../honest-status.md).
- **Cost:** under load a folder reads "may differ" whenever a change to its account is in flight.
- **Test:** `TestTheConsoleComparesSidesThatAreApart`, `TestDisksThatFillUp`, `TestTheConsoleTellsAHungServerFromABadToken`, `TestAHungPairDoesNotShowTheLastOnesFigures`, `TestSixHundredPairs`, `TestProgressCountsTheMessagesThatAreStillOnOneDisk`.
