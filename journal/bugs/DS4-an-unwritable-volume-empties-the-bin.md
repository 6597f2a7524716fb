# DS4: a volume that was unwritable for a few seconds emptied the bin

**Fixed.** It was never released.

- **Found by:** an independent test of the fixes of disks.
- **Showed:** beside a full volume, a large one refused files for 10 s. Its side dropped all deleted mail.
- **Cause:** the fix for ST5 left that volume's room out. The bodies lay on it, so no round freed anything.
- **Fix:** nothing gives way in the first 30 s of that state. After that, a bin gives way only up to its first message whose body is on such a volume.
- **Cost:** where deleted mail is spread over the volumes, little gives way, and a full side defers mail until the volume is mended. Status is critical meanwhile.
- **Test:** `TestDeletedMailOnAnUnwritableVolumeDoesNotGiveWay`.
