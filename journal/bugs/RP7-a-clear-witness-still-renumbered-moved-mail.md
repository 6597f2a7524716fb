# RP7: a disk that died while its clients moved mail cost that mail its UIDs

**Fixed.**

- **Found by:** an independent test of replication.
- **Showed:** status said "keeps every UID", and 50 to 350 of 400 messages got new ones at the rebuild.
- **Cause:** each rebuild withdrew the UIDs for all of the peer's moves that were still in the log, though that is meant for those which a backup hands over.
- **Fix:** those get a line of their own (`noteLateMove`), and only such lines count. After a harmful loss, the jump still withdraws for every move.
- **Test:** `TestAHarmlessLossTakesNoUIDFromMailThatWasBeingMoved`.
