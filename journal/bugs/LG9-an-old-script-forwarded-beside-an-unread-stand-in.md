# LG9: scripts that had been switched off forwarded and rejected mail while a stand-in was read

**Fixed.**

- **Found by:** an independent reading of what a lone pair does after a lost disk, shown on real processes.
- **Showed:** one message went to the old address and was kept nowhere, and another got 550.
- **Cause:** a delivery was sure of its scripts once the linked peer had no news.
- **Fix:** mail that a script would forward, reject or discard gets 451 until [the guard](../unread-changes.md) allows a bounce. To keep a copy, as a lone side does, was tried first: that still sends private mail to the old address.
- **Cost:** such mail waits for up to a day if the stand-in stays away after a loss.
- **Test:** `TestAScriptThatMayHaveBeenSwitchedOffDefersMailUntilTheStandInIsRead`.
