# GV1: the guard stuck on a new disk whose peer had already read and dropped the stream

**Fixed.**

- **Found by:** an independent attack on the guard, on real processes.
- **Showed:** nothing was lost, but that side deferred forwarded mail and expired nothing until `loss acknowledge`. 1.3.0 had only the false alarm.
- **Cause:** the witness's alarm ended only for a stream that the new disk had seen before it was dropped.
- **Fix:** no stream at a third machine is dropped while the loss is unread, which it is until the new disk has seen one. At first a dropped stream counted if it had got as far as the witness says. That still failed now and then; by reading, the witness can be a sync ahead.
- **Left:** the race stays while either side runs 1.3.0. `loss acknowledge` ends it.
- **Test:** `TestTheGuardEndsThoughTheNewDiskReachesTheStandInLongAfterItsPeer`.
