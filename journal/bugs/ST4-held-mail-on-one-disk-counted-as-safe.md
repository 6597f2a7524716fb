# ST4: held mail on one disk counted as safe

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** a disk was replaced 10 s after a hold, with status OK, and all 100 held messages were lost.
- **Cause:** "safe" asked only whether one copy of the held bins had ended on this link.
- **Fix:** each step notes what has come under a hold, and that counts as on one disk until the peer has copied it. The pair is not safe meanwhile: at once for a new hold, and after a lease for a deletion. `judgeSafety` decides this.
- **Cost:** the count is too high where the peer had the mail all along. Ending "safe" at every deletion was rejected: a busy pair would never be.
- **Test:** `TestThePairIsNotSafeUntilMailUnderANewHoldIsOnBothDisks`.
- **Left:** after a restart the count is lost, though the pair is not safe until the copy ends.
