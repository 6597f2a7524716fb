# OT8: deleted mail from a returned volume stayed on one disk, and status said OK

**Fixed.**

- **Found by:** an independent test of the operator's tools.
- **Showed:** mail came and was deleted in an outage, and its volume died and returned. After that side was lost, `undelete` had none of it.
- **Cause:** the peer had been told that those bodies were absent, and noted the bin as copied. Nobody told it when they were back.
- **Fix:** after a search of a returned volume, both sides go through their bins again. The pair is not safe, and the volume not emptied, until they have.
- **Test:** `TestDeletedMailFromAReturnedVolumeReachesThePeer`.
