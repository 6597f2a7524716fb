# CO9: a restored side dropped new mail as a retry

**Fixed.**

- **Found by:** an independent test of the core.
- **Showed:** an alert was delivered, backed up, deleted and forgotten. The same alert came to the restored side, got 250, and was nowhere.
- **Cause:** the backup's retry window had stood still. A retry logs nothing, and the rebuild took the old record for deleted mail.
- **Fix:** a delivery [goes by no records that may be out of date](../informed-deliveries.md).
- **Cost:** a retry on an old disk waits for its account's records, and gets 451 after 3 s.
- **Test:** `TestAnOldDiskTakesNoNewMailForARetry`, and the simulator's check `Uninformed`.
