# US11: a host whose disk is full can't be drained

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** after one restart of the full side, a drain never began.
- **Cause:** that of [FH10](FH10-a-full-host-cannot-be-drained.md).
- **Fix:** the same.
- **Test:** `TestASideIsReplacedOnceItsDiskHasFailedOrIsFullAndDrained`.
