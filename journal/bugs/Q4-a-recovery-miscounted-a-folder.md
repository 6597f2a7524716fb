# Q4: after damage to one side's metadata, sound folders got a new UIDVALIDITY

**Fixed.**

- **Found by:** whoever ran [the check of the promises](../checks/after-the-first-fixes.md).
- **Showed:** `twinlab chaos --faults all --flood 200 --duration 3m --seed 517` broke `validity` and `renumbering`. One bit of a's table was flipped, and a was rebuilt. Both sides then logged that three folders' views differed, and repaired them. No mail was lost.
- **Cause:** damage can take a folder's record and spare those of its mail. `Recount` set to zero only the counts of folders with a name, so it counted that mail again each time. The count outlived the rebuild, and the next audit took the folder for broken.
  That run's disk was gone, so this cause was found by reading. The test in `test/stories` then showed the same log lines and the same change.
- **Fix:** `Recount` starts from zero for the nameless folders too.
- **Cost:** none.
- **Test:** the tests marked `Bug Q4` (`ledger`, `stories`). The fix has had no second reader.
