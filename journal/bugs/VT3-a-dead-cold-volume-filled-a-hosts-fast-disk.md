# VT3: a dead cold volume's mail was sent to the fast disk that a host's sides share

**Fixed.** It was in no release.

- **Found by:** a reading.
- **Showed:** on a host with `--hot`, a side has one cold volume, and its data folder counted as another volume. So the refill would have gone on until the disk with every side's metadata was nearly full, and their deleted mail had given way. Only then would the healer have replaced the side.
- **Cause:** the rule asked only whether any other volume takes mail.
- **Fix:** on a host, a cold volume dies only if another cold one takes mail. Otherwise the side reports that its refill is stuck, for which the healer replaces it.
- **Test:** `TestALostColdVolumeDoesNotFillAHotDiskThatOthersShare`, which has no healer.
