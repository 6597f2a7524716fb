# GV1: the guard stuck on a new disk whose peer had already read and dropped the stream

**Fixed.**

- **Found by:** an independent attack on the guard, on real processes.
- **Showed:** nothing was lost, but that side deferred forwarded mail and expired nothing until `loss acknowledge`. 1.3.0 had only the false alarm.
- **Cause:** the witness's alarm ended only for a stream that the new disk had seen before it was dropped.
- **Fix:** a dropped stream counts too, if it had mail, and had got as far as the witness says.
- **Test:** `TestTheGuardEndsThoughTheNewDiskSeesItsStreamOnlyOnceThatIsDropped`.
