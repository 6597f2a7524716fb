# LF1: an account that both sides have with one password is still locked, if one side's first password was another

**Open.** Rank 2. Found by an independent test of 283b8604.

- **Promise:** D15. docs/runbook/long-outage.md says that it takes two passwords, and that `account passwd` ends it.
- **Shows:** apart, ann is added on a, and her first password is changed there. She is then added on b, as the command advises, with the password that she has now. She can log in to both. The sides meet, and both files get `!added-twice`. Status warns. Only a new `account passwd` lets her in. No mail is lost.
  It also shows if the second `add` had a typing error, and `passwd` has put that right before the meeting.
- **Cause:** `entry.rivals` (internal/accounts/roster/follow.go) compares only `FirstHash`, which `passwd` leaves as it was. This is what is left of SB2.
- **1.1.0** lets her in (`--old`). This is a regression.
- **Idea:** have `passwd` note a digest that is salted as `add`'s is. Lock only if the first digests differ, and the latest ones too.
