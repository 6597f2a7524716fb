# D70: a recovery forgot the mail on the volumes

**Fixed.** It was never released.

- **Found by:** reading the start, in the test of the shared sync and of volumes.
- **Showed:** a side with `volumes` took three messages while apart, and then found its metadata damaged. After the rebuild neither side had them, though their files were sound.
- **Cause:** a recovery makes a new index of bodies from the segments, and read only those in the data folder.
- **Fix:** it reads every volume.
- **Test:** `TestUnsentMailOnAVolumeOutlivesDamagedMetadata` (`test/stories/durability`).
