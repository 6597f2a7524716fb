# OG4: a MOVE to another account passed a legal hold that was unread

**Fixed.** Rank 2. 1.3.0 has it too.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** a lost machine had set a hold, and its stand-in was away. Mail that was moved to another account then was missing from the held account's export.
- **Cause:** [GV5](GV5-an-expunge-passed-the-guard.md)'s fix kept deleted mail for such a hold, but not mail that had left for another account.
- **Fix:** that is kept too while a stream is unread.
- **Test:** `TestMailThatLeavesForAnotherAccountIsKeptWhileAHoldMayLieUnread`.
