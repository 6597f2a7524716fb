# FL6: after a restore of etcd, a side that served nobody said that it was ready

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** the router sent it half of the logins, which its peer would have taken.
- **Cause:** readiness knew nothing of withheld accounts.
- **Fix:** a side that slept through the restore is a last resort until its doubts end, in words that routers of 1.1.0 know. One that doubts only what it gained is not, or the two would rank alike.
- **Cost:** none.
- **Test:** `TestASideThatSleptThroughARestoreIsALastResort`.
