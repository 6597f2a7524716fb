# ST6: a volume that was away for a moment emptied the bin

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** a new, empty volume was away for 3 s, and `undelete` then brought back 0 of 200.
- **Cause:** the other volume alone looked over 75% full.
- **Fix:** no deleted mail gives way while a volume is missing.
- **Cost:** if the others fill up meanwhile, that side defers mail.
- **Test:** `TestDeletedMailDoesNotGiveWayWhileAVolumeIsMissing`.
