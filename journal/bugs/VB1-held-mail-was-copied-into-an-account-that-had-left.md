# VB1: a move back waited for good, as the pair "still holds a copy" with no messages

**Fixed.** Rank 3.

- **Found by:** [the check of holds and moves in a fleet](../checks/release-1.2.md). It needs no fault, though it was seen after an old disk.
- **Showed:** an account under a legal hold left a pair just after a deletion. That pair kept the one deleted message, and a move back asked for `--discard`.
- **Cause:** each side copies its peer's held mail. It had read the record before the account was emptied, and stored it after.
- **Fix:** `copyHeld` stores nothing in an account that has left, as the other copies between the sides don't. The move has compared the bins by then.
- **Cost:** none.
- **Test:** `TestAnAccountThatHasLeftKeepsNoHeldMailThatWasCrossing`.
