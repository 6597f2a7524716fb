# K9: a withdrawn UID came back below UIDNEXT

**A limit.** The UID still comes back if the machine is lost with its witness before the sides meet: see [the manual](../../docs/limits.md#5-several-losses-one-after-another). Status warns for as long as that could happen (`TestStatusWarnsOfWithdrawnUIDs...`).

- **Found by:** the review of 101206c.
- **Showed:** apart, a side withdrew the UID of a damaged body. Its metadata was then damaged, or its disk replaced. The message came back under that UID, so a client that follows UIDNEXT never fetched it again.
- **Cause:** the withdrawal was only in the view, which a rebuild discards.
- **Fix:** the withdrawal of an agreed UID is also a fact, like a move within the folder. So it is in the outbox and in backups, and the peer gives the message a new UID.
  The witness has a hash of it too, synced before the client is told, and kept until the witness is next clear. An old or empty disk sends those in its hello, and the peer honours them in the rebuild.
- **Cost:** one more change, and a sync of the witness, for each such withdrawal. The witness's file grows by 8 bytes for each, into 512 KiB that a start reserves.
  With 65,536 in it, a side withdraws no more, and a FETCH of a damaged message waits for the peer. New tags in the witness and the hello.
- **Test:** the tests marked `Bug K9` (`stories`, `store`). The simulator doesn't play the witness's part.
- **Attack:** the first fix lost the fact with a replaced disk, and the second kept only the last 20. The third had to grow the file, so a full disk under the witness held up every sync. The room is now reserved, where the file system can.
  That could take a small disk's last room from the record of the accounts, so it is done only with 768 KiB free. Servers start with the witness on 16 KiB, on a full disk, and on ramfs.
  By reading, a torn write leaves only hashes that match nothing, and 101206c takes a witness that has grown for a missing one, which is safe.
- **Left:** a machine that is lost with its witness before the sides meet (`TestAUIDThatOnlyALostMachineHadWithdrawn...` asserts what happens).
- **Why no cure:** the peer's state is then the same whichever UIDs were withdrawn, or none. To keep them all is this bug, and to replace them all breaks the promise that a lost disk takes no agreed UID.
  So a cure must never withdraw one while apart. That breaks the promise that such a message is hidden, and stops a syncing client at it for the whole outage, which is far likelier than losing the machine too.
- **A cure for what is left** was [weighed later](../cures-that-cost-more.md), and not kept.
