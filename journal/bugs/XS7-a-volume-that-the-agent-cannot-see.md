# XS7: a volume under /home is joined, and then never used, with no word why

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** the host was alive with 0 B free.
- **Cause:** the agent's unit hides /home, and nothing named a dead volume that had no side.
- **Fix:** `host list` names each dead volume, and says where one can't be. It raises the alert of [US4](US4-a-hosts-dead-disk-raises-no-alert.md).
- **Test:** `TestAHostsDeadDiskShowsInTheMetricsUntilItIsBack`.
