# RP1: with the peer down, a RENAME during a large COPY left the copies in two folders

**Fixed.** Found by an independent test of replication.

- **Showed:** the old name came back, with most of the copies.
- **Cause:** a folder that the peer has not stored is renamed by making a new one. A batch kept the old one's id. So did a MOVE from another account, and deleted mail.
- **Fix:** all three follow the id to its `successor` when they use it.
- **Left:** such a RENAME still ends the sessions that have the folder selected, and changes its MAILBOXID.
- **Test:** `TestALargeCopyFollowsAFolderThatIsMadeAndRenamedApart` (`stories/durability`), which covers only the COPY.
