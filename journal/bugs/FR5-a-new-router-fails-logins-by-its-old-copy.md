# FR5: a router that replaces another fails logins by its old copy

**Fixed.**

- **Found by:** [an independent test of a healing fleet](../checks/record-of-a-healing-fleet.md).
- **Showed:** as a router was replaced, logins of an account that had just moved got `NO [UNAVAILABLE]`.
- **Cause:** the new router went by a file that is saved once a minute, before it had caught up.
- **Fix:** for its first 5 s, a router that has read such a file asks the directory for each name. A watch doesn't say when it has caught up, and to ask for the last write sorts every account.
- **Cost:** with etcd away, lookups in a router's first second wait for the end of that second.
- **Test:** `TestARouterThatHasJustStartedDoesNotGoByAnOldCopy`.
