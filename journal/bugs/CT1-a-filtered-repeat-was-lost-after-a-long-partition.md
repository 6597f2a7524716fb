# CT1: a repeat that a script had filed was lost after a long partition

**Fixed.** It came with an attempt to fix KN11, KN14 and KN15, and was in no release.

- **Found by:** an independent reading of the tests that had changed since 1.1.0.
- **Showed:** apart, side a took mail for `user+Work@`, and the user deleted it. Over a retry window later, a script on b filed the same bytes, which were new mail by then.
  When the sides met, no copy was left. Real servers with a window of 2 s showed it, and 1.1.0 kept one. On the merge rules, so it was for `fileinto` a folder that b had made again.
- **Cause:** that attempt gave both copies one identity, and facts with one identity merge whatever their dates. The test that forbids this ran only with the identities that were used beside 1.1.0.
- **Fix:** both new ways to name a copy [are undone](../one-delivery-one-identity.md#a-scripts-copies). The simulator's `fileTwice` and its judge of doubles had been changed to suit them, and are as in 1.1.0 again.
- **Cost:** KN11, KN14 and KN15 are open, and what was left of [X6](X6-second-alias.md) is back.
- **Test:** `TestARepeatIsNoDouble`. Its four cases with no link failed under those identities.
- **Not cured by it:** sides that file both deliveries alike, as with no script, give them one identity, and lose the repeat in the same way. So does 1.1.0.
