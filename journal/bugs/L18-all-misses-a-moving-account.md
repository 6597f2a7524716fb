# L18: `--all` passed over an account that moved meanwhile, and exited with 0

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `Expunged 0 messages`, and the account still had its message.
- **Cause:** each pair was asked in turn for what it owned just then.
- **Fix:** each pair says which accounts it has dealt with. The command compares that with the directory, asks the new pairs for the rest, and names any that it still can't reach. That holds for `mail`, `acl`, `folders`, `quota` and `export`.
- **Cost:** one more read of the directory's places. Against servers of an earlier release, `--all` in a fleet does its work and then fails.
- **Test:** `TestACommandForAllAccountsMissesNoneThatMoves` (test/fleet).
- **Attack:** the code was read for variants, and none was found.
