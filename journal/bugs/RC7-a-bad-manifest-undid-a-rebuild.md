# RC7: one bad byte in the manifest undid a rebuild

**Fixed.**

- **Found by:** an independent check of clients' records, under damage to files.
- **Showed:** a rebuilt side showed 1 message of 301 after a restart, with status OK. Replacing the other disk lost the rest.
- **Cause:** [shelves](../shelves.md) enter Pebble as tables that only its manifest records. Pebble takes a bad last record for a torn write, and the chain of syncs follows only the log.
- **Fix:** each shelf's tables have one more key, and the logged commit that uses the shelf names it. A start looks for those keys before it writes, so the tables are still there for the recovery. No other write of a running server bypasses the log.
- **Wrong turn:** the logged key first took a prefix that the list of lost bodies has. The stories caught that, and no test of the store did.
- **Not built:** looking up every account's shelf, which would slow each start; and a table of its own for that key, which would double the files.
- **Left:** a shelf that 1.1.0 filled has no such key, until the next start has closed the gap. A folder that is assembled from an off-site copy also takes tables, and has only the chain to guard its first start.
- **Cost:** ten bytes for each shelf, and one lookup at the next start.
- **Test:** `TestAManifestThatHasLostAShelfIsDamaged`.
