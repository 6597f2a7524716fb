# EV1: mail for two users who forward to each other ended in no mailbox

**Fixed.** Rank 1. It came with AV1's fix, and was never released.

- **Found by:** [an independent test of the later fixes](../checks/later-fixes-to-waits-and-forwards-tried.md), on real processes.
- **Showed:** an account forwarded to two users, who forward to each other. Each hop got 250, and nobody had the message.
- **Cause:** each user forwarded the first copy, and dropped the other's as forwarded already.
- **Fix:** a user keeps such a copy.
- **Test:** `TestASecondCopyOfForwardedMailPassesNoScriptOfTheOperatorsAndIsKeptForAUser`.
