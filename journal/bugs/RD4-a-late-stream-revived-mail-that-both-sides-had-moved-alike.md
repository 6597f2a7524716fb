# RD4: a late stream revived mail that both sides had moved alike

**Fixed.** Rank 2.

- **Found by:** [an independent check of clients' records](../checks/record-of-dense-catch-ups.md), on real processes.
- **Showed:** the lost side had moved a message to Work. Its user did that again, and then deleted it by way of Trash. The stream brought it back.
- **Cause:** the folders that a message had been through were forgotten once those moves were agreed. It has one root with the other RD pages: [an agreement with the new disk was taken for one with the lost disk](../agreed-with-the-wrong-disk.md).
- **Fix:** no agreement ends a trip while a stream is unread. An older stop does no harm, as each is compared by its stamp.
- **Test:** `TestALateStreamRevivesNoMailThatHasBeenMovedAlikeSince`.
