# MW7: a former machine exited when the directory came back

**Fixed.** A pair without a record still does that, and systemd starts it again.

- **Found by:** `TestAnUntoldMachineGetsNoPeer`, which failed under the race detector. Usually the hand-over ends before the server asks the directory again.
- **Showed:** a replaced machine starts while etcd is away. Once that is back, it stops with "has seen this disk hold more than it does now", and a promise to rebuild.
- **Cause:** the directory keeps one word for each side, and that was the successor's.
- **Fix:** a refuted server first reads the record. If that names it as former, it is out of service anyway, and goes on handing over.
- **Test:** `TestAFormerMachineGoesOnRunningWhenTheDirectoryIsBack`.
