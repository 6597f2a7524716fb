# KC6: a folder's MAILBOXID changed under one UIDVALIDITY

**Fixed.** It came with CL8's fix.

- **Found by:** an independent test of the core.
- **Showed:** apart, one side created New and renamed it Work, and the other created Work or New. After the meeting one side's Work had another id, and the same UIDVALIDITY.
- **Cause:** the id that clients see follows from several folders' facts, and a merge can change it.
- **Fix:** a side that sees it change gives up the name's UIDVALIDITY, as when two folders have shown one value. That is a fact, so a leader whose own id stays hears of it too.
- **Cost:** clients fetch that new folder again.
- **Test:** `TestAFolderWhoseIDChangesInAMergeGetsANewValidity`.
- **Left:** while the sides are apart, a client that crosses between them can still see both ids.
