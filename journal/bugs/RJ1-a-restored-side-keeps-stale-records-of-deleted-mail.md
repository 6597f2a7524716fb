# RJ1: a restored side kept deleted mail as its backup had it

**Fixed.** Found by an independent test of the record under load.

- **Showed:** a message was moved out of a shared folder, flagged and deleted. Side b was restored from before that, and side a then lost its disk. `undelete` put it in the shared folder, without its flag.
- **Cause:** with the tombstone gone, a rebuild bins mail as the old disk last saw it. The copy of the peer's bin then took that record for the peer's own.
- **Fix:** `CorrectBinned` takes the other server's record if that has a later stamp of its deletion. Of two with none, as after 1.1.0, it takes the earlier. Every copy between bins passes it.
- **Also:** mail that had been undeleted and deleted again returned by the old disk's record even with both disks, as that is dated at the rebuild. Undelete now prefers a stamped record there too.
- **Cost:** one lookup for each record that both bins have, when they are compared.
- **Left:** the old disk's record stands if the peer's has expired, or while the disk is over 75% full.
- **Tests:** `TestARestoredSideKeepsAMessageAsItWasDeleted`, `TestAnOldDisksViewOfAMessageGivesWayToItsSecondDeletion`.
