# MF3: deleting a spare takes the mail that the other side moved beside it

**Fixed.** Found by an independent test of the fixes to merges.

- **Promise:** D1 and D13. Mail is lost.
- **Shows:** a lost disk leaves a moved message in both accounts. Within half a retry window the sides are apart. A user expunges the spare on a, and another repeats the move on b. After the meeting it is in no folder.
- **Cause:** `earlierCopy`, in internal/core/merge/handoff.go, lets a copy that is still in its folder stand for the second move.
- **1.1.0:** yes.
- **Fix:** a move [passes over](../crossed-moves.md#a-spare-from-before-a-rebuild) a live copy that is older than its account's last rebuild, and takes the next identity of a chain. The moving side must have 1.3.0.
- **Test:** `TestASpareFromBeforeARebuildStandsForNoMove`, and the simulator's `spareAfterRebuild`.
