# RS3: with no bin, a lost disk's move could not rescue what the peer had deleted

**Fixed.**

- **Found by:** an independent reading of the judge's excuse `Collected`.
- **Showed:** a pair keeps no deleted mail. While apart, a moves a message and b deletes it. Side a's disk is lost, and b collects the body. The moved message is named as lost.
- **Cause:** a move lodged no body, so that a large MOVE can't fill a stand-in. That counted on the reader's bin.
- **Fix:** where no deleted mail is kept, a move lodges its bodies, as a COPY does. Other pairs pay nothing.
  Their reader lacks the body only after a purge, or if the stream is read later than `keep_deleted`.
- **Test:** `TestALostDisksMoveKeepsWhatAPeerWithNoBinHasDeletedLongAgo`.
