# X6: a second alias of one account passed for a retry, so its script never ran

**Fixed.**

- **Showed:** one message to `old@` and `sales@` got two 250s, and was filed only as the first asked.
- **Cause:** a delivery's identity has the account but not the address, and a known identity meant a retry.
- **Fix:** the identity stays, so an account without a script still gets one copy. A filing's memo says for which aliases the scripts have run. A further alias runs them, and makes only the copies and posts that are missing ([K5](K5-copies-by-rank.md)).
- **Cost:** a memo for each filtered delivery to an alias. A retry to an alias runs the scripts again if the first attempt ran none, or its memo lost to the peer's after a partition; it doubles nothing. To `duplicate`, the second alias is a duplicate.
- **Test:** `TestBugX6...` (test/sieve) and `TestEachAliasRunsTheScriptOnceAndNoFolderGetsItTwice` (`node`).
