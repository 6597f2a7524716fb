# D82: missing volumes were called a full disk

**Fixed.** It was never released.

- **Found by:** [the attack on the volumes](../checks/attack-volumes.md).
- **Showed:** with every volume unmounted under a running server, the log, status, an alert and the answer to a delivery said that the disk was full. They told the operator to add space, or delete mail.
- **Cause:** the room for mail is the sum over the volumes that take any, and that was 0.
- **Fix:** that case has an error of its own, and each of those says so. It still counts as a full disk wherever the server decides anything, and `disk_full` is still true, as deliveries are deferred.
- **Test:** `TestMissingVolumesAreNotCalledAFullDisk` (`cmd/twinbox`).
