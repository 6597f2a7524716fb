# BK13: `restore account` ignored mail that only a dead side's copy had

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** the link went silent, and b took a message, was copied, and died within its lease. Five minutes later the command restored nothing, and exited with 0.
- **Cause:** an old point was passed over if its side had been linked, which it is while it holds mail that its peer lacks. So was any point, if the later one's side was linked.
- **Fix:** the account is [compared in both points](../choosing-a-point.md). `InStep` has left the header.
- **Cost:** the command always reads both sides' recent changes.
- **Test:** `TestAnAccountGetsTheMailThatALinkedSideHadNotPassedOn`.
