# OT1: `restore account --alone` and a stand-in double a deleted message

**Fixed.**

- **Found by:** an independent check of the operator's tools, on real processes.
- **Showed:** a lost side had taken a message and deleted it. It was restored on the survivor, and once the stream was read it was twice in INBOX. That breaks D32.
- **Cause:** the lodged original replaced the restored copy, and its deletion then came. `spareDoubles` rescued the original for that restore, and `rescueLastCopies` the dropped copy too.
- **Fix:** once the original has been rescued for a restored copy, that is no longer listed among its doubles.
  To drop doubles after every rescue would have cured this too, but it leaves some stories with no copy.
- **Test:** `TestMailThatIsRestoredBesideAStreamIsThereOnce`. `TestAnyStoryOfRestoresLeavesOneCopy` runs each story with a stream too.
