# AC10: a new machine took a `lock` out of its own file

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** An account had been locked and unlocked by commands, and later got the field `lock` in both files. A replaced machine rewrote its line without it.
- **Cause:** Every old command is news to a new machine, and each was played over the line.
- **Fix:** `book.asEditedSince` takes the value in the peer's present line in place of a command that lets somebody in. A new machine also leaves alone whatever both lines agree on.
  To take the peer's line always would let an old file there undo a lock.
- **Cost:** None.
- **Test:** `TestOldCommandsUndoNoLaterEditOnANewMachine`.
