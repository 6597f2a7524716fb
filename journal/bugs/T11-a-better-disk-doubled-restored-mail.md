# T11: a better disk doubled mail that `restore account` had brought back

**Partly fixed.**

- **Showed:** a pair lost both disks, and an account's later mail was brought back with `restore account`. A disk or backup that had the originals was then put in, and each such message was there twice. So it was if the originals were on a side that was away.
- **Cause:** restored mail has new identities, as the old ones may be deleted for good. A better disk hands over all that the pair doesn't know by its identity.
- **Fix:** a restored copy's identity follows from its original's, and it names an original that its side knew nothing of. A side that gets both drops the copy as it does any double, and gives its flags to the original.
  A copy that a client has moved is that client's own, and stays. An original is never dropped: if the copy has been deleted, it is shown.
- **Cost:** tags 49 and 50 in a message's fact, and 49 in an account's head. In an account that has had such a copy, each new message from the peer takes two more lookups. The copy's UID goes when its original comes.
- **Test:** `TestBugT11...` (`moves`, `merge`), and four guards in `merge/restore_test.go`.
- **Attack:** some 8,000 random stories on whole servers (restores, deletions, moves, short links, old and empty disks on one side or both), and originals with damaged bodies. Three ways left neither copy, and are fixed:
  - A second restore, on a side that had not heard of the first, had the identity of a deleted copy, and went at the meeting.
  - One better disk brought the original, and the next its deletion from before the restore.
  - In a rebuild the drops crossed ahead of the originals, so the loss of the sound disk half way took both. The original is now offered first.

  For the first two, a message and its tombstone have the stamp of the last restore. A deletion that knew only of an earlier one, or a late disk's that knew of none, leaves a rescued copy.
  So a deletion that crosses a restore may have to be repeated. Imports, moves between pairs and a peer of 101206c were only read.
- **Left:** mail that is restored twice may stay beside its original: from a backup of the first copy, or on a side that has not heard that the first was dropped. Nothing is lost, and no cure was tried.
