# RB9: no alert fires for mail in quarantine

**Fixed.** Rank 3. Found by an independent test of status, the alerts and the runbook, at bb528ba6.

- **Promise:** D36, D56. deploy/alerts.yml says that status has the same limits, and deploy.md has the operator watch the pair by those alerts.
- **How it shows:** An acknowledged message is hidden in quarantine, and status warns. Prometheus scrapes both sides with the shipped rules, and has no alert, firing or pending. The mail stays hidden until somebody runs status.
- **Cause:** `gauges` (ops/status/metrics.go) has nothing for `Side.Quarantines`. By the code, it has nothing either for refused machines, `uid_limit`, or unserved imports, which status calls critical.
- **1.1.0:** was not tried.
- **Fix:** each of those four has a gauge and an alert.
- **Rejected:** a gauge of status's own health. That needs the peer's answer, and a side's metrics must not wait for one.
- **Cost:** load `alerts.yml` again after the upgrade.
- **Test:** "mail in quarantine is an alert" in `cmd/twinbox/testdata/alerts_test.yml`.
