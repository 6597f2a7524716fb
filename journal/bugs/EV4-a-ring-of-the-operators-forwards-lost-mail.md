# EV4: a ring of the operator's forwards lost mail

**Fixed.** Rank 2. It is what [EV1](EV1-mail-for-two-who-forward-to-each-other-vanished.md)'s fix had left, and was never released.

- **Found by:** [an independent test of the later fixes](../checks/later-fixes-to-waits-and-forwards-tried.md), on real processes.
- **Showed:** EV1's, with those forwards in the operator's script.
- **Cause:** EV1's.
- **Fix:** [EV3](EV3-the-operators-forward-dropped-a-second-alert.md)'s.
- **Test:** `TestASecondCopyOfForwardedMailPassesNoScriptOfTheOperatorsAndIsKeptForAUser`.
