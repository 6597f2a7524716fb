# LO7: a peer on 1.1.0 rescued a backup's mail at its first move

**Fixed.** It came with the fix for RP10.

- **Found by:** an independent test of the log's new lines.
- **Showed:** the message stayed in a folder that it had only passed through, and a guest read it.
- **Cause:** 1.1.0 doesn't know that a line can be outdated, and a rescued copy follows no later one.
- **Fix:** as for [LO9](LO9-a-backups-mail-went-back-a-folder.md). The last state is in the field that 1.1.0 reads.
- **Cost:** the same.
- **Test:** `TestALateDiskBringsMailThatWasLeftOutToItsLastFolder`.
