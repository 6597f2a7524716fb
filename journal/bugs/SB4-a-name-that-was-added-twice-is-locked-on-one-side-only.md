# SB4: a name that both sides added may be locked on one side only

**Fixed.** Rank 2. Found by an independent test of the fixes for accounts and logins.

- **Breaks:** D37, and docs/runbook/long-outage.md: such a name takes no login until an operator has seen whose mail it has.
- **Shows:** apart, a adds ann, and then b adds ann for another person. The first Ann's password is changed on a. The sides meet. Only b's line gets `!added-twice`. On a, the first Ann logs in and reads the other's drafts.
  It showed in about half of the meetings. Status warns that the lines differ.
- **Cause:** `book.choosePassword` (internal/accounts/roster/follow.go) sees two `add`s by their `Began`. The side that follows first locks its line, and `entry.merged` gives it the earlier `Began`.
  The other side then sees only its own `Began`, and has the newer password, so it keeps that.
- **1.1.0** locks neither side.
- **Fix:** the lock is dated as a new password, just after the later of the two, so it crosses as one.
- **Cost:** none.
- **Test:** `TestOnlyTheHashesOfTwoAddsTellOfTwoPeople`.
