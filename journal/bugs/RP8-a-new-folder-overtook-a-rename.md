# RP8: a cut in a catch-up poured a new folder into the old one of its name

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** after `RENAME Work Trash/Work` and `CREATE Work`, a LIST on the half-informed peer merged the two.
- **Cause:** a delivery's line brought the folder that its message was moved to later, ahead of the rename.
- **Fix:** [a line crosses as it was](../lines-as-they-were.md).
- **Cost:** longer lines in the log.
- **Test:** `TestANewFolderDoesNotOvertakeTheRenameThatFreedItsName`.
