# RG1: a small jump misses the UIDs of an imported folder that was renamed

**Fixed.** It was never released.

- **Found by:** [a reading of small jumps](../checks/attack-small-jumps.md), and then on real processes beside a stand-in.
- **Showed:** X was imported, and had no mail of its own. Apart, b showed new mail there up to UID 66,563, and a renamed X to Y. b's disk was lost. Once Y was renamed back, X had its old UIDVALIDITY and a UIDNEXT of 65,542.
- **Cause:** a folder's own UIDs begin 65,536 above its import's, and both its limit and the jump count from there. That fact belongs to the name. So a counted from UID 3, and a registrar's small jump is just as long as that margin.
- **Fix:** for a folder that has been renamed, both count from the import of any name that it has had.
- **Test:** `TestAJumpClearsTheImportOfAFolderThatWasRenamed`, with a declaration and without.
