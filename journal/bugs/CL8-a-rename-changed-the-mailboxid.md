# CL8: while the peer was away, renaming a new folder changed its MAILBOXID

**Fixed.**

- **Found by:** an independent test of IMAP.
- **Showed:** CREATE New, then RENAME New Work, gave another id, against RFC 8474, section 4.
- **Cause:** such a folder is made anew, so that the peer's own "New" is not renamed with it. Clients were shown the inner id.
- **Fix:** the new folder's fact names the first id, which clients are shown, also after a move to another pair.
- **Cost:** a new field, which 1.1.0 drops, so it is [set only once both sides are upgraded](DC2-an-upgrade-leaves-two-mailboxids-for-a-folder.md). If both sides had created "New", and it ends as two folders, one of them gets its own id when they meet.
- **Test:** `TestAFolderThatThePeerHasNotHeardOfKeepsItsIDThroughRenames`.
