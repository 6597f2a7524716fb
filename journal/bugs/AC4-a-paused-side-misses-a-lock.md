# AC4: a side that was paused let a locked user in

**Fixed.**

- **Found by:** an independent test of accounts and logins.
- **Showed:** Logins that had queued during a pause of 6 s got OK, and read mail from after the lock.
- **Cause:** A login waited for one round. On a dead link that failed at once, and its result was dropped.
- **Fix:** [The gate](../accounts-gate.md). Without a lease, a side acts on no line until it has heard its peer or is alone.
- **Cost:** When the peer crashes, a sender's login waits for the lease, as IMAP does.
- **Test:** `TestASideThatWasPausedLetsNoLockedUserIn`.
