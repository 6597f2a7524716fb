# OP4: a second `undelete` doubled mail from Trash

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** a message returned to Trash, and with a longer `--deleted-since` to INBOX as well.
- **Cause:** only the Trash copy gave way to the other, and the first run dropped its record.
- **Fix:** an original and its Trash copy are paired as filed mail is. Either stands for both, and both records stay until they expire.
- **Cost:** none.
- **Test:** `TestMailThatWasCopiedToTrashReturnsOnceWhicheverRecordIsTakenFirst`.
