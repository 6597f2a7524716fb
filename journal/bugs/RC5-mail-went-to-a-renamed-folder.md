# RC5: after a restart, `user+Scans@` went to the folder that used to have that name

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** while side b was down, an owner renamed Scans to Team, shared that, and made a new Scans. During b's catch-up, mail for Scans went to Team, where a guest read it.
- **Cause:** a delivery waited for the peer only if it didn't know the name.
- **Fix:** a delivery [goes by no records that may be out of date](../informed-deliveries.md).
- **Cost:** such mail waits for its account's records, and gets 451 after 3 s.
- **Test:** `TestASideThatIsBehindFilesInTheFolderThatHasTheNameNow`, and the simulator's check `Uninformed`.
