# KN8: nothing noticed a dead `account follow`

**Fixed.**

- **Found by:** a check of the known issues.
- **Showed:** a disabled account logged in after 70 s, and status said OK.
- **Cause:** a listing left no trace.
- **Fix:** each good listing renews a lease of etcd's. When that runs out, status warns and unknown names are deferred. See [what the directory knows](../what-the-directory-knows.md).
- **Cost:** whoever stops the service for good must run `account follow --forget`.
- **Test:** `TestAFleetKnowsWhenItsCopyOfADatabaseIsOutOfDate`.
