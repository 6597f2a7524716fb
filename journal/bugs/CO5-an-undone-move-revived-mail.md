# CO5: a move that ended where it began brought back mail that was deleted by way of Trash

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** apart, one side moved a message to Junk and back, and the other to Trash, where it was expunged. It came back in INBOX.
- **Cause:** any unseen move counted that didn't end in the tombstone's folder.
- **Fix:** a message notes when its unconfirmed moves have ended where they began. It is not rescued from a deletion that knew of it there, and of none of those moves. To compare only folders would lose mail that a user has taken out of Junk.
- **Cost:** some bytes in the record of a moved message.
- **Test:** `TestMovesThatEndWhereTheyBeganRescueNothing`. Both judges no longer demand that rescue.
