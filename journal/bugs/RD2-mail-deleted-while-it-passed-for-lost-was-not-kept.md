# RD2: mail that was expunged while it passed for lost was not kept, even under a legal hold

**Fixed.** Rank 2.

- **Found by:** [an independent check of clients' records](../checks/record-of-dense-catch-ups.md), on real processes.
- **Showed:** the records of ten messages had crossed when their disk was lost. They were expunged before the stream was read. `undelete` had none, though the stream had each body.
- **Cause:** lost mail goes into no bin, so its tombstone did not say how it was deleted, and the stream's reader passed it over.
- **Fix:** it does say so while a stream is unread.
- **Test:** `TestALateStreamBringsTheBodyOfMailThatWasDeletedWhileItPassedForLost`.
