# LG14: a lost system disk undid account commands that a third machine had

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** a locked account logged in, an old password worked, and a new account was gone. Status said OK.
- **Cause:** a stream was judged by the data folder, and the commands are beside the account file.
- **Fix:** a side takes back the commands in its own earlier streams, at its start and before it drops any. A missing witness counts as a loss for [the guard](../unread-changes.md).
- **Cost:** after a start, a stream that has commands is read as far as its last.
- **Test:** `TestASideTakesBackItsOwnCommandsIfOnlyItsAccountFileIsLost`.
