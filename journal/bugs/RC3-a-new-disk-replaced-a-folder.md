# RC3: on a new disk, `fileinto :create` took a folder's name, UIDVALIDITY and rights

**Fixed.**

- **Found by:** an independent check of the promises.
- **Showed:** one delivery in a rebuild turned Lists into `Lists (conflict)`, or gave it a new UIDVALIDITY and no guests.
- **Cause:** a stale account made a folder, and the rebuild took that for a rival from a partition.
- **Fix:** a delivery [goes by no records that may be out of date](../informed-deliveries.md).
- **Cost:** such mail waits for its account's records, and gets 451 after 3 s.
- **Test:** `TestASideThatIsBehindFilesInTheFolderThatHasTheNameNow`, and the simulator's check `Uninformed`.
