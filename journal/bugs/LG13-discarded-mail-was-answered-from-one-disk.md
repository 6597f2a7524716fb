# LG13: a linked side answered for discarded mail from one disk

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** a lost disk took the last few held messages with it, and status said OK.
- **Cause:** the 250 waited only for the tombstone. The peer copied the rest later.
- **Fix:** as [LG1](LG1-discarded-mail-was-in-no-stream.md). Its two lines are tied, so that no link can end between them, and leave it in INBOX.
- **Cost:** the answer for discarded mail waits for its body to cross, as for any other. That was not timed.
- **Test:** `TestMailThatAScriptDiscardsIsOnBothDisksWhenItIsAnswered`.
