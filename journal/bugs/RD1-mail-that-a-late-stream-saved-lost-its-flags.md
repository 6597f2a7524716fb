# RD1: mail that a late stream's move saved lost the flags that the survivor had given it

**Fixed.** Rank 3. 1.3.0 has it too.

- **Found by:** [an independent check of clients' records](../checks/record-of-dense-catch-ups.md), on real processes.
- **Showed:** a message was read and expunged before the stream was read. It was kept where the lost side had moved it, but was unread.
- **Cause:** a tombstone carried its flags only if the peer had yet to store them. It has one root with the other RD pages: [an agreement with the new disk was taken for one with the lost disk](../agreed-with-the-wrong-disk.md).
- **Fix:** it also does while a stream is unread.
- **Test:** `TestMailThatALateStreamSavesKeepsTheFlagsThatItHasGotSince`.
