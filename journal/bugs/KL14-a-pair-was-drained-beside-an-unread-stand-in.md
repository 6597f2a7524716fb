# KL14: a pair was drained and removed beside an unread stand-in

**Fixed.**

- **Found by:** a review of the design, shown on real processes.
- **Showed:** `pair drain` and `pair remove` exited with 0, and a confirmed message never reached its user.
- **Cause:** moves and removals never asked about stand-ins.
- **Fix:** a move waits, and gives [the guard](../unread-changes.md)'s reason. A side objects to its pair's removal.
- **Test:** `TestWhatCannotBeTakenBackAsksTheGuard` fails without the last two checks. The waiting move itself was shown only on real processes.
