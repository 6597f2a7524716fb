# K280: a DELETE on one side took the folder that the other had renamed

**Fixed.**

- **Found by:** a reading of the core, and then shown on real processes.
- **Showed:** apart, a renamed Old to Archive, and b deleted Old. Archive was gone, with its mail.
- **Cause:** a folder's name and its existence merged each by its own stamp, and the mail's tombstones named the folder by its id.
- **Fix:** a DELETE records the name that it removed, and the renames that it knew of, in the folder and in each tombstone. A RENAME to another name that it has missed [keeps the folder and its mail](../one-rule-for-moves.md#a-rename-beside-a-delete). Mail that was expunged stays deleted. It holds once both sides have it.
- **Cost:** the folder gets a new UIDVALIDITY, and has no guests. Those tombstones are 25 to 45 bytes larger. They also keep their messages' facts, until the sides agree, or for as long as they last if the peer's disk is lost first. In the tests' store, on a busy machine, a DELETE of 30,000 messages took 9.6 to 12.7 s, against 9.5 to 10.1 s.
- **Left:** if the renaming side's disk is lost, the mail's bodies come from the deleting side's deleted mail. With none kept, it is named as lost. And it stays deleted if that side had yet to learn that the peer had the folder, as its RENAME then makes a new one.
- **Test:** `TestADeleteSparesAFolderThatTheOtherSideHasRenamed`, `TestARenameOnALostDiskSavesTheFolder`, and `TestTheSameStepsEndInTheSameMailboxes` (`sim`).
