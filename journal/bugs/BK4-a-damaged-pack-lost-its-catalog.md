# BK4: mending one bad byte took a whole pack out of the history

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** after `backup --check` had found a flipped bit, none of the ten sound, erased messages in that pack could be restored.
- **Cause:** a damaged pack leaves the follower's index, and a catalog was kept only for packs in the index. But a restore reads a damaged pack only through its catalog.
- **Fix:** a catalog stays while any kept point needs one of its packs.
- **Cost:** none.
- **Test:** `TestADamagedPackKeepsItsCatalogWhileTheHistoryNeedsIt`.
