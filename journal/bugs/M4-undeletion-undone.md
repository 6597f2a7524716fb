# M4: a MOVE on one side undid an undeletion on the other

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** the message was marked again after the partition, and the next CLOSE destroyed it.
- **Cause:** the earlier mover's record of `\Deleted` was dropped, whether it was on or off.
- **Fix:** only a mark stays behind. A side that takes a removal from an earlier mover tells its peer, so that the facts stay equal. Both checkers now demand that outcome.
- **Cost:** none.
- **Test:** `TestAnUndeletionSurvivesAMoveOnTheOtherSide` (`stories`), `facts-deleted-flag.txt` (`merge`), and two tales in `lab/history`. Without the rule, one simulator seed in 10,000 failed.
- **Attack:** nothing was found, by reading and by repeating its tests; see [the check](../checks/attack-clients.md).
