# B25: a RENAME to "Public" or "Shared" hid other accounts' folders

**Fixed.**

- **Found by:** an independent check of the front ends, by reading.
- **Showed:** `RENAME Old Public` turned the user's `Old/News` into `Public/News`. That hides the public folder for good, and a client may take it for the one that it has cached, as two accounts' folders can have one UIDVALIDITY.
- **Cause:** only the new name was checked, and not those that its children get.
- **Fix:** the rename is refused, as one into another account is, if a child would get a name that is another's. Names that the user has had before stay theirs.
- **Again:** an independent test of the known limits had a CREATE slip between the check and the rename. The rename now takes only the children that were checked (`RenameWith`). One that the other side creates while apart keeps its old name, as each folder has its whole name.
- **Cost:** a RENAME that loses that race gets `NO [INUSE]`.
- **Test:** `TestARenamePutsNoChildInAnothersName` (`test/sieve`), `TestARenameToPublicTakesNoChildThatItHasNotChecked` (`imap`).
