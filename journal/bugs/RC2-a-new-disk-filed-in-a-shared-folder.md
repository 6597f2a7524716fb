# RC2: on a new disk, `fileinto :create` put private mail in a renamed folder

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** mail for Scans came before the account had crossed, and ended in Team, which had once been Scans and was shared.
- **Cause:** a new folder takes the first id of its name that the side has no record of. On an empty disk that is the first folder that ever had the name.
- **Fix:** a delivery [goes by no records that may be out of date](../informed-deliveries.md).
- **Cost:** such mail waits for its account's records, and gets 451 after 3 s.
- **Test:** `TestASideThatIsBehindFilesInTheFolderThatHasTheNameNow`, and the simulator's check `Uninformed`.
