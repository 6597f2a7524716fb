# T11: a better disk doubled mail that `restore account` had brought back

**Fixed.**

- **Found by:** whoever made [the attack on the fleet](../checks/attack-fleet.md).
- **Showed:** a pair lost both disks, and an account's later mail was brought back with `restore account`. A disk or backup that had the originals was then put in, and each such message was there twice. So it was if the originals were on a side that was away.
- **Cause:** restored mail has new identities, as the old ones may be deleted for good. A better disk hands over all that the pair doesn't know by its identity.
- **Fix:** a restored copy's identity follows from its UIDL, which is its original's however often it has been restored or rescued. It also names an original that its side knew nothing of.
  A side that gets both drops the copy as it does any double, and gives its flags to the original. Of two copies it keeps the later in their chain of identities.
  A copy that a client has moved is that client's own, and stays. An original is never dropped: if the copy has been deleted, it is shown.
- **Cost:** tags 49 and 50 in a message's fact, and 49 in an account's head. In an account that has had restored mail, each new message from the peer takes four more lookups. The copy's UID goes when its original comes.
- **Test:** the tests marked `Bug T11` (`moves`, `merge`), and five guards in `merge/restore_test.go`.
- **Attack:** some 8,000 random stories on whole servers (restores, deletions, moves, short links, old and empty disks on one side or both), and originals with damaged bodies. Three ways left neither copy, and are fixed:
  - A second restore, on a side that had not heard of the first, had the identity of a deleted copy, and went at the meeting.
  - One better disk brought the original, and the next its deletion from before the restore.
  - In a rebuild the drops crossed ahead of the originals, so the loss of the sound disk half way took both. The original is now offered first.

  For the first two, a message and its tombstone have the stamp of the last restore. A deletion that knew only of an earlier one, or a late disk's that knew of none, leaves a rescued copy.
  So a deletion that crosses a restore may have to be repeated. Imports, moves between pairs and a peer of 101206c were only read.
- **Restored twice:** at first a copy's identity followed from that of the message in the backup, so a copy of a copy, or a rescued one, stayed beside its original.
  Of 30,000 random stories of one message (`TestAnyStory...`), 3,757 ended with two or three, and 28 with none though it had been restored last. The 28, and more that longer runs found, had three causes:
  - A late disk's copy was dropped at once, for an original that the peer had deleted. The peer never had the copy, and so couldn't rescue it. The side that dropped it now does, until the drop is agreed.
    Without that bound, as an independent check found, a peer on 101206c, which keeps no stamp, had to delete the original twice.
  - The identity for a rescued copy was taken by the tombstone of an earlier restore's. The rescue now takes the next.
  - A drop, or the deletion of an earlier restore's copy, passed for a deletion of the last one.

  Those stories have no pruning and no rebuild. The search for copies ends after 64 restores of one message whose tombstones are all still kept.
- **Imported mail:** if that was restored twice, with a move between pairs in between, a copy that turned up late stayed beside its original: neither its UIDL nor its fact named that.
  A search of the account cured it, but 4,000 such messages then took 16 s to merge in place of 0.1 s. There is now [an index by UIDL](../mail-between-accounts.md#the-index), which only accounts that need it have.
  The random stories now run with such backups too. They caught a first version that used the index only if the UIDL didn't look like an identity: an imported one may.
- **Gone with the link to 101206c:** a side of that release kept no stamp of a restore, so its late deletion left a rescued copy. Its test went too.
  A message that it stored in that way still has no stamp, so there a deletion that turns up late may have to be repeated.
