# EV3: the operator's redirect dropped a second message that only looked the same

**Fixed.** Rank 2. It came with AV1's first fix, and was never released.

- **Found by:** [an independent test of the later fixes](../checks/later-fixes-to-waits-and-forwards-tried.md), on real processes.
- **Showed:** a device sent one alert twice in a day, with no Date or Message-ID, by way of a forward. The second was neither sent on nor kept.
- **Cause:** the operator's redirect counted as made if mail with the same look had had it.
- **Fix:** it is made again, as in 1.3.0. Only users' redirects are made once.
- **Cost:** a ring in the operator's own script multiplies mail, until each path ends at an account that it has passed.
- **Test:** `TestASecondCopyOfForwardedMailPassesNoScriptOfTheOperatorsAndIsKeptForAUser`.
