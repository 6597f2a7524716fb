# SB2: an account that both sides added with one password loses that password

**Fixed.** Rank 2. Found by an independent test of the fixes for accounts and logins.

- **Breaks:** D62 and D15. docs/runbook/long-outage.md says that it takes two passwords.
- **Shows:** both sides run 1.1.0, and b is stopped for its upgrade. `account add` on a says "run this command there too", and the operator does, with the same password. Side b starts with the new release.
  Both files now have `!added-twice` in place of the hash, so the user is shut out on both sides. Status warns. Nothing undoes it but a new password.
  With the new release on both sides: apart, run the same `add` on each, and then the same `passwd` on each, as that command advises. The meeting locks the account.
- **Cause:** `book.choosePassword` (internal/accounts/roster/follow.go) takes two hashes for two passwords. Only the new `account add` salts alike. 1.1.0's `add` and every `passwd` salt at random, and `onlyAdded` stays true after `passwd`.
- **1.1.0** lets the user in, in both cases.
- **Fix:** `add` notes a digest of its hash in the history, and only two such notes that differ lock a name.
- **Cost:** two people share a mailbox as before if 1.1.0 ran either `add`, or if both began with one password.
- **Test:** `TestOnlyTheHashesOfTwoAddsTellOfTwoPeople`.
