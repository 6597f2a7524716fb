# OG3: a second deletion, apart, let `undelete` show private mail to a guest

**Fixed.** Rank 2. 1.3.0 has it too.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** apart, a user deleted a message on a and then shared its folder, and later deleted it on b too. `undelete` put it where the guest read it.
- **Cause:** the later record won, and its time was compared with that of a grant which its side had never heard of.
- **Fix:** a deletion that is made apart, or while a stream is unread, notes the last grant of each side that it knew of. Only those count.
- **Not chosen:** to go by the earlier of the two records. That fails once the disk that has it is lost.
- **Cost:** 2 bytes in each such tombstone, 3 in its record, and up to 20 more in a shared folder. Mail that only b deleted goes to the private folder too, though a's guest could read it.
- **Test:** `TestADeletionApartCountsOnlyTheGuestsThatItsSideKnew`.
