# X71: costly summaries took more than their eighth of a core

**Fixed**, before any release.

- **Found by:** reading, in [the attack on the search index and the summaries](../checks/attack-search-and-summaries.md).
- **Showed:** on the fake clock, with messages that each take an eighth of a second, the work ran for half of the time.
- **Cause:** a turn is 64 messages, and was charged for one second at most, as the limiter grants no more than its burst at once.
- **Fix:** a turn is charged in full, a burst at a time.
- **Cost:** time spent waiting for the disk counts too, so a stall of a minute within a turn puts the work off for eight.
- **Test:** `TestCostlySummariesKeepToAnEighthOfACore`.
