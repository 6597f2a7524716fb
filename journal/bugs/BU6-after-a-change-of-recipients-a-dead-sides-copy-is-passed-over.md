# BU6: after a change of `--encrypt-to`, `restore account` passes over a dead side's copy

**Open.** Rank 2. No fix has been tried.

- **You see:** `restore account` misses mail that only a dead side's off-site copy has, and exits with 0.
- **When:** `--encrypt-to` has changed since that side died.
- **What to do:** Restore again, with `--at` that side's last point.
- **Found by:** [an independent test of backups](../checks/seeds-backups-and-upgrades.md).
- **Cause:** `addPeersMail` (internal/ops/backup/offsite/account.go) returns silently if the two points' `Recipients` differ, as bodies are fetched only under the newest point's keys.
- **A lead:** read the other point with the given identities. If no key fits, say so, name the `--at` that reaches it, and exit with 1.
- **Test:** its script in test/known, which is expected to fail.
