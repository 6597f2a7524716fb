# CY11: a deletion by a dropped double's UID said OK, and the message stayed

**Fixed.**

- **Found by:** an independent test of the core and the clients.
- **Showed:** both sides took one delivery for `user+tag@` while apart, and only b ran a script. A POP3 session on b listed it, the sides met, and the session deleted it. QUIT said +OK, and the message stayed under another UIDL.
- **Cause:** b dropped its copy as the double, and kept no note that its UID now meant the other.
- **Fix:** that UID counts as promoted, as a rescued message's does. But not if the side already shows the other copy, as its user may then delete one to keep the other.
- **Cost:** one record for the retry window.
- **Left:** the copy that is kept has another UIDL, so a POP3 client that leaves mail on the server fetches it again.
- **Test:** `TestADeletionByADroppedDoublesUIDCounts`.
- **What that risked:** an old UID now names the only copy, as after any promotion. And after a FETCH, STORE or SEARCH by sequence number, which may tell of no expunge, a session was told of the new UID while it still listed the old.
  Its user could delete one to keep the other. Such a command now tells of no new mail while a promotion waits (`TestASessionIsNotToldOfANewUIDBeforeTheOldOneHasGone`).
  A client that queues UID commands, or has just changed the message by its old UID, can still list both until its next command.
