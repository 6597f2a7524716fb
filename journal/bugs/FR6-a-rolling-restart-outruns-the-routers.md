# FR6: `fleet rotate-keys` and `fleet restart` outrun the routers

**Fixed.**

- **Found by:** a check of clients' records against the promises, on real processes.
- **Showed:** for about a second a router refused every login to a pair, while one side served.
- **Cause:** the second side stopped 40 ms after the first served again. A router hears of a stop at once, and of a start only at its next probe.
- **Fix:** a login waits up to 4 s if the pair's last side has only just gone. An agent restarts a side only once its pair has been safe for 2 s, for the sake of other balancers.
- **Cost:** 2 s for each host of an upgrade.
- **Test:** `TestALoginWaitsForASideOnlyJustAfterTheLastHasGone`.
