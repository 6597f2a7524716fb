# LO9: a backup's mail returned to a folder that it had left

**Fixed.** It came with the fix for RP10.

- **Found by:** an independent test of the log's new lines.
- **Showed:** after a restore, a message that had been moved was in INBOX, which was shared by then.
- **Cause:** the peer had heard its lines as an omission. The creation now brought it as it was delivered, and the move passed for one that had been here.
- **Fix:** a late disk sends a message's last state beside that of the line. The peer takes the last if it has passed that line.
- **Cost:** a late disk's outdated lines are twice as long.
- **Test:** `TestALateDiskBringsMailThatWasLeftOutToItsLastFolder`.
