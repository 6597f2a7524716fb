# DS5: a hung volume that nobody used stopped its whole side

**Fixed.** It was never released.

- **Found by:** an independent test of the fixes of disks.
- **Showed:** only a label's stamp waited for the volume. The side put off every client, even with its peer stopped.
- **Cause:** the fix for ST3 counted any change to a volume towards a hung disk. We meant the side to leave the link, and overlooked that a hung side serves nobody.
- **Fix:** those calls make status critical, and the side a last resort for `/readyz`. They no longer count as a hung disk.
- **Cost:** a side whose large mail hangs stays on the link.
- **Test:** `TestAVolumeThatHangsIsNoticedAndPassedOver`.
