# L48: deliveries wait behind a crowd's first commands

**Fixed.**

- **Found by:** `twinlab bench herd`, once logins were quick.
- **Showed:** with 6,000 clients on two cores, ack p99 after the lease was 690 ms.
- **Cause:** every SELECT that had waited for the lease started at once, and Go's scheduler has no priorities.
- **Fix:** a crowd's first commands take places, and give way to other work ([the rush](../the-rush.md)). The same run then gave 34 ms.
- **Test:** `TestOnlySomeOfARushWorkAtOnce`.
