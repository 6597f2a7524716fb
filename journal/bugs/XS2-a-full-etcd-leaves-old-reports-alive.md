# XS2: with etcd past its quota, hosts stay "alive" with old reports

**Fixed.**

- **Found by:** a check of what is assumed of etcd, systemd and Linux, on real processes.
- **Showed:** side b had hung for 40 s, and `ok-to-stop` said yes for side a's host.
- **Cause:** etcd refuses puts under that alarm, and goes on renewing leases.
- **Fix:** the heartbeat ends 3 s after the agent last knew its stored report to be current, whatever the reason.
- **Cost:** beside a full etcd, a host with news counts as away.
- **Left:** an old report passes for current until its lease ends, for 13 s at most.
- **Test:** `TestAHeartBeatsOnlyWhileTheReportIsVouchedFor`.
