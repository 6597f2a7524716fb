# US4: a host's dead disk raises no alert

**Fixed.**

- **Found by:** a provider's work on a fleet, done by the manual, under a real systemd.
- **Showed:** once its side was replaced, nothing was firing or pending.
- **Cause:** the alert went by a side's metrics, and a side stops with its disk.
- **Fix:** the healer exports how many troubles `host list` names for each host, and `TwinboxHostTrouble` warns of them.
- **Left:** `status --fleet` is about pairs, and doesn't name it.
- **Test:** `TestAHostsDeadDiskShowsInTheMetricsUntilItIsBack`, and `TestTheAlertsPageOnceForEachCause`.
