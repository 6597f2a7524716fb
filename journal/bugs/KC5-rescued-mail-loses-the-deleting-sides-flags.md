# KC5: rescued mail loses the flags that the deleting side gave it

**Fixed.** 1.1.0 has it too.

- **Found by:** an independent test of the core.
- **Showed:** the sides were apart. On a, a user read, answered and unflagged a message, and then expunged it. On b it was moved to Work, so it was kept. After the meeting it was unread, unanswered and flagged.
  Random partitions showed this in about one account of a hundred, also for moves to another account.
- **Cause:** `messageAt` in internal/core/merge/order.go leaves out the lines of a message that was deleted later. `rescue` made the new message from the mover's fact alone.
- **Fix:** if the peer has yet to store a change to the message, the tombstone carries the changes of its flags, with their stamps, but for `\Deleted`.
  They are merged into a rescued copy, and forwarded after a move to another account.
- **Cost:** about 20 bytes for each flag, in such tombstones only.
- **Left:** 1.1.0 neither sends nor reads them. A purge's tombstone has none, and no tombstone has over 512 bytes of keywords.
- **Test:** `TestRescuedMailHasTheLastChangeOfEachFlag`, and a scenario in facts-other-accounts.txt. The simulator's judge now demands it, unless a disk was lost or a double dropped.
