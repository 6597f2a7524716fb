# LM1: after `loss acknowledge`, the MTA's retry got 250 and was thrown away

**Fixed.**

- **Found by:** an independent test of deliveries.
- **Showed:** a disk died in mid-delivery, with the record on the peer and the body not. The operator gave the message up. The retry then got its only 250, and filed nothing.
- **Cause:** the tombstone of mail that was given up counted as a user's deletion.
- **Fix:** `Delivered` passes over such a tombstone, so the retry is filed under the next identity, on whichever side or pair. `duplicate` forgets that mail too.
- **Cost:** a field in a move's parcel. A side that runs 1.1.0 still drops the retry.
- **Test:** `TestARetryOfMailThatWasGivenUpIsFiledOnce`, `TestMailThatWasGivenUpHasNoDuplicates`.
