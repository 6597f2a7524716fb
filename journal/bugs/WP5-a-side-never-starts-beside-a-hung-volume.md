# WP5: a side never started beside a volume that hung

**Fixed.**

- **Found by:** an independent test of the write path and storage.
- **Showed:** with one volume frozen, a side had opened no port after 150 s, and logged no reason.
- **Cause:** Pebble's `Lock` holds one mutex for the whole process while it opens the file. The call was given up after a minute, but kept the mutex. The ring was put back past the gate, too.
- **Fix:** `disk.Lock` takes a lock of the open file, with no mutex, which conflicts with 1.3.0's as well. The ring's bodies go back through the gate.
- **Left:** each volume that hangs costs a start a minute.
- **Test:** `TestASideStartsBesideAFrozenVolume`, `TestALockKeepsOutItsOwnKindAndPebbles`.
