# DC3: new mail went to Trash, where another delivery of the same bytes had been deleted

**Fixed.** [CT2](CT2-a-repeat-is-lost-after-a-long-partition.md)'s fix had left it. 1.1.0 loses that message.

- **Found by:** an independent test of the fixes to the core.
- **Showed:** apart, side a took mail, and the user moved it to Trash and expunged it. Over a retry window later b took the same bytes. When the sides met, b's message went to Trash, unread.
- **Cause:** the move of a message that has been deleted since crosses as a passage. That named only the identity, which both deliveries have. So it moved b's, and the tombstone then had that filed anew where it lay.
- **Wrong guess:** that `partDeliveries` passed over the move's line. A passage never comes there.
- **Fix:** a passage has its delivery's date, and leaves alone a message whose date is a window away.
- **Cost:** a new field on the link, which 1.1.0 neither sends nor reads, so this needs both sides upgraded. If a wrong clock dated a retry, it stays in its folder until the tombstone comes, and may bring that back if it was deleted.
- **Test:** `TestADeletionByWayOfTrashLeavesTheOtherDeliveryInPlace`.
