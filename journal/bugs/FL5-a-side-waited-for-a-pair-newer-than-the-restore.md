# FL5: a side that slept through a restore of etcd waited for good for a pair that was added since

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** with every server up, it refused all logins and deferred all mail.
- **Cause:** only a side that had seen the jump in the revision reported, and a new one has no earlier copy.
- **Fix:** each linked side reports if the directory has no recent report of its own, whatever it has seen.
- **Cost:** two keys for each side and restore.
- **Test:** `TestASideThatSleptWaitsOnlyForPairsThatCanStillReport`.
