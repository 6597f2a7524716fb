# SH2: after a broken catch-up, a merged folder kept a right that only one of the two gave

**Fixed.**

- **Found by:** an independent test of shared folders, on real processes.
- **Showed:** side a poured its private folder into b's, before b's grant there had crossed. The guest then read both folders' mail.
- **Cause:** `narrowRights` revoked only the entries that it knew of.
- **Fix:** it revokes from everybody, which beats any concurrent grant, and grants again what both folders gave.
- **Cost:** a note for each merge. If both sides make the same merge apart, no right remains.
- **Test:** `TestAGrantThatCrossesAMergeAddsNoRight`.
