# K9: a withdrawn UID came back below UIDNEXT

**Partly fixed.**

- **Showed:** apart, a side withdrew the UID of a damaged body. Its metadata was then damaged, or its disk replaced. The message came back under that UID, so a client that follows UIDNEXT never fetched it again.
- **Cause:** the withdrawal was only in the view, which a rebuild discards.
- **Fix:** the withdrawal of an agreed UID is also a fact, like a move within the folder. So it is in the outbox and in backups, and the peer gives the message a new UID.
- **Cost:** one more change for each such withdrawal.
- **Test:** `TestBugK9AUIDThatWasWithdrawn...` (`node`).
- **Attack:** a disk that was replaced before the sides had met took that fact with it. The witness now has a hash of each of the last 20 such withdrawals, synced before the client is told.
  The peer gives those messages new UIDs in the rebuild (`TestBugK9AUIDThatAReplacedDisk...`). That adds a field to the witness and the hello, and one sync of the witness to each withdrawal. The simulator doesn't play it.
- **Left:** a machine that is lost with its witness (`TestBugK9AUIDThatAReplacedMachine...`, expected to fail), and all but the last 20 withdrawals of one outage (`TestBugK9NoneOfManyUIDs...`, likewise). Nobody is left who knows of those.
  The one cure is never to withdraw an agreed UID while apart, which would stop a syncing client at that message for the whole outage.
