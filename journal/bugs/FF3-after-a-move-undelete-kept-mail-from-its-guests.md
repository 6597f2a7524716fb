# FF3: after a move to another pair, `undelete` put a shared folder's mail in a private one

**Fixed.** OY1's fix brought it.

- **Found by:** an independent test of that fix.
- **Showed:** nobody had changed a right, and the mail went to `Staff (recovered)`.
- **Cause:** a move stamps every grant anew, so each looked later than the deletion.
- **Fix:** a grant from before the move's seal was lifted counts as old. The old pair, which knows better, drops the folder's id from each deleted message whose folder has gained a reader.
- **Left:** by reading, a later move that freezes the account and is then given up makes the grants until then count as old too.
  Any change of a reader's rights still counts as a new reader.
- **Test:** `TestAMoveDoesNotChangeWhereDeletedMailReturnsTo`.
