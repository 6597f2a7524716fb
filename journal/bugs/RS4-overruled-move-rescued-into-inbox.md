# RS4: a message that the surviving side had filed came back in INBOX

**Fixed.**

- **Found by:** the simulator, at seed 81, once it played moves that cross before a loss.
- **Showed:** while apart, b moves a message to Sent. Side a moves it to Junk, deletes it, and loses its disk. The message was rescued, but into INBOX.
- **Cause:** the first entry overrules b's move, and only b's log then said where that had gone. The rebuild trims the log, and may come before the stream is read.
- **Fix:** the message's record notes the folder when a lodged move overrules ours.
- **Test:** `TestAMoveThatALostDiskOverruledKeepsItsFolderAfterTheRebuild`, and a mutation.
