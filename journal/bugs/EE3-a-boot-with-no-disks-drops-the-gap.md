# EE3: a boot with no disk mounted dropped the gap that kept a volume's bodies

**Fixed.** Rank 2. It was the rest of EB1.

- **Found by:** an independent test of the last fixes.
- **Showed:** between two new data folders, the machine booted once with no disk mounted. Status then said OK, and collection took 20 bodies that only the first disk named.
- **Cause:** that start saw no volume with mail, so it had no gap, and cleared the witness's `KeepsBodies`.
- **Fix:** a start that finds no mail on any volume leaves that mark as it is.
- **Tried:** keeping it only in an empty folder. The script held, but the story still lost its mail.
- **Test:** `TestAVolumeKeepsTheMailOfADataFolderThatWasReplaced`.
