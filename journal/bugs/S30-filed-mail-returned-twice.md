# S30: mail that was filed by COPY returned to every folder that it had been in

**Fixed**, before any release had it.

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** two messages were filed twice by COPY and EXPUNGE, and then deleted. Undelete brought back six.
- **Cause:** the bin could not tell a filed copy from one that the user had kept beside its original.
- **Fix:** a record says when its message was made, and when it was marked `\Deleted`. A copy in another folder that was made within a minute before the mark is the same message, and only the last of such a chain returns.
  We go by the mark, as such clients may expunge days later. To return each body once would have lost a folder's copy whenever an account was emptied.
  A chain's records stay until they expire, or a second run would find the original alone.
- **Left:** a user who copies a message, and deletes the original within a minute, has filed it. Over 64 deleted copies of one message are not paired.
- **Test:** `TestMailThatWasFiledByCopyReturnsOnceWhereItWasLast`, `TestCopiesThatWereKeptInTwoFoldersBothReturn`.
