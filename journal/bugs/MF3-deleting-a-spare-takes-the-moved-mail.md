# MF3: deleting a spare takes the mail that the other side moved beside it

**Open.** Rank 2. Found by an independent test of the fixes to merges. There was no time to try a fix.

- **Promise:** D1 and D13. Mail is lost.
- **Shows:** a lost disk leaves a moved message in both accounts. Within half a retry window the sides are apart. A user expunges the spare on a, and another repeats the move on b. After the meeting it is in no folder.
- **Cause:** `earlierCopy`, in internal/core/merge/handoff.go, lets a copy that is still in its folder stand for the second move.
- **1.1.0:** yes.
- **Idea:** give the move a new identity if that copy is older than the last rebuild. The two stamps are of different accounts, and the same move on both sides must still make one message.
