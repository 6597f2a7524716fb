# CV9: a missing volume that was mounted again read-only stayed missing

**Fixed.**

- **Found by:** an independent test of the fixes for volumes, on real processes.
- **Showed:** status said that it had gone, until a restart.
- **Cause:** it still counted as missing while it was probed, so the gate turned the probe's `EROFS` into "away".
- **Fix:** the gate goes by its label until the probe has ended too.
- **Test:** `TestAMissingVolumeThatIsMountedReadOnlyIsReadAgain`.
