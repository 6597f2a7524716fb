# LO3: a script of over 32 KiB overtook a revocation

**Fixed.**

- **Found by:** an independent test of the log's new lines.
- **Showed:** after a cut, the peer had a rule that filed mail in a folder, and not the revocation that came before it.
- **Cause:** a line kept no long script, so it travelled with all scripts as they were by then.
- **Fix:** a line keeps a script of any length, until the account's backlog has 8 MiB of them. To send them late instead would only let a grant overtake a rule's removal.
  Beyond that, no script can be changed while a change of folders or rights waits behind a line that lacks its text.
- **Cost:** up to 8 MiB of log for an account, and that `TRYLATER` until the peer has caught up.
- **Test:** `TestALongScriptDoesNotOvertakeARevocation`, `TestScriptsThatTheLogHasNoRoomForWaitForRightsToCross`.
