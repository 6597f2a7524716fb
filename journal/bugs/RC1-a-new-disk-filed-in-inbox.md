# RC1: on a new disk, the operator's `fileinto` put mail in INBOX

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** spam that came before its account had crossed stayed in INBOX, and its `:copy` was never made.
- **Cause:** the folders that a stale account has were taken for all that there are.
- **Fix:** a delivery [goes by no records that may be out of date](../informed-deliveries.md).
- **Cost:** such mail waits for its account's records, and gets 451 after 3 s.
- **Test:** `TestASideThatIsBehindFilesInTheFolderThatHasTheNameNow`, and the simulator's check `Uninformed`.
