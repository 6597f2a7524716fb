# ST3: a hung volume went unnoticed, unless small mail was being written to it

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** one of two volumes was frozen. Half of twelve large deliveries had no answer after 45 s, while status said OK and `/readyz` said ready.
- **Cause:** only the stream of small mail was timed. Large mail, catch-up, collection, moves and labels were not.
- **Fix:** each volume is changed through a file system that times every call (`disk.Watch.Writes`). Status and `/readyz` count the oldest. A volume with a call over a second old gets new files only if no other has room.
  The side stays on the link: at first it left, which caused [DS5](DS5-a-hung-volume-that-nobody-uses-stops-its-side.md).
- **Cost:** two short locks for each write. A delivery that had begun on that volume still waits for it. An idle volume is noticed at its next stamp, within a minute.
- **Tests:** `TestAVolumeThatHangsIsNoticedAndPassedOver`. A `statfs` that hangs counts as a read (`TestADiskThatHangsWhenAskedForItsRoomIsNoticed`).
