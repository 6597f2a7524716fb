# K9: a withdrawn UID came back below UIDNEXT

**Partly fixed.**

- **Showed:** apart, a side withdrew the UID of a damaged body. Its metadata was then damaged, or its disk replaced. The message came back under that UID, so a client that follows UIDNEXT never fetched it again.
- **Cause:** the withdrawal was only in the view, which a rebuild discards.
- **Fix:** the withdrawal of an agreed UID is also a fact, like a move within the folder. So it is in the outbox and in backups, and the peer gives the message a new UID.
- **Cost:** one more change for each such withdrawal.
- **Test:** `TestBugK9AUIDThatWasWithdrawn...` (`node`).
- **Left:** if the disk is replaced before the sides have met, no fact survives (`TestBugK9AUIDThatAReplacedDisk...`, expected to fail). Two cures were weighed and not built.
  Never withdrawing an agreed UID would stop a syncing client at that message for the whole outage. A list in the witness holds only a few messages, and goes with the machine.
