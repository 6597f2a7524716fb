# T11: a better disk doubled mail that `restore account` had brought back

**Fixed.**

- **Showed:** a pair lost both disks, and an account's later mail was brought back with `restore account`. A disk or backup that had the originals was then put in, and each such message was there twice. So it was if the originals were on a side that was away.
- **Cause:** restored mail has new identities, as the old ones may be deleted for good. A better disk hands over all that the pair doesn't know by its identity.
- **Fix:** a restored copy's identity follows from its original's, and it names an original that its side knew nothing of. A side that gets both drops the copy as it does any double, and gives its flags to the original.
  A copy that a client has moved is that client's own, and stays. An original is never dropped: if the copy has been deleted, it is shown.
- **Cost:** tag 49 in a message's fact and an account's head. In an account that has had such a copy, each new message from the peer takes two more lookups. The copy's UID goes when its original comes.
- **Test:** `TestBugT11...` (`moves`, `merge`), and three guards in `merge/restore_test.go`.
