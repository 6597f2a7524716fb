# RD3: a DELETE took the mail of a folder that a late stream renamed

**Fixed.** Rank 2. It is what K280's fix had left.

- **Found by:** [an independent check of clients' records](../checks/record-of-dense-catch-ups.md), on real processes.
- **Showed:** the lost side had renamed Work. It was deleted before the stream was read, and came back under its new name, empty.
- **Cause:** the facts that could bring its mail back were dropped once the deletion was agreed. It has one root with the other RD pages: [an agreement with the new disk was taken for one with the lost disk](../agreed-with-the-wrong-disk.md).
- **Fix:** while a stream is unread both sides keep them, for as long as the tombstones.
- **Test:** `TestALateStreamsRenameSavesTheMailOfAFolderThatHasBeenDeletedSince`.
