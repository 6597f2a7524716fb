# BU7: `fleet upgrade` passes over a running seed

**Fixed.**

- **Found by:** an independent check of upgrades, on real processes.
- **Showed:** that process later took the seat, and served on the old release.
- **Cause:** a seed reported no version.
- **Fix:** it does, and an upgrade restarts it.
- **Test:** `TestAHostWithAnOldSeedIsNotUpgraded`.
