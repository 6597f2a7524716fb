# X6: a second alias of one account passed for a retry, so its script never ran

**Fixed, but for [a limit](../../docs/limits.md#6-folders-moves-and-names).**

- **Found by:** the review of 101206c.
- **Showed:** one message to `old@` and `sales@` got two 250s, and was filed only as the first asked.
- **Cause:** a delivery's identity has the account but not the address, and a known identity meant a retry.
- **Fix:** the identity stays, so an account without a script still gets one copy. A filing's memo says for which aliases the scripts have run. A further alias runs them, and makes only the copies and posts that are missing ([K5](K5-copies-by-rank.md)).
- **Cost:** a memo for each delivery to an alias. A retry to an alias runs the scripts again if its memo lost to the peer's after a partition; it doubles nothing. To `duplicate`, the second alias is a duplicate.
- **Test:** the tests marked `Bug X6` (test/sieve) and `TestEachAliasRunsTheScriptOnceAndNoFolderGetsItTwice` (`stories`).
- **Attack:** a retry to an alias whose first attempt had met no script was filed and forwarded anew, on a linked pair. That attempt now leaves a memo too. Retries of mail that 101206c had filtered were known, during and after a rolling upgrade.
  Mail that the old pair forwarded at the end of a move lost its alias, so the bug was still there. The call now carries it.
- **Left:** 101206c left no such memo. If it filed an alias's mail in one folder other than INBOX, a client moves it, and the MTA's retry comes after the upgrade, that folder gets it again.
  Only a new mark on every message would tell that from a second alias. `TestARetryToAnAliasFromDiskFormat4...` asserts that it happens, and only once.
