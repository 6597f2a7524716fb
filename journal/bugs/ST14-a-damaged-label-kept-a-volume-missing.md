# ST14: a damaged label made a volume missing for good, and stopped the start

**Fixed.**

- **Found by:** an independent test of storage, by reading. It was shown in a test of the store, and not on real processes.
- **Showed:** the start said that the volume was missing, though it was mounted with all its mail.
- **Cause:** a label that could not be parsed counted as none.
- **Fix:** a running server goes by the folder that it has locked, and its next stamp replaces the label. A start takes the volume at its recorded path if the metadata vouches for its files, as for [a lost roster](ST11-with-volumes-one-damaged-file-kept-a-side-down.md).
- **Cost:** none.
- **Test:** `TestADamagedLabelIsWrittenAgain`.
- **Left:** a label that is deleted, or whose damage leaves it legible, still needs `twinbox volume accept`. It can't be told from another disk's.
