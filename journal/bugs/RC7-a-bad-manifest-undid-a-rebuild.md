# RC7: one bad byte in the manifest undid a rebuild

**Fixed.**

- **Found by:** an independent check of clients' records, under damage to files.
- **Showed:** a rebuilt side showed 1 message of 301 after a restart, with status OK. Replacing the other disk lost the rest.
- **Cause:** [shelves](../shelves.md) enter Pebble as tables that only its manifest records. Pebble takes a bad last record for a torn write, and the chain of syncs follows only the log.
- **Fix:** each shelf's tables have one more key, and the logged commit that uses the shelf names it. A start looks for those keys before it writes, so the tables are still there for the recovery. No other write of a running server bypasses the log.
- **Wrong turn:** the logged key first took a prefix that the list of lost bodies has. The stories caught that, and no test of the store did.
- **Not built:** looking up every account's shelf, which would slow each start; and a table of its own for that key, which would double the files.
- **Shelves that 1.1.0 filled** have no such key. So the first start after it, on a side that was ever rebuilt, does look up every account's, and only in the tables. To ask for any record there missed the damage, as the log had later changes.
- **A folder from an off-site copy** is all tables, and the chain may be in the first. Its assembly now begins with a key that breaks the chain, and deletes that in its last flush, with no log.
- **Cost:** ten bytes for each shelf, and one lookup at the next start. One for each account at the upgrade.
- **Tests:** `TestAManifestThatHasLostAShelfIsDamaged` and the two beside it, which cut and spoil the manifest all along.
