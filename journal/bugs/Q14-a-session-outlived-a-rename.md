# Q14: a session under an account's old name outlived the command that had ended it

**Fixed.**

- **Found by:** repeating [the check of the promises](../checks/after-the-third-fixes.md).
- **Showed:** in run 1022 of the recorder. An account was renamed while the sides were apart, and given a new password as they met. That command said that both sides had followed, but a session on the peer, under the old name and password, was answered for another 0.1 s.
- **Cause:** a line that has gone from the account file counts for half a second more, as the file may be half written. The history overruled that for a removal, and not for a rename.
- **Fix:** it does for a rename too.
- **Cost:** none.
- **Test:** `TestARenameHasEndedTheSessionsWhenItReturns` (`cmd/twinbox`), which shows the cause by a rename alone. Nobody else has attacked this fix.
