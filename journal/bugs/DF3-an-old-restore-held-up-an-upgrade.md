# DF3: a restore of etcd from long ago held up an upgrade

**Fixed.**

- **Found by:** an independent test of the fixes of fleets.
- **Showed:** the first upgraded side warned, and deferred unknown names.
- **Cause:** KN6's fix waited for every pair's report, and one that began with 1.1.0 after the restore never makes any.
- **Fix:** names wait for no pair whose public keys are all later than the restore.
- **Cost:** none.
- **Test:** `TestAPairThatBeganAfterARestoreKeepsNoNameFromBouncing`.
