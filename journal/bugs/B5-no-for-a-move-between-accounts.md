# B5: a MOVE to another account was refused after the mail had left

**Fixed.**

- **Found by:** whoever made [the attack on the front ends](../checks/attack-front-ends.md).
- **Showed:** the target account was frozen for a move to another pair, between the two steps of a MOVE. The client got NO, the message was gone from its folder, and it turned up in the target later (D21).
- **Cause:** the second step's error was passed on as if it were a refusal.
- **Fix:** any error after the first step is `ErrUnconfirmed`, which gets BYE and no NO.
- **Cost:** none. That session was ended before too.
- **Test:** `TestAMoveThatHasLeftItsAccountIsNotRefused` (`stories`). Its set-up, `moveHalfWay`, had pinned the bare refusal, and now demands both errors.
- **Attack:** the same mistake was in a change whose wait is cut off: [B9](B9-no-for-a-change-that-was-cut-off.md).
