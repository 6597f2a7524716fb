# BH1: `keep_removed` erases a held account's mail on a pair that doesn't own it

**Fixed.**

- **Found by:** an independent test of legal holds.
- **Promise:** D52: under a hold no mail is erased. legal-hold.md: "`keep_removed` passes the account by."
- **Showed:** `--assume` has left the account's older mail on p2. The account is put under a hold, and is later removed. Its owner, p1, keeps its copy. p2 erases the only copy of the older mail when `keep_removed` has passed. Status is OK. `--discard` refuses to drop this same copy.
- **Cause:** `directory.Remove` gives each pair in `LeftOn` a removal of its own. `removal.Keeper.tend` there asks only that pair's copy for a hold (`awaitsRelease`), and the hold is on the owner's.
- **In 1.1.0:** yes.
- **Fix:** a leftover falls due only once the owner's record says erased.
- **Cost:** with etcd's roles a pair can't read that record, so its copy stays until `account erase`. Its log says so.
- **Test:** `TestAnotherPairsCopyFallsDueOnlyAfterTheOwners`.
