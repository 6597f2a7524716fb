# ET10: if etcd went again just as it returned, a side deferred all mail for 15 s

**Fixed.**

- **Found by:** an independent test of a fleet whose etcd has three members, TLS and roles.
- **Showed:** each delivery waited 2.5 s, and got 451. A pair that had lost its role in etcd did that for good.
- **Cause:** [the gate](../accounts-gate.md) waited out a read whose connection had failed, and repeated one that was denied.
- **Fix:** both count as a directory that is away.
- **Cost:** none.
- **Test:** `TestCatchingUpEndsWithTheConnection`, `TestAPairThatHasLostItsRoleWorksFromItsCopy`.
