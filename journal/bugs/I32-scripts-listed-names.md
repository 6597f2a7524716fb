# I32: an imported rule missed a folder that had got an odd name

**Fixed.**

- **Found by:** [trying odd sources and accounts](../checks/attack-site.md).
- **Showed:** `fileinto "a/./b"` filed in INBOX after the folder had become `a/_/b`, with exit 0.
- **Cause:** Scripts got only the first step of a folder's renaming.
- **Fix:** A name is first looked up among the source's folders, in UTF-8 or as IMAP lists it.
- **Test:** `TestAnImportedScriptFindsAFolderByTheNameThatItsSourceLists`.
