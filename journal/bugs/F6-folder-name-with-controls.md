# F6: an imported folder with a control character in its name could not be opened

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** LIST showed it, and EXAMINE, RENAME and DELETE refused its name.
- **Cause:** the import took any name, and IMAP takes none with such characters.
- **Fix:** they become `_`, with a note. Two names that would then be the same fail the account.
- **Cost:** clients fetch that folder again. One that an earlier release imported stays beside the new one.
- **Test:** `TestAnImportedFolderCanBeOpened` (test/clients).
- **Attack:** the code was read for variants, and none was found.
