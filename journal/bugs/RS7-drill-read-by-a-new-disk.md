# RS7: a drill's deletion got in once the reader's disk was replaced

**Fixed.**

- **Found by:** the script of L70, before the stand-in was released.
- **Showed:** b kept a drill's stream as doubtful. Then b's disk was replaced. The new one took the stream unasked, and its deletion with it. Status was OK.
- **Cause:** only the old disk knew the runs that gave the drill away.
- **Fix:** a stream that was written for any other disk of ours is doubtful. It still goes unasked if the pair has heard every line.
- **Test:** `TestADrillsStreamStaysDoubtfulWhenItsReadersDiskIsReplaced`.
